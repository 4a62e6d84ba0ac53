//! Replicas in one process, on simulated disks and a paused clock.

mod catch_up;
mod cluster;
mod command_list;
mod demotion;
mod failover;
mod forced_rejoin;
mod histories;
mod lost_commits;
mod membership;
mod mutations;
mod obsolete_voters;
mod operator_commands;
mod quiescence;
mod quorum_reads;
mod read_replicas;
mod reads;
mod real_storage;
mod rejoin;
mod repair;
mod replaced_machines;
mod resources;
mod snapshots;
mod warm_up;
mod writes;
