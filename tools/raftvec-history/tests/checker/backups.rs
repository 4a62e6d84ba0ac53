use raftvec_history::*;

use crate::builder::*;

/// Ids 1 and 2 are on shard 0 from position 10, and id 3 is on shard 1 from position 20.
fn build_history() -> Builder {
    let mut history = Builder::with_two_items();
    let upsert = Change::Upsert {
        keys: vec![Key { id: 3, shard: 1 }],
        generations: vec![0],
    };
    let outcome = Outcome::Acknowledged {
        positions: [(1, 20)].into(),
        affected_count: 1,
    };
    history.add_write(20, upsert, outcome);
    history
}

/// Returns a backup that began before all writes, and whose restore had `items`.
fn build_backup(positions: [u64; 2], items: &[Item]) -> Backup {
    let item_count = items.len() as u64;
    Backup {
        interval: Interval {
            start: 0,
            end: Timestamp::MAX,
        },
        positions: (0..).zip(positions).collect(),
        generations: vec![[(0, true)].into(); 2],
        item_count,
        tenants: vec![RestoredTenant {
            tenant: 0,
            item_count,
            keys: build_keys([1, 2, 3]),
            items: items.to_vec(),
        }],
    }
}

fn list_all_items() -> [Item; 3] {
    [build_item(1, 10), build_item(2, 10), build_item(3, 20)]
}

#[test]
fn backup_that_lacks_an_earlier_write_is_rejected() {
    let (mut history, items) = (build_history(), list_all_items());
    for (positions, count) in [([9, 19], 0), ([10, 19], 2), ([10, 20], 3)] {
        history
            .events
            .push(Event::Backup(build_backup(positions, &items[..count])));
    }
    history
        .events
        .push(Event::Backup(build_backup([9, 20], &items[2..])));
    history.assert_last_event_breaks(Rule::BackupInstant);

    let mut backup = build_backup([10, 19], &items[..2]);
    backup.interval.start = history.get_time();
    history.events.push(Event::Backup(backup));
    history.assert_last_event_breaks(Rule::BackupInstant);
}

#[test]
fn restored_collection_that_differs_from_its_backup_is_rejected() {
    let changes: [fn(&mut Backup); 7] = [
        |backup| backup.item_count += 1,
        |backup| backup.tenants[0].item_count -= 1,
        |backup| _ = backup.tenants[0].items.pop(),
        |backup| backup.tenants[0].items[0].version += 1,
        |backup| backup.tenants[0].items[0].vectors.clear(),
        |backup| _ = backup.generations[1].insert(0, false),
        |backup| backup.generations = vec![[(0, true), (1, false)].into(); 2],
    ];
    let mut history = build_history();
    for change_backup in changes {
        let mut backup = build_backup([10, 20], &list_all_items());
        change_backup(&mut backup);
        history.events.push(Event::Backup(backup));
        history.assert_last_event_breaks(Rule::RestoredState);
    }
}

#[test]
fn change_in_progress_must_be_restored_on_all_shards_or_none() {
    let mut history = build_history();
    history.add_acknowledged(11, Change::AddGeneration(1), 0);
    let mut backup = build_backup([11, 20], &list_all_items());
    history.events.push(Event::Backup(backup.clone()));
    backup.generations = vec![[(0, true), (1, false)].into(); 2];
    history.events.push(Event::Backup(backup.clone()));
    backup.generations[1].remove(&1);
    history.events.push(Event::Backup(backup));
    history.assert_last_event_breaks(Rule::RestoredState);
}
