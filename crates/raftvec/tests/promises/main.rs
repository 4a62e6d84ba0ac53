//! The product's promises and semantics, checked through the Rust client on real processes.

mod durability;
mod edits;
mod fixture;
mod generations;
mod items;
mod majority;
mod old_disks;
mod outages;
mod overrides;
mod quarantine;
mod recall;
mod recovery;
mod resharding;
mod sessions;
mod site;
mod sparse;
mod tenants;
