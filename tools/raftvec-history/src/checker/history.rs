//! Indexes the events, and finds out where writes with an unknown outcome applied.

use std::collections::{BTreeMap, HashMap};

use crate::{
    Answer, Change, Edit, Event, Item, Lookup, Outcome, Positions, Read, ShardIndex, TenantIndex,
    Timestamp, Write, WriteId,
};

pub(super) struct History<'a> {
    pub events: &'a [Event],
    pub writes: BTreeMap<WriteId, &'a Write>,
    /// The reads that succeeded.
    pub answers: Vec<(&'a Read, &'a Answer)>,
    /// Whether the run reached its final reads.
    pub is_complete: bool,
    inferred_positions: HashMap<WriteId, Positions>,
}

impl<'a> History<'a> {
    pub fn new(events: &'a [Event]) -> Self {
        let mut history = Self {
            events,
            writes: BTreeMap::new(),
            answers: Vec::new(),
            is_complete: false,
            inferred_positions: HashMap::new(),
        };
        for event in events {
            match event {
                Event::Write(write) => _ = history.writes.insert(write.id, write),
                Event::Read(
                    read @ Read {
                        result: Ok(answer), ..
                    },
                ) => history.answers.push((read, answer)),
                Event::FinalPlacement { .. } => history.is_complete = true,
                _ => {}
            }
        }
        history.inferred_positions = history.infer_positions();
        history
    }

    /// An item's version is the position of its upsert, until a payload edit raises it. The lowest
    /// version that is read decides, and every other read is then checked against that.
    fn infer_positions(&self) -> HashMap<WriteId, Positions> {
        let mut positions = HashMap::<WriteId, Positions>::new();
        for (read, answer) in &self.answers {
            for item in &answer.items {
                if let Some((write, shard)) = self.find_origin(read.tenant, item)
                    && matches!(write.outcome, Outcome::Unknown(_))
                {
                    positions
                        .entry(write.id)
                        .or_default()
                        .entry(shard)
                        .and_modify(|version| *version = item.version.min(*version))
                        .or_insert(item.version);
                }
            }
        }
        positions
    }

    /// Returns the answers that the known writes determine: all of them in a complete history.
    ///
    /// A run that ends early leaves writes unresolved. Any later read may show the effect of a
    /// delete that was still being retried, and a count that of an upsert that was never read.
    pub fn list_determined_answers(&self) -> Vec<(&'a Read, &'a Answer)> {
        let is_unresolved = |write: &&&Write| {
            matches!(write.outcome, Outcome::Unknown(_))
                && !matches!(
                    write.change,
                    Change::Upsert { .. }
                        | Change::Fence
                        | Change::DeclareTenant
                        | Change::ActivateGeneration(_)
                )
        };
        let start_times = self
            .writes
            .values()
            .filter(is_unresolved)
            .map(|write| write.interval.start);
        let cutoff_time = start_times.min().unwrap_or(Timestamp::MAX);
        let mut answers = self.answers.clone();
        if !self.is_complete {
            answers.retain(|(read, _)| {
                read.interval.end < cutoff_time && !matches!(read.lookup, Lookup::Count(_))
            });
        }
        answers
    }

    /// Returns the write that the payload of `item` names, and the item's shard.
    pub fn find_origin(&self, tenant: TenantIndex, item: &Item) -> Option<(&'a Write, ShardIndex)> {
        let write = self
            .writes
            .get(&item.payload.write_id)
            .filter(|write| write.tenant == tenant)?;
        let (Change::Upsert { keys, .. }
        | Change::Edit(
            Edit::Upsert { keys, .. } | Edit::Replace { keys, .. } | Edit::OverwritePayload(keys),
        )) = &write.change
        else {
            return None;
        };
        Some((write, keys.iter().find(|key| key.id == item.id)?.shard))
    }

    /// Returns where a write applied, or `None` if it applied on no shard.
    pub fn get_positions(&self, write_id: WriteId) -> Option<&Positions> {
        match &self.writes.get(&write_id)?.outcome {
            Outcome::Acknowledged { positions, .. } => Some(positions),
            Outcome::Unknown(_) => self.inferred_positions.get(&write_id),
            Outcome::Refused(_) => None,
        }
    }

    pub fn iter_positions(&self, write_id: WriteId) -> impl Iterator<Item = (ShardIndex, u64)> {
        let positions = self.get_positions(write_id).into_iter().flatten();
        positions.map(|(&shard, &position)| (shard, position))
    }
}
