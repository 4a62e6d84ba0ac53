//! Lets the shards confirm that a request's alias still means their collection.
//!
//! A change of an alias is acknowledged only once every shard of its former collection refuses the
//! earlier topologies. One shard's answer therefore proves that the request began before that, and the
//! rest of the request stays in the same collection.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use raftvec_api::{AliasRoute, Error, ErrorCode, Result};

use crate::routing::CollectionState;

pub(crate) struct AliasCheck {
    /// A version in which the name meant the request's collection, or 0.
    pub topology_version: u64,
    pub is_confirmed: AtomicBool,
    /// For a write with a caller's id: the other collections that the name has recently meant.
    pub former_collections: Vec<Arc<CollectionState>>,
    pub deleted_collections: Vec<String>,
}

impl AliasCheck {
    pub fn is_confirmed(&self) -> bool {
        self.is_confirmed.load(Relaxed)
    }

    /// Must follow each call to a shard.
    pub fn observe_result<T>(&self, result: &Result<T>) {
        if (result.as_ref().err())
            .is_none_or(|error| error.is_final_refusal() && error.token.is_some())
        {
            self.is_confirmed.store(true, Relaxed);
        }
    }

    /// A leader that lacks a deleted collection's write ids refuses like one without a majority.
    pub fn explain_write_error(&self, mut error: Error) -> Error {
        if error.code() == ErrorCode::Unavailable && !self.deleted_collections.is_empty() {
            error.message += &format!(
                "; a write with an Idempotency-Key or write id also needs the nodes of the alias's \
                 deleted collections {:?}: bring them back, or stop and remove them",
                self.deleted_collections
            );
        }
        error
    }

    pub fn build_route(&self) -> Box<AliasRoute> {
        Box::new(AliasRoute {
            topology_version: self.topology_version,
            is_confirmed: self.is_confirmed(),
            deleted_collections: self.deleted_collections.join("\n"),
        })
    }
}
