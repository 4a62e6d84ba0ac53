//! Scroll pages that end only at their limit. Qdrant's clients take a shorter page for the last.

use raftvec_api::{Error, ItemPage, Result, Scroll};
use raftvec_client::Session;

/// Reads a `scroll` with `fills_page`. Joining shorter pages could show a part of a write.
pub async fn read_full_page(session: &Session, scroll: Scroll) -> Result<ItemPage> {
    let limit = scroll.limit;
    let page = session.scroll(scroll).await?;
    if page.next_id.is_some() && page.items.len() < limit as usize {
        return Err(Error::invalid_argument(format!(
            "the response for limit={limit} exceeds the size limit after {} items; request fewer results, or omit payloads or vectors",
            page.items.len()
        )));
    }
    Ok(page)
}
