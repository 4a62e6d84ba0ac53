//! Preconditions and outcomes of changes for all tenants.

use raftvec_api::generation_change::Kind;
use raftvec_api::read_response::Result as ReadResult;
use raftvec_api::*;

use crate::mock::*;

#[tokio::test(start_paused = true)]
async fn drop_needs_one_generation_that_is_complete_on_all_shards() {
    let (cluster, session) = MockCluster::new(2)
        .script_reads(|call| {
            let mut description = build_description(10, false, 0);
            for (name, incomplete_index) in [("v2", 0), ("v3", 1)] {
                let mut status = description.generations[0].clone();
                status.spec.as_mut().unwrap().name = name.into();
                status.missing_count = (call.route.shard_index == incomplete_index).into();
                description.generations.push(status);
            }
            Ok(ReadResult::Description(description))
        })
        .open_session();
    let result = session.change_generation(Kind::Drop("v1".into())).await;
    assert_eq!(result.unwrap_err().code(), ErrorCode::FailedPrecondition);
    assert!(cluster.writes.lock().is_empty());
}

#[tokio::test(start_paused = true)]
async fn generation_whose_shards_differ_in_on_disk_can_be_activated() {
    let (_, session) = MockCluster::new(2)
        .script_reads(|call| {
            let mut description = build_description(10, true, 0);
            description.generations[0].spec.as_mut().unwrap().on_disk = call.route.shard_index == 1;
            Ok(ReadResult::Description(description))
        })
        .open_session();
    let description = session.describe(Describe::default()).await;
    assert_eq!(description, Ok(build_description(20, true, 0)));
    session
        .change_generation(Kind::Activate("v1".into()))
        .await
        .unwrap();
}

#[tokio::test(start_paused = true)]
async fn addition_gives_the_other_shards_the_spec_of_shard_zero() {
    let (cluster, session) = MockCluster::new(2)
        .script_reads(|_| Ok(ReadResult::Description(build_description(0, false, 0))))
        .open_session();
    let stored_spec = build_description(0, false, 0).generations[0]
        .spec
        .clone()
        .unwrap();
    let spec = GenerationSpec {
        on_disk: true,
        metric: Metric::Dot.into(),
        ..stored_spec
    };
    session
        .change_generation(Kind::Add(spec.clone()))
        .await
        .unwrap();
    let kind = Some(Kind::Add(GenerationSpec {
        on_disk: false,
        ..spec
    }));
    assert_eq!(
        cluster.writes.lock()[1].request.operation,
        Some(write_request::Operation::ChangeGeneration(
            GenerationChange {
                kind,
                ..Default::default()
            }
        ))
    );
}

#[tokio::test(start_paused = true)]
async fn change_that_leaves_the_shards_different_is_not_acknowledged() {
    for (has_conflict, expected_code) in [(false, None), (true, Some(ErrorCode::OutcomeUnknown))] {
        let (_, session) = MockCluster::new(3)
            .with_tenants()
            .script_reads(move |call| {
                let is_overwritten = has_conflict && call.route.shard_index == 2;
                let index = PayloadIndexSpec {
                    key: "color".into(),
                    ..Default::default()
                };
                Ok(ReadResult::Description(Description {
                    has_explicit_tenants: is_overwritten,
                    payload_indexes: Vec::from_iter(is_overwritten.then_some(index)),
                    default_activations: [("v1".into(), is_overwritten)].into(),
                    ..build_description(0, false, 0)
                }))
            })
            .open_session();
        for result in [
            session.set_tenant_policy(false).await,
            session.drop_payload_index("color").await,
            session
                .change_generation(Kind::Deactivate("v1".into()))
                .await,
        ] {
            assert_eq!(result.err().map(|error| error.code()), expected_code);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn drop_does_not_rely_on_a_generation_that_shard_zero_has_dropped() {
    // Shard 0 drops v2 before the first check, or between that and the write.
    for (drop_read_index, expected_code, expected_write_count) in [
        (0, ErrorCode::FailedPrecondition, 0),
        (2, ErrorCode::OutcomeUnknown, 1),
    ] {
        let (cluster, session) = MockCluster::new(2)
            .script_reads(move |call| {
                let shard_index = call.route.shard_index;
                let mut description = build_description(shard_index.into(), false, 0);
                if shard_index == 1 || call.index < drop_read_index {
                    let mut status = description.generations[0].clone();
                    status.spec.as_mut().unwrap().name = "v2".into();
                    description.generations.push(status);
                }
                Ok(ReadResult::Description(description))
            })
            .open_session();
        let result = session.change_generation(Kind::Drop("v1".into())).await;
        assert_eq!(result.unwrap_err().code(), expected_code);
        let expected_operation = write_request::Operation::ChangeGeneration(GenerationChange {
            kind: Some(Kind::Drop("v1".into())),
            required_generations: vec!["v2".into()],
        });
        let writes = cluster.writes.lock();
        let operations = writes.iter().map(|call| call.request.operation.clone());
        assert_eq!(
            Vec::from_iter(operations),
            vec![Some(expected_operation); expected_write_count]
        );
    }
}
