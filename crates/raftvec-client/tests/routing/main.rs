//! Routing, retries and merging, against scripted nodes in virtual time.

mod aliases;
mod all_tenants;
mod cluster_identity;
mod deleted_collections;
mod expensive_reads;
mod filled_pages;
mod hybrid;
mod keyed_writes;
mod latency;
mod mock;
mod overload;
mod pinned_views;
mod reads;
mod slow_writes;
mod stalls;
mod tokens;
mod whole_tenants;
mod writes;
