//! Whole clusters in one process: simulated disks, an in-memory network and paused time.

mod apply_errors;
mod bootstrap;
mod collections;
mod deleted_writes;
mod former_voters;
mod identity;
mod interrupted_moves;
mod join_addresses;
mod list_machine;
mod older_releases;
mod overrides;
mod power_loss;
mod random_faults;
mod read_replicas;
mod readiness;
mod removed_nodes;
mod repair;
mod scale;
mod single_voters;
mod test_cluster;
mod test_node;
mod warnings;
