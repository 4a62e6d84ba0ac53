//! Checks the names of the vectors that a read returns.

use raftvec_api::{Describe, Error, Projection, Result};
use raftvec_client::Session;

/// Refuses a misspelled name in `with_vector`, which would look like items without that vector.
pub async fn check_vector_names(session: &Session, projection: &Projection) -> Result<()> {
    let names = &projection.generations;
    if names.is_empty() {
        return Ok(());
    }
    let generations = Box::pin(session.describe(Describe::default()))
        .await?
        .generations;
    match names.iter().find(|name| {
        !generations.iter().any(|status| status.has_name(name)) && !session.has_sparse_field(name)
    }) {
        Some(name) => Err(Error::not_found(format!(
            "with_vector: generation {name:?} does not exist"
        ))),
        None => Ok(()),
    }
}
