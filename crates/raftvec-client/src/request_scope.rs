//! What the sessions of one request share, whatever their collections and tokens are.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;

use crate::Client;
use crate::read::admission::draw_admission_rank;
use crate::routing::CollectionState;

/// An admission rank, and the collection that each name stands for. See
/// [`crate::Session::with_request_scope`].
#[derive(Default)]
pub struct RequestScope {
    admission_rank: OnceLock<u32>,
    collections: Mutex<HashMap<String, Arc<OnceLock<Arc<CollectionState>>>>>,
}

impl RequestScope {
    /// Gives the client of a session on `collection` what it does not have yet.
    pub(crate) fn apply_to(&self, client: &mut Client, collection: &str) {
        (client.admission_rank)
            .get_or_insert_with(|| *self.admission_rank.get_or_init(draw_admission_rank));
        client.pinned_collection.get_or_insert_with(|| {
            let mut collections = self.collections.lock();
            collections
                .entry(collection.to_owned())
                .or_default()
                .clone()
        });
    }
}
