//! Replacements that reach a shard in another order than that of their tickets.

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

use crate::support::*;

fn build_passage(id: u64, article: u64, revision: u64) -> Item {
    Item {
        payload: format!(r#"{{"article": {article}, "revision": {revision}}}"#).into(),
        ..create_item(id, revision, &["v1"])
    }
}

fn build_replacement(articles: [u64; 2], items: Vec<Item>, ticket: u64) -> Write {
    Write::ConditionalUpsert(ConditionalUpsert {
        items,
        delete_filter: Some(Filter::range(
            "article",
            articles[0] as f64..=articles[1] as f64,
        )),
        ticket: Some(ticket),
        ..ConditionalUpsert::default()
    })
}

fn replace_article(article: u64, ticket: u64) -> Write {
    let items = vec![build_passage(1_000_000 + ticket, article, ticket)];
    build_replacement([article; 2], items, ticket)
}

fn list_payloads(replica: &Replica) -> Vec<(u64, bytes::Bytes)> {
    let items = replica.list_items().into_iter();
    Vec::from_iter(items.map(|item| (get_number(&item), item.payload)))
}

#[test]
fn every_order_of_arrival_leaves_the_items_of_the_order_of_tickets() {
    check_random_orders(|article, index| 10 * article + index);
}

#[test]
fn order_of_arrival_does_not_matter_when_ids_move_between_articles() {
    check_random_orders(|_, index| 10 * index);
}

/// `get_id` maps an article and the index of a passage to an id.
fn check_random_orders(get_id: fn(u64, u64) -> u64) {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(1);
    for _ in 0..100 {
        // The filters overlap in part, and the revisions of an article share some ids.
        let mut writes = Vec::from_iter((1..=6).map(|ticket| {
            let first_article = rng.random_range(0..3);
            let articles = [first_article, first_article + rng.random_range(0..2)];
            let items = Vec::from_iter((0..rng.random_range(0..4)).map(|_| {
                let article = rng.random_range(articles[0]..=articles[1]);
                build_passage(get_id(article, rng.random_range(0..4)), article, ticket)
            }));
            build_replacement(articles, items, ticket)
        }));
        let [mut ordered, mut shuffled] = [(); 2].map(|()| {
            let mut replica = Replica::new(&["v1"]);
            replica.write(upsert_items(
                (0..4).map(|article| build_passage(10 * article, article, 0)),
            ));
            replica
        });
        writes
            .iter()
            .for_each(|write| _ = ordered.write(write.clone()));
        writes.shuffle(&mut rng);
        for (index, write) in writes.into_iter().enumerate() {
            shuffled.write(write);
            if index == 2 {
                shuffled = shuffled.save_and_restore();
            }
        }
        assert_eq!(list_payloads(&shuffled), list_payloads(&ordered));
    }
}

#[test]
fn late_replacement_in_steps_keeps_the_later_one_and_the_writes_that_followed_it() {
    let mut replica = Replica::new(&["v1"]);
    replica.write(upsert_items((0..33_000).map(|id| build_passage(id, 1, 0))));
    replica.write(replace_article(2, 2));
    replica.write(upsert_items([build_passage(50_000, 2, 3)]));
    let items = vec![build_passage(1, 1, 1), build_passage(60_000, 2, 1)];
    let request = replica.create_request(build_replacement([1, 2], items, 1), None);
    let plan = replica.plan_write(&request, None);
    assert!(plan.is_bulk);
    replica.apply_plan(&request, &plan).unwrap();
    while replica.continue_bulk_write(TENANT) {}
    assert_eq!(replica.list_ids(), [1, 50_000, 1_000_002]);
}

#[test]
fn replacement_is_refused_once_the_records_of_later_ones_are_dropped() {
    let mut replica = Replica::new(&["v1"]);
    for ticket in [2, 4] {
        replica.write(replace_article(ticket, ticket));
    }
    let first_index = replica.shard.get_applied_index() + 1;
    let empty_entries = Vec::from_iter((first_index..=65_536).map(|index| (index, None)));
    replica.shard.apply(&empty_entries).unwrap();
    replica.assert_refused(replace_article(2, 1), ErrorCode::FailedPrecondition);
    replica.write(replace_article(4, 3));
    assert_eq!(replica.list_ids(), [1_000_002, 1_000_004]);
}
