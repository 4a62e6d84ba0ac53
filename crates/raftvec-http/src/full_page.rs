//! Scroll pages that end only at their limit. Qdrant's clients take a shorter page for the last.

use raftvec_api::limits::MAX_MESSAGE_BYTES;
use raftvec_api::{Error, ItemPage, Result, Scroll};
use raftvec_client::Session;

/// Repeats `scroll` until its limit, because a shard ends a large page early.
pub async fn read_full_page(session: &Session, mut scroll: Scroll) -> Result<ItemPage> {
    let limit = scroll.limit;
    let (mut items, mut byte_count) = (Vec::new(), 0);
    loop {
        let page = session.scroll(scroll.clone()).await?;
        byte_count += prost::Message::encoded_len(&page);
        if byte_count > MAX_MESSAGE_BYTES {
            return Err(Error::invalid_argument(format!(
                "the response for limit={limit} exceeds {MAX_MESSAGE_BYTES} bytes; request fewer results, or omit payloads or vectors"
            )));
        }
        items.extend(page.items);
        scroll.limit = limit - items.len() as u32;
        if page.next_id.is_none() || scroll.limit == 0 {
            let next_id = page.next_id;
            return Ok(ItemPage { items, next_id });
        }
        scroll.start_id = page.next_id;
    }
}
