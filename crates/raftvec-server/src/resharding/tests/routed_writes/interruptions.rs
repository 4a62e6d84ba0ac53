//! Writes that reach only some of their shards, and what later writes make of them.

use raftvec_client::NodeConnector;

use super::*;

struct SplitTenant {
    network: Arc<TestNetwork>,
    session: Session,
    shard_indexes: [u32; 2],
}

fn build_write_id(client: u8, sequence: u64) -> Option<WriteId> {
    Some(WriteId {
        client_id: vec![client; 16].into(),
        sequence,
        lowest_outstanding_sequence: sequence,
        ..WriteId::default()
    })
}

fn build_items(ids: impl Iterator<Item = u64>, article: u64) -> Vec<Item> {
    Vec::from_iter(ids.map(|id| Item {
        id: Some(id.into()),
        vectors: vec![Vector::new("", &[1.0])],
        payload: format!(r#"{{"article": {article}}}"#).into(),
        ..Item::default()
    }))
}

fn build_upsert(ids: impl Iterator<Item = u64>) -> Operation {
    Operation::Upsert(Upsert {
        items: build_items(ids, 0),
    })
}

fn build_replacement(ids: impl Iterator<Item = u64>, article: u64) -> Operation {
    Operation::ConditionalUpsert(ConditionalUpsert {
        items: build_items(ids, article),
        delete_filter: Some(Filter::range("article", article as f64..=article as f64)),
        ..ConditionalUpsert::default()
    })
}

fn build_deletion() -> Operation {
    Operation::DeleteTenant(DeleteTenant {
        prevents_revival: true,
        ..DeleteTenant::default()
    })
}

impl SplitTenant {
    /// The tenant has ids 0 to 19, on two shards that are not its home.
    async fn create() -> Self {
        let [_, first, second] = list_shard_indexes();
        let network = Arc::new(TestNetwork::new());
        let client = Client::with_connector(["node"], network.clone());
        let tenant = Self {
            network,
            session: client.open_session("items").with_tenant(TENANT),
            shard_indexes: [first, second],
        };
        tenant.write(build_upsert(0..20), None).await.unwrap();
        tenant.network.shards.move_tenant(&[first, second]).await;
        tenant
    }

    async fn write(&self, operation: Operation, id: Option<WriteId>) -> Result<WriteResponse> {
        self.session.write(operation, id).await
    }

    /// Sends a write that never reaches `shard_index`.
    async fn interrupt_write(
        &self,
        session: &Session,
        shard_index: u32,
        operation: Operation,
        id: Option<WriteId>,
    ) {
        *self.network.unwritable_shard_index.lock() = Some(shard_index);
        let error = session.write(operation, id).await.unwrap_err();
        assert_eq!(error.code(), ErrorCode::OutcomeUnknown, "{error}");
        *self.network.unwritable_shard_index.lock() = None;
    }

    async fn list_ids(&self) -> Vec<u64> {
        let scroll = Scroll {
            limit: 1_000,
            ..Scroll::default()
        };
        let items = self.session.scroll(scroll).await.unwrap().items;
        Vec::from_iter(items.iter().map(|item| {
            item.id
                .as_ref()
                .unwrap()
                .to_string()
                .parse::<u64>()
                .unwrap()
        }))
    }

    async fn set_policy(&self, is_explicit: bool) {
        let policy = Operation::SetTenantPolicy(TenantPolicy { is_explicit });
        (self.session.with_tenant("").write(policy, None).await).unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn partly_deleted_tenant_is_empty_once_its_marks_are_cleared() {
    for (index, is_explicit) in [(0, false), (1, false), (0, true), (1, true)] {
        let tenant = SplitTenant::create().await;
        tenant.set_policy(is_explicit).await;
        for _ in 0..2 {
            let shard_index = tenant.shard_indexes[index];
            if index == 0 {
                // A router leaves this state only before cluster version 5.
                let shards = tenant.network.shards.0.lock();
                (shards.write(tenant.shard_indexes[1], TENANT, build_deletion())).unwrap();
            } else {
                (tenant.interrupt_write(&tenant.session, shard_index, build_deletion(), None))
                    .await;
            }
            if is_explicit {
                tenant.set_policy(false).await;
                tenant.set_policy(true).await;
            } else {
                tenant.session.create_tenant().await.unwrap();
            }
            assert_eq!(tenant.list_ids().await, [0; 0]);
            tenant.write(build_upsert(0..20), None).await.unwrap();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn retry_of_a_deletion_that_a_creation_has_finished_deletes_nothing() {
    for (is_explicit, is_moved) in [(false, false), (false, true), (true, false), (true, true)] {
        let tenant = SplitTenant::create().await;
        tenant.set_policy(is_explicit).await;
        let deletion = Operation::DeleteTenant(DeleteTenant {
            prevents_revival: !is_explicit,
            ..DeleteTenant::default()
        });
        for client in 1..3 {
            let ([first, second], id) = (tenant.shard_indexes, build_write_id(client, 0));
            (tenant.interrupt_write(&tenant.session, second, deletion.clone(), id.clone())).await;
            tenant.session.create_tenant().await.unwrap();
            tenant.write(build_upsert(20..40), None).await.unwrap();
            if is_moved && client == 2 {
                tenant.network.shards.move_tenant(&[second]).await;
                tenant.network.shards.move_tenant(&[first, second]).await;
            }
            let result = tenant.write(deletion.clone(), id).await;
            tenant.session.create_tenant().await.unwrap();
            assert_eq!(tenant.list_ids().await, Vec::from_iter(20..40));
            result.unwrap();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn delayed_part_of_a_deletion_that_a_creation_has_finished_deletes_nothing() {
    let tenant = SplitTenant::create().await;
    let (shard_index, id) = (tenant.shard_indexes[1], build_write_id(1, 0));
    (tenant.interrupt_write(&tenant.session, shard_index, build_deletion(), id)).await;
    tenant.session.create_tenant().await.unwrap();
    tenant.write(build_upsert(20..40), None).await.unwrap();
    let part = tenant.network.last_refused_write.lock().take().unwrap();
    tenant.network.write(&Node::default(), part).await.unwrap();
    assert_eq!(tenant.list_ids().await, Vec::from_iter(20..40));
}

#[tokio::test(start_paused = true)]
async fn deletion_reaches_all_shards_after_an_override_has_lost_a_recreation() {
    for index in 0..2 {
        let tenant = SplitTenant::create().await;
        // The other shard has lost both writes.
        let creation = Operation::CreateTenant(CreateTenant::default());
        for operation in [build_deletion(), creation] {
            let shards = tenant.network.shards.0.lock();
            (shards.write(tenant.shard_indexes[index], TENANT, operation)).unwrap();
        }
        for shard_index in list_shard_indexes() {
            let step = Operation::MoveStep(MoveStep {
                kind: Some(move_step::Kind::RaiseLayoutEpoch(1)),
                ..MoveStep::default()
            });
            (tenant.network.shards.0.lock().write(shard_index, "", step)).unwrap();
        }
        tenant.write(build_upsert(0..20), None).await.unwrap();
        let result = tenant.write(build_deletion(), build_write_id(1, 0)).await;
        tenant.session.create_tenant().await.unwrap();
        assert_eq!(tenant.list_ids().await, [0; 0]);
        assert_eq!(result.unwrap().affected_count, 20);
    }
}

#[tokio::test(start_paused = true)]
async fn retry_finishes_a_partial_deletion() {
    let tenant = SplitTenant::create().await;
    let (shard_index, id) = (tenant.shard_indexes[1], build_write_id(1, 0));
    (tenant.interrupt_write(&tenant.session, shard_index, build_deletion(), id.clone())).await;
    let response = tenant.write(build_deletion(), id).await.unwrap();
    assert_eq!(response.affected_count, 20);
}

#[tokio::test(start_paused = true)]
async fn repetition_of_a_partial_creation_keeps_the_items_written_since() {
    let tenant = SplitTenant::create().await;
    let [first, second] = tenant.shard_indexes;
    tenant.write(build_deletion(), None).await.unwrap();
    let creation = Operation::CreateTenant(CreateTenant::default());
    (tenant.interrupt_write(&tenant.session, second, creation, None)).await;
    let is_on_first = |id: &u64| sharding::get_item_shard(&(*id).into(), &[first, second]) == first;
    let ids = Vec::from_iter((0..20).filter(is_on_first));
    (tenant.write(build_upsert(ids.iter().copied()), None).await).unwrap();
    tenant.session.create_tenant().await.unwrap();
    assert_eq!(tenant.list_ids().await, ids);
}

#[tokio::test(start_paused = true)]
async fn retry_of_an_interrupted_replacement_keeps_its_rank_among_later_ones() {
    for (later_article, expected_ids) in [(0, 40..60), (1, 20..60)] {
        let tenant = SplitTenant::create().await;
        let (first, id) = (build_replacement(20..40, 0), build_write_id(1, 0));
        let shard_index = tenant.shard_indexes[1];
        (tenant.interrupt_write(&tenant.session, shard_index, first.clone(), id.clone())).await;
        (tenant
            .write(build_replacement(40..60, later_article), None)
            .await)
            .unwrap();
        tenant.write(first, id).await.unwrap();
        assert_eq!(tenant.list_ids().await, Vec::from_iter(expected_ids));
    }
}

#[tokio::test(start_paused = true)]
async fn acknowledged_write_of_any_kind_stops_an_abandoned_one_of_any_kind() {
    let request_move = |shard_indexes| {
        Operation::MoveTenant(MoveTenant {
            shard_indexes,
            ..MoveTenant::default()
        })
    };
    let [home, ..] = list_shard_indexes();
    for (abandoned, acknowledged) in [
        (build_deletion(), request_move(vec![home])),
        (request_move(vec![home]), build_upsert(0..20)),
    ] {
        let tenant = SplitTenant::create().await;
        tenant
            .write(acknowledged, build_write_id(1, 2))
            .await
            .unwrap();
        let error = tenant
            .write(abandoned, build_write_id(1, 1))
            .await
            .unwrap_err();
        assert!(
            error.message.contains("lowest_outstanding_sequence=2"),
            "{error}"
        );
        assert_eq!(tenant.list_ids().await.len(), 20);
    }
}

#[tokio::test(start_paused = true)]
async fn retry_of_a_change_for_all_tenants_after_a_move_undoes_no_later_change() {
    let tenant = SplitTenant::create().await;
    let [first, second] = tenant.shard_indexes;
    tenant.network.shards.move_tenant(&[first]).await;
    let name = (0..).map(|number| format!("tenant-{number}")).find(|name| {
        sharding::get_home_shard(name, create_collection_spec().shard_count) != second
    });
    let (all, other) = (
        tenant.session.with_tenant(""),
        tenant.session.with_tenant(name.unwrap()),
    );
    other.write(build_upsert(0..1), None).await.unwrap();
    let deactivation = change_generation(Change::Deactivate(String::new()));
    let id = build_write_id(1, 0);
    (tenant.interrupt_write(&all, second, deactivation.clone(), id.clone())).await;
    all.write(deactivation.clone(), None).await.unwrap();
    let activation = change_generation(Change::Activate(String::new()));
    other.write(activation, None).await.unwrap();
    tenant.network.shards.move_tenant(&[second]).await;
    let error = all.write(deactivation, id).await.unwrap_err();
    assert!(error.message.contains("new Idempotency-Key"), "{error}");
    assert!(
        other
            .describe(Describe::default())
            .await
            .unwrap()
            .generations[0]
            .active
    );
}

#[tokio::test(start_paused = true)]
async fn retry_of_an_activation_gets_its_first_result_after_the_coverage_has_changed() {
    for name in [TENANT, ""] {
        let tenant = SplitTenant::create().await;
        let session = tenant.session.with_tenant(name);
        let change = |kind: fn(String) -> Change| change_generation(kind(String::new()));
        let activate = |client| session.write(change(Change::Activate), build_write_id(client, 0));
        activate(1).await.unwrap();
        session
            .write(change(Change::Deactivate), None)
            .await
            .unwrap();
        let mut items = build_items(0..20, 0);
        items.iter_mut().for_each(|item| item.vectors.clear());
        tenant
            .write(Operation::Upsert(Upsert { items }), None)
            .await
            .unwrap();
        activate(1).await.unwrap();
        for _ in 0..2 {
            let error = activate(2).await.unwrap_err();
            assert_eq!(
                (error.code(), error.missing_count),
                (ErrorCode::GenerationIncomplete, 20)
            );
            tenant.write(build_upsert(0..20), None).await.unwrap();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn retry_of_a_refused_write_gets_the_same_error_after_a_move() {
    let tenant = SplitTenant::create().await;
    let mut items = build_items(0..20, 0);
    items[0].vectors = vec![Vector::new("", &[1.0; 2])];
    let upsert = Operation::Upsert(Upsert { items });
    for _ in 0..2 {
        let error = tenant
            .write(upsert.clone(), build_write_id(1, 0))
            .await
            .unwrap_err();
        assert_eq!(error.code(), ErrorCode::InvalidArgument, "{error}");
        tenant
            .network
            .shards
            .move_tenant(&list_shard_indexes())
            .await;
    }
}

/// A known issue: the records of replacements do not move with their tenant.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "both revisions remain")]
async fn retry_of_an_interrupted_replacement_keeps_its_rank_after_a_move() {
    let tenant = SplitTenant::create().await;
    let (first, id) = (build_replacement(20..40, 0), build_write_id(1, 0));
    let shard_index = tenant.shard_indexes[1];
    (tenant.interrupt_write(&tenant.session, shard_index, first.clone(), id.clone())).await;
    (tenant.write(build_replacement(40..60, 0), None).await).unwrap();
    tenant
        .network
        .shards
        .move_tenant(&list_shard_indexes())
        .await;
    tenant.write(first, id).await.unwrap();
    assert_eq!(
        tenant.list_ids().await,
        Vec::from_iter(40..60),
        "both revisions remain"
    );
}
