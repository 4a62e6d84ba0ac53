//! Short, fixed runs in which tenants move during faults.

use std::time::Duration;

use raftvec_api::{CollectionSpec, ErrorCode, GenerationSpec, Item, Result, Vector};
use raftvec_client::{Client, GrpcConfig};
use raftvec_faults::Step::{AwaitRecovery, Heal, Inject, Wait};
use raftvec_faults::{
    Fault, FaultCluster, FaultKind, LIVENESS_TIMEOUT, Report, Step, WorkloadOptions, run_plan,
};
use raftvec_harness::wait_until;

use crate::fixture::Fixture;

const WAIT: Step = Wait(Duration::from_secs(2));

/// The fixture keeps the history if a later assertion fails.
async fn run_moves(mutation: &str, has_sparse_vectors: bool, plan: &[Step]) -> (Fixture, Report) {
    let mut fixture = Fixture::create(4).await;
    fixture.config.environment = vec![("RAFTVEC_MUTATION".to_owned(), mutation.to_owned())];
    let options = WorkloadOptions {
        has_moves: true,
        has_sparse_vectors,
        ..1.into()
    };
    let report = run_plan(&fixture.config, options, plan).await.unwrap();
    assert_eq!(report.valid, mutation.is_empty(), "{report}");
    (fixture, report)
}

async fn check_moves_under_faults(has_sparse_vectors: bool) {
    let [kill, isolation, restart] = [
        (FaultKind::Kill, 0),
        (FaultKind::Isolate, 1),
        (FaultKind::KillAll, 0),
    ]
    .map(|(kind, node_index)| Fault::new(kind, node_index));
    let plan = [
        [WAIT, Inject(kill), WAIT, Heal(kill), AwaitRecovery],
        [
            Inject(isolation),
            WAIT,
            Heal(isolation),
            AwaitRecovery,
            WAIT,
        ],
        [Inject(restart), Heal(restart), AwaitRecovery, WAIT, WAIT],
    ];
    let (_fixture, report) = run_moves("", has_sparse_vectors, plan.as_flattened()).await;
    assert!(
        report.verdict.statistics.counts["tenant_moves"] > 0,
        "{report}"
    );
    let query_count = report.verdict.statistics.counts["sparse_queries"];
    assert_eq!(query_count > 0, has_sparse_vectors, "{report}");
}

