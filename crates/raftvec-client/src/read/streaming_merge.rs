//! Merges each shard's response as it arrives, for the reads in which every shard can return as many
//! elements as the merged result has, or more. See journal/3800-reserved-streaming-merges.md.

use parking_lot::Mutex;
use prost::Message;
use raftvec_api::read_request::Operation;
use raftvec_api::read_response::Result as ReadResult;
use raftvec_api::{
    Order, OrderedItem, OrderedItems, ReadResponse, Result, SessionToken, ValueCount, ValueCounter,
    require_field,
};

use crate::read::Reader;
use crate::read::merge::{
    check_page_size, extract_ordered_items, extract_value_counts, merge_errors,
};
use crate::retained_memory::{MEASURED_BYTES, RetainedMemory};

/// Two candidates of the selection, and one element of the result.
const MEMORY_PER_COUNT_BYTES: usize = 3 * size_of::<ValueCount>();

/// The merged result of the responses so far.
pub(super) struct StreamingMerge<'a> {
    elements: Elements<'a>,
    limit: u32,
    token: SessionToken,
    /// A bound on the texts, and on the encoded pages that a remaining payload keeps in memory.
    received_bytes: usize,
    memory: RetainedMemory,
}

enum Elements<'a> {
    Values(ValueCounter),
    OrderedItems {
        order: &'a Order,
        /// Sorted.
        items: Vec<OrderedItem>,
    },
}

impl<'a> StreamingMerge<'a> {
    /// Returns `None` if the merge of `operation` needs all responses at once.
    pub fn for_operation(operation: &'a Operation) -> Result<Option<Self>> {
        let (elements, limit) = match operation {
            Operation::Facet(facet) => (Elements::Values(ValueCounter::default()), facet.limit),
            Operation::OrderedScroll(scroll) => {
                let elements = Elements::OrderedItems {
                    order: require_field("order", scroll.order.as_ref())?,
                    items: Vec::new(),
                };
                (elements, scroll.limit)
            }
            _ => return Ok(None),
        };
        Ok(Some(Self {
            elements,
            limit,
            token: SessionToken::default(),
            received_bytes: 0,
            memory: RetainedMemory::default(),
        }))
    }

    fn add_response(&mut self, response: ReadResponse) -> Result<()> {
        if let Some(token) = &response.token {
            self.token.merge(token);
        }
        self.received_bytes += response.encoded_len();
        match &mut self.elements {
            Elements::Values(counter) => {
                let list = extract_value_counts(response)?;
                let table_bytes = counter.estimate_table_bytes(list.counts.len());
                let retained_bytes = table_bytes.min(MEASURED_BYTES);
                self.memory.grow_to(self.received_bytes + retained_bytes)?;
                let may_grow = table_bytes > counter.estimate_table_bytes(0).max(retained_bytes);
                let _new_table = may_grow
                    .then(|| RetainedMemory::reserve_bytes(table_bytes))
                    .transpose()?;
                counter.add_counts(list.counts);
            }
            Elements::OrderedItems { order, items } => {
                let page = extract_ordered_items(response)?;
                let entries = items.iter().chain(&page.items);
                let struct_bytes: usize = entries.map(OrderedItem::measure_struct_bytes).sum();
                self.memory.grow_to(self.received_bytes + struct_bytes)?;
                items.extend(page.items);
                // The stable sort merges two sorted runs in linear time.
                items.sort_by(|left, right| {
                    let [left_id, right_id] =
                        [left, right].map(|entry| entry.item.as_ref().map(|item| &item.id));
                    (order.compare_values(left.value, right.value))
                        .then_with(|| left_id.cmp(&right_id))
                });
                items.truncate(self.limit as usize);
            }
        }
        Ok(())
    }

    fn into_response(self) -> Result<ReadResponse> {
        let result = match self.elements {
            Elements::Values(counter) => {
                let entry_count = counter.get_value_count().min(self.limit as usize);
                let _selection =
                    RetainedMemory::reserve_bytes(entry_count * MEMORY_PER_COUNT_BYTES)?;
                ReadResult::ValueCounts(counter.into_counts(self.limit))
            }
            Elements::OrderedItems { items, .. } => {
                let page = OrderedItems { items };
                check_page_size(page.encoded_len(), self.limit)?;
                ReadResult::OrderedItems(page)
            }
        };
        Ok(ReadResponse {
            token: Some(self.token),
            result: Some(result),
            ..ReadResponse::default()
        })
    }
}

impl Reader<'_> {
    /// Sends each of `parts` to its shard, and returns the result of `merge`.
    pub(super) async fn read_into_merge(
        &self,
        parts: &[(u32, Operation)],
        merge: StreamingMerge<'_>,
    ) -> Result<ReadResponse> {
        let merge = Mutex::new(merge);
        let errors = self.read_parts(parts, |result| match result {
            Ok(response) => merge.lock().add_response(response).map(|()| None),
            Err(error) => Ok(Some(error)),
        });
        match merge_errors(errors.await?.into_iter().flatten().collect()) {
            Some(error) => Err(error),
            None => merge.into_inner().into_response(),
        }
    }
}
