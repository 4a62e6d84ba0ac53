//! The memory of decoded items, and of the results that list them. That of a small element is many
//! times its encoded size.

use bytes::Bytes;
use prost::Message;

use crate::read_response::Result as ReadResult;
use crate::{Hit, Item, OrderedItem, QueryResult, ReadResponse};

fn measure_capacity_bytes<T>(elements: &Vec<T>) -> usize {
    elements.capacity() * size_of::<T>()
}

impl Item {
    /// Returns the size of the structs of the item's vectors.
    fn measure_vector_structs(&self) -> usize {
        measure_capacity_bytes(&self.vectors) + measure_capacity_bytes(&self.sparse_vectors)
    }

    fn measure_struct_bytes(&self) -> usize {
        size_of::<Self>() + self.measure_vector_structs()
    }

    /// Returns about the memory of the decoded item.
    pub fn estimate_memory_bytes(&self) -> usize {
        self.measure_struct_bytes() + self.encoded_len()
    }

    /// Returns about the size of what a clone allocates. It shares the payload and the dense values.
    pub fn estimate_clone_bytes(&self) -> usize {
        let id_bytes = self.id.as_ref().map_or(0, Message::encoded_len);
        let sparse_bytes: usize = self.sparse_vectors.iter().map(Message::encoded_len).sum();
        size_of_val(&self.vectors[..]) + id_bytes + sparse_bytes
    }

    /// Copies the payload and the dense values. As decoded, they keep their whole response in memory.
    pub fn detach_buffers(&mut self) {
        let values = self.vectors.iter_mut().map(|vector| &mut vector.values);
        for bytes in values.chain([&mut self.payload]) {
            *bytes = Bytes::copy_from_slice(bytes);
        }
    }
}

impl Hit {
    fn measure_struct_bytes(&self) -> usize {
        size_of::<Self>() + self.item.as_ref().map_or(0, Item::measure_vector_structs)
    }

    /// Returns about the memory of the hit after [`Item::detach_buffers`].
    pub fn estimate_memory_bytes(&self) -> usize {
        self.measure_struct_bytes() + self.encoded_len()
    }
}

impl OrderedItem {
    /// Returns the memory that the entry needs besides its encoded size.
    pub fn measure_struct_bytes(&self) -> usize {
        size_of::<Self>() + self.item.as_ref().map_or(0, Item::measure_vector_structs)
    }
}

impl QueryResult {
    fn measure_struct_bytes(&self) -> usize {
        let parts = self.prefetch.iter().map(Self::measure_struct_bytes);
        let hits = self.hits.iter().map(Hit::measure_struct_bytes);
        measure_capacity_bytes(&self.prefetch) + parts.chain(hits).sum::<usize>()
    }

    /// Returns about the memory of the decoded result.
    pub fn estimate_memory_bytes(&self) -> usize {
        self.measure_struct_bytes() + self.encoded_len()
    }

    /// Applies [`Item::detach_buffers`] to the hits of all parts.
    pub fn detach_buffers(&mut self) {
        let items = self.hits.iter_mut().flat_map(|hit| &mut hit.item);
        items.for_each(Item::detach_buffers);
        self.prefetch.iter_mut().for_each(Self::detach_buffers);
    }
}

impl ReadResponse {
    /// Returns about the memory of the decoded response.
    pub fn estimate_memory_bytes(&self) -> usize {
        let struct_bytes = match &self.result {
            Some(ReadResult::Query(result)) => result.measure_struct_bytes(),
            Some(ReadResult::Page(page)) => page.items.iter().map(Item::measure_struct_bytes).sum(),
            Some(ReadResult::OrderedItems(page)) => (page.items.iter())
                .map(OrderedItem::measure_struct_bytes)
                .sum(),
            Some(ReadResult::ValueCounts(list)) => measure_capacity_bytes(&list.counts),
            Some(ReadResult::Description(description)) => {
                let tenants = description.tenants.iter();
                let generations = tenants.map(|tenant| measure_capacity_bytes(&tenant.generations));
                generations.sum::<usize>()
                    + size_of_val(&description.tenants[..])
                    + size_of_val(&description.placements[..])
            }
            // No merge keeps the other results.
            _ => 0,
        };
        struct_bytes + self.encoded_len()
    }
}
