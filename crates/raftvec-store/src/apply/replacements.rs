//! Applies replacements, in one order on all shards of a split tenant.
//!
//! The layout's first shard gives each replacement a ticket. The other shards may receive them in any
//! order, and never wait for one. They remember the recent ones, and apply a late one as if it had
//! preceded those with greater tickets.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Included};
use std::sync::Arc;

use bytes::Bytes;
use imbl::OrdMap;
use prost::Message;
use raftvec_api::{
    ConditionalUpsert, Error, Filter, FilterSubject, Item, ItemId, Predicate, Result, Target,
    WritePlan,
};
use raftvec_mutation::{Mutation, is_enabled};
use raftvec_resources::Deadline;
use xxhash_rust::xxh3::xxh3_64;

use super::items::ItemWriter;
use crate::rows::Location;
use crate::view::View;
use crate::write_plan::ROW_COST;

// All replicas must use equal values.
/// A record stays for at least this many log entries, unless it expires with the write ids.
const RETAINED_ENTRY_COUNT: u64 = 32_768;
const MAX_FILTER_BYTES: usize = 1_024;
const MAX_RECORDED_ID_COUNT: usize = 128;
/// Bounds the tests of a late replacement, in the unit of [`ROW_COST`].
const MAX_REORDERING_COST: usize = 256 << 20;

/// By tenant name and ticket. It is empty before cluster version 5.
pub(crate) type AppliedReplacements = OrdMap<(Arc<str>, u64), AppliedReplacement>;

/// Snapshots store this message.
#[derive(Clone, PartialEq, Message)]
pub(crate) struct AppliedReplacement {
    #[prost(uint64, tag = "1")]
    log_index: u64,
    /// That of the items which it upserted on this shard.
    #[prost(uint64, tag = "2")]
    item_version: u64,
    /// A record is ignored under another layout, and after `force-rejoin`.
    #[prost(uint64, tag = "3")]
    layout_version: u64,
    #[prost(uint64, tag = "4")]
    layout_epoch: u64,
    #[prost(fixed64, tag = "5")]
    filter_hash: u64,
    /// Absent if it is large, or after a purge. Only an equal filter is then known to overlap it.
    #[prost(bytes = "bytes", optional, tag = "6")]
    encoded_filter: Option<Bytes>,
    /// The greatest of the tenant's lower tickets whose records were dropped, or 0.
    #[prost(uint64, tag = "7")]
    dropped_ticket: u64,
    /// The [`IdHash`] of each of its first items, even if skipped or deleted since. Empty after a purge.
    #[prost(bytes = "bytes", tag = "8")]
    id_hashes: Bytes,
}

impl AppliedReplacement {
    fn get_layout(&self) -> (u64, u64) {
        (self.layout_version, self.layout_epoch)
    }
}

type IdHash = [u8; 8];

fn hash_id(item: &Item) -> IdHash {
    let encoded_id = item.id.as_ref().map(Message::encode_to_vec);
    xxh3_64(&encoded_id.unwrap_or_default()).to_le_bytes()
}

/// The replacements that follow one in the tenant's order, and have applied before it.
#[derive(Default)]
struct LaterReplacements {
    item_versions: BTreeSet<u64>,
    /// By the hash of the filter.
    predicates: BTreeMap<u64, Predicate>,
    id_hashes: Vec<Bytes>,
    /// The tenant, the ticket and the layout of the replacement that they follow.
    tenant: Arc<str>,
    ticket: u64,
    layout: (u64, u64),
    /// Those of the replacements with lower tickets that have applied after the first of them.
    earlier_item_versions: OnceCell<BTreeSet<u64>>,
}

impl LaterReplacements {
    /// Returns whether `item` was written by the first of them, or afterwards without a lower ticket.
    fn is_recent(&self, view: &View, item: Location) -> bool {
        let version = view.items.get_record(item).version;
        let Some(&first_version) = (self.item_versions.first()).filter(|first| **first <= version)
        else {
            return false;
        };
        let list_earlier_versions = || {
            let keys = (self.tenant.clone(), 0)..(self.tenant.clone(), self.ticket);
            (view.applied_replacements.range(keys))
                .filter(|(_, record)| record.get_layout() == self.layout)
                .map(|(_, record)| record.item_version)
                .filter(|version| *version > first_version)
                .collect()
        };
        self.item_versions.contains(&version)
            || !(self
                .earlier_item_versions
                .get_or_init(list_earlier_versions))
            .contains(&version)
    }

    /// Returns the hashes of those of `items` that one of them would have overwritten.
    fn find_overwritten_ids(&self, items: &[Item]) -> BTreeSet<IdHash> {
        let own_hashes = BTreeSet::from_iter(items.iter().map(hash_id));
        let hashes = self.id_hashes.iter().flat_map(|bytes| bytes.as_chunks().0);
        (hashes.copied().filter(|hash| own_hashes.contains(hash))).collect()
    }

