//! Changes of generations, tenants and layouts, which span shards.

pub(crate) mod broadcast;
pub(crate) mod layout_changes;
pub(crate) mod schema_agreement;
pub(crate) mod tenant_agreement;
mod tenant_deletions;