#[tokio::test(flavor = "multi_thread")]
async fn moves_break_no_promise_under_faults() {
    check_moves_under_faults(false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn sparse_queries_of_moving_tenants_equal_brute_force_under_faults() {
    check_moves_under_faults(true).await;
}

/// A session deletes its tenant's only item after a move. Returns what a new router then counts on an
/// isolated replica of the earlier shard.
async fn count_on_lagging_source(mutation: &str) -> anyhow::Result<Result<u64>> {
    let mut fixture = Fixture::create(3).await;
    fixture.config.environment = vec![("RAFTVEC_MUTATION".to_owned(), mutation.to_owned())];
    let mut cluster = FaultCluster::start(&fixture.config).await?;
    let spec = CollectionSpec {
        name: "passages".into(),
        shard_count: 2,
        multi_tenant: true,
        generations: vec![GenerationSpec {
            dimension: 1,
            ..GenerationSpec::default()
        }],
        ..CollectionSpec::default()
    };
    cluster.get_client().create_collection(spec).await?;
    let session = cluster.get_client().open_session("passages");
    let session = session.with_tenant("acme").with_timeout(LIVENESS_TIMEOUT);
    let item = Item {
        id: Some(1.into()),
        vectors: vec![Vector::new("", &[1.0])],
        ..Item::default()
    };
    session.upsert(vec![item]).await?;
    let node = cluster.get_node_status(0).await?.node.unwrap_or_default();
    let stale_session =
        Client::new([node.grpc_address], GrpcConfig::default())?.open_session("passages");
    let stale_session = stale_session
        .with_tenant("acme")
        .with_read_node(node.id)
        .with_max_staleness(Duration::MAX);
    wait_until(LIVENESS_TIMEOUT, || async {
        Ok(stale_session.count(None).await?)
    })
    .await?;

    cluster
        .inject_fault(Fault::new(FaultKind::Isolate, 0))
        .await?;
    // This client's responses stay out of the session, so only the dependencies name the source.
    let operator = cluster
        .get_client()
        .open_session("passages")
        .with_tenant("acme");
    let targets = vec![1 - raftvec_api::sharding::get_home_shard("acme", 2)];
    let check_moved = || async {
        let tenant_move = operator.move_tenant(targets.clone()).await?;
        anyhow::ensure!(!tenant_move.is_running(), "{tenant_move}");
        Ok(())
    };
    wait_until(LIVENESS_TIMEOUT, check_moved).await?;
    session.delete(vec![1.into()]).await?;
    stale_session.merge_token(&session.get_token().unwrap_or_default());
    Ok(stale_session.count(None).await)
}

#[tokio::test(flavor = "multi_thread")]
async fn lagging_replica_of_an_earlier_shard_never_shows_a_deleted_item() {
    let result = count_on_lagging_source("").await.unwrap();
    assert_eq!(result.unwrap_err().code(), ErrorCode::Unavailable);
    if cfg!(debug_assertions) {
        assert_eq!(
            count_on_lagging_source("OmitMoveDependencies")
                .await
                .unwrap(),
            Ok(1)
        );
    }
}

#[cfg(debug_assertions)]
mod mutations {
    use raftvec_history::Rule;

    use super::*;

    /// Repeats `steps` until `rule` is broken, and requires a violation on a moving tenant.
    async fn assert_caught(mutation: &str, steps: &[Step], rule: Option<Rule>) {
        let step_count = steps.len();
        let plan = [steps, &[Step::RepeatUntilViolation { step_count, rule }]].concat();
        let (_fixture, report) = run_moves(mutation, false, &plan).await;
        let mut violations = report.verdict.violations.iter();
        assert!(
            violations.any(|violation| violation.message.contains("moving tenant")),
            "{report}"
        );
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn skipped_final_copy_is_caught() {
        assert_caught("SkipFinalCopy", &[WAIT], None).await;
    }

    async fn assert_sparse_bug_caught(mutation: &str, expected_text: &str) {
        let repetition = Step::RepeatUntilViolation {
            step_count: 1,
            rule: None,
        };
        let (_fixture, report) = run_moves(mutation, true, &[WAIT, repetition]).await;
        let mut violations = report.verdict.violations.iter();
        assert!(
            violations.any(|violation| violation.message.contains(expected_text)),
            "{report}"
        );
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn edit_that_loses_sparse_vectors_is_caught() {
        assert_sparse_bug_caught("LoseSparseVectorsInEdit", "sparse_vectors: [] }; expected").await;
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn statistics_with_deleted_items_are_caught() {
        assert_sparse_bug_caught("KeepDeadSparseRows", "the sparse query").await;
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn statistics_without_one_shard_are_caught() {
        assert_sparse_bug_caught("OmitShardStatistics", "the sparse query").await;
    }

    /// `lagging_replica_of_an_earlier_shard_never_shows_a_deleted_item` forces this race.
    #[tokio::test(flavor = "multi_thread")]
    #[ignore = "the workload needs minutes to cause this race"]
    async fn stale_read_without_move_dependencies_is_caught() {
        let isolations = (0..4).map(|node_index| Fault::new(FaultKind::Isolate, node_index));
        let rounds =
            isolations.map(|fault| [Inject(fault), WAIT, WAIT, WAIT, Heal(fault), AwaitRecovery]);
        let (steps, rule) = (Vec::from_iter(rounds.flatten()), Some(Rule::SessionOrder));
        assert_caught("OmitMoveDependencies", &steps, rule).await;
    }
}