    /// Returns whether one of them has written `item`, or would have deleted it had it been older.
    fn protects_item(&self, view: &View, item: Location) -> bool {
        let is_match = |predicate| view.matches_item(predicate, item, &Deadline::default());
        self.is_recent(view, item)
            && (self
                .item_versions
                .contains(&view.items.get_record(item).version)
                || self.predicates.values().any(is_match))
    }

    fn check_cost(&self, view: &View, items: &[Item], matches: &[Location]) -> Result<()> {
        let stored_lengths = (matches.iter())
            .filter(|&&item| self.is_recent(view, item))
            .map(|&item| view.items.get_payload_length(item));
        let lengths = stored_lengths.chain(items.iter().map(|item| item.payload.len()));
        let row_cost: usize = lengths.map(|length| length + ROW_COST).sum();
        let condition_count = self.predicates.values().map(Predicate::get_condition_count);
        match row_cost.saturating_mul(condition_count.sum()) {
            ..=MAX_REORDERING_COST => Ok(()),
            _ => Err(create_overtaken_error()),
        }
    }
}

fn create_overtaken_error() -> Error {
    Error::failed_precondition(
        "too many later replacements have applied before this one; send it again, with a new \
         Idempotency-Key or write id if it had one",
    )
}

/// An item of a request, whose vectors have been checked.
struct RequestItem<'a>(&'a View, &'a Item);

impl FilterSubject for RequestItem<'_> {
    fn get_id(&self) -> ItemId {
        self.1.id.clone().unwrap_or_default()
    }

    fn get_payload(&self) -> &[u8] {
        &self.1.payload
    }

    fn has_vector(&self, name: &str) -> bool {
        let Self(view, item) = self;
        let index = view.resolve_generation(name).ok();
        (item.vectors.iter())
            .any(|vector| view.resolve_generation(&vector.generation).ok() == index)
            || (item.sparse_vectors.iter())
                .any(|vector| vector.field == name && !vector.indices.is_empty())
    }
}

impl ItemWriter<'_> {
    /// Returns the number of the upsert's items, plus that of the deleted items with other ids.
    pub fn replace_matches(
        &mut self,
        target: &Target,
        filter: &Filter,
        upsert: &ConditionalUpsert,
        plan: Option<&WritePlan>,
    ) -> Result<usize> {
        let matches = self.find_matches(filter, plan)?;
        let mut replaced_items = self.start_replacement(target, filter, upsert, matches)?;
        if is_enabled(Mutation::DeleteUpsertedMatches) {
            replaced_items = self.find_matches(filter, plan)?;
        }
        Ok(upsert.items.len() + self.delete_items(&replaced_items))
    }

    /// Upserts the items, and returns the live items that the caller must delete, in ascending order.
    /// The upsert can still be refused, so it precedes the deletes.
    pub fn start_replacement(
        &mut self,
        target: &Target,
        filter: &Filter,
        upsert: &ConditionalUpsert,
        mut matches: Vec<Location>,
    ) -> Result<Vec<Location>> {
        let ticket = (upsert.ticket).map(|ticket| match ticket {
            0 => self.get_new_version(),
            _ => ticket,
        });
        let record =
            ticket.map(|ticket| (ticket, self.create_record(target, filter, &upsert.items)));
        let mut kept_items = None;
        if let Some((ticket, record)) = &record {
            let later = (self.view).find_later_replacements(target, filter, *ticket, record)?;
            if !later.item_versions.is_empty() {
                kept_items = Some(self.reorder_replacement(&later, &upsert.items, &mut matches)?);
            }
        }
        let row_numbers = (matches.into_iter()).map(|item| self.view.items.get_row_number(item));
        let row_numbers = Vec::from_iter(row_numbers);
        self.upsert_items(kept_items.as_ref().unwrap_or(&upsert.items))?;
        if let Some((ticket, record)) = record {
            let key = (target.tenant.as_str().into(), ticket);
            self.view.applied_replacements.insert(key, record);
        }
        let replaced_items = (self.view).find_live_rows(&self.tenant, row_numbers.into_iter());
        Ok(replaced_items.collect())
    }

    fn create_record(
        &self,
        target: &Target,
        filter: &Filter,
        items: &[Item],
    ) -> AppliedReplacement {
        let encoded_filter = filter.encode_to_vec();
        let id_hashes = items.iter().take(MAX_RECORDED_ID_COUNT).map(hash_id);
        AppliedReplacement {
            log_index: self.view.applied_index,
            item_version: self.get_new_version(),
            layout_version: target.get_layout_version(),
            layout_epoch: self.view.last_override.layout_epoch,
            filter_hash: xxh3_64(&encoded_filter),
            encoded_filter: (encoded_filter.len() <= MAX_FILTER_BYTES)
                .then(|| encoded_filter.into()),
            dropped_ticket: 0,
            id_hashes: Vec::from_iter(id_hashes).concat().into(),
        }
    }

    /// Returns those of `items` that would have survived `later`, and adjusts `matches` likewise.
    fn reorder_replacement(
        &self,
        later: &LaterReplacements,
        items: &[Item],
        matches: &mut Vec<Location>,
    ) -> Result<Vec<Item>> {
        let view = &*self.view;
        later.check_cost(view, items, matches)?;
        matches.retain(|&item| !later.protects_item(view, item));
        let overwritten_ids = later.find_overwritten_ids(items);
        let (mut kept_items, mut visited_ids) = (Vec::new(), BTreeSet::new());
        // If an id repeats, its last item wins.
        for item in items.iter().rev() {
            let id = self.check_item(item, &mut vec![None; view.generations.len()])?;
            let stored = self.find_item(id);
            if !visited_ids.insert(&item.id)
                || overwritten_ids.contains(&hash_id(item))
                || stored.is_some_and(|stored| later.protects_item(view, stored))
            {
                continue;
            }
            let subject = RequestItem(view, item);
            match (later.predicates.values()).any(|predicate| predicate.matches(&subject)) {
                true => matches.extend(stored.filter(|&stored| !later.is_recent(view, stored))),
                false => kept_items.push(item.clone()),
            }
        }
        matches.sort_unstable();
        matches.dedup();
        Ok(kept_items)
    }
}

