//! Moves a tenant to other shards while it serves. Nothing here performs I/O.
//!
//! Each shard keeps a [`Placement`] for each tenant that it has helped to move. The leader of the
//! tenant's home shard starts a [`Coordinator`], which sends the steps of one attempt. See
//! docs/internals/resharding.md.

mod coordinator;
mod forecast;
mod placement;
mod planner;
mod quarantine;

pub use coordinator::{Action, Coordinator};
pub use forecast::LoadForecast;
pub use placement::{
    Access, COORDINATOR_LOSS_REASON, Effect, Placement, StepContext, StoredPlacement,
};
pub use planner::{CollectionLoad, MoveEligibility, Plan, TenantLoad};
pub use quarantine::{CopyPart, TenantCopy, TenantShards, group_by_tenant, merge_schemas};
