//! The leaders of shards whose machines have steal time.

use super::model::ModelCluster;

#[test]
fn leadership_leaves_a_node_with_much_steal_time_and_returns_without_oscillation() {
    let mut cluster = ModelCluster::new(3, 1, 0);
    cluster.create_collection(1, 3);
    cluster.run_until_idle();
    let group = cluster.get_first_shard();
    for (steal_percents, expected_leader_index) in [
        ([12, 3, 5], 0),
        ([35, 20, 5], 2),
        ([12, 3, 5], 2),
        ([12, 3, 30], 1),
        ([6, 3, 30], 0),
        ([40, 40, 40], 0),
    ] {
        cluster.steal_percents = group.voters.iter().copied().zip(steal_percents).collect();
        cluster.run_until_idle();
        assert_eq!(
            cluster.get_raft_voters(&group)[0],
            group.voters[expected_leader_index],
            "steal_percents={steal_percents:?}"
        );
    }
}