impl View {
    /// `record` describes the replacement with `filter` and `ticket`.
    fn find_later_replacements(
        &self,
        target: &Target,
        filter: &Filter,
        ticket: u64,
        record: &AppliedReplacement,
    ) -> Result<LaterReplacements> {
        let tenant = Arc::<str>::from(target.tenant.as_str());
        let keys = (
            Excluded((tenant.clone(), ticket)),
            Included((tenant.clone(), u64::MAX)),
        );
        let mut later = LaterReplacements {
            tenant,
            ticket,
            layout: record.get_layout(),
            ..LaterReplacements::default()
        };
        for (_, other) in self.applied_replacements.range(keys) {
            if other.get_layout() != later.layout {
                continue;
            }
            if other.dropped_ticket > ticket {
                return Err(create_overtaken_error());
            }
            later.item_versions.insert(other.item_version);
            later.id_hashes.push(other.id_hashes.clone());
            if later.predicates.contains_key(&other.filter_hash) {
                continue;
            }
            let other_filter = match other.filter_hash == record.filter_hash {
                true => Some(filter.clone()),
                false => {
                    (other.encoded_filter.clone()).and_then(|bytes| Filter::decode(bytes).ok())
                }
            };
            // A filter that names a dropped generation no longer compiles.
            if let Some(Ok(predicate)) = other_filter.map(|other| self.compile_filter(Some(&other)))
            {
                later.predicates.insert(other.filter_hash, predicate);
            }
        }
        Ok(later)
    }

    /// Bounds the number of records, and must follow each entry. Each tenant keeps its last old one,
    /// which refuses a replacement that needs the others.
    pub(super) fn drop_old_replacements(&mut self) {
        if !self.applied_index.is_multiple_of(RETAINED_ENTRY_COUNT) {
            return;
        }
        let mut previous_key: Option<&(Arc<str>, u64)> = None;
        let records = self.applied_replacements.clone();
        for (key, record) in &records {
            if record.log_index + RETAINED_ENTRY_COUNT <= self.applied_index
                && let Some(dropped_key) = previous_key.replace(key).filter(|old| old.0 == key.0)
            {
                self.applied_replacements.remove(dropped_key);
                self.applied_replacements[key].dropped_ticket =
                    dropped_key.1.max(record.dropped_ticket);
            }
        }
    }

    pub(super) fn expire_replacements(&mut self, through_index: u64) {
        // Leaders propose an expiry through index 0 as a no-op.
        if through_index > 0 {
            let records = std::mem::take(&mut self.applied_replacements).into_iter();
            self.applied_replacements =
                (records.filter(|(_, record)| record.log_index > through_index)).collect();
        }
    }

    /// Must follow the start of a purge, because a filter or a hash may reveal deleted items.
    pub(crate) fn erase_replacement_filters(&mut self) {
        for (key, record) in &self.applied_replacements.clone() {
            if record.encoded_filter.is_some() || !record.id_hashes.is_empty() {
                let record = &mut self.applied_replacements[key];
                (record.encoded_filter, record.id_hashes) = (None, Bytes::new());
            }
        }
    }
}
