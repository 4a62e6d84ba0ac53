//! Seeded random operations, applied both to a store and to a reference model.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use raftvec_log::{DiskState, GroupLog, LogStore, Result};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::support::{create_identity, read_all_entries};

pub const GROUP_COUNT: u64 = 3;
const VALUE_KEY: &str = "vote";

#[derive(Clone, Default, PartialEq)]
struct GroupModel {
    entries: BTreeMap<u64, Bytes>,
    value: Option<Bytes>,
}

/// For each group, its last acknowledged state and every later one.
#[derive(Clone)]
pub struct AllowedStates(Vec<Vec<GroupModel>>);

impl AllowedStates {
    pub async fn assert_store_matches(&self, store: &LogStore, context: &str) {
        for (group_id, states) in (0..).zip(&self.0) {
            let log = store.open_group(create_identity(group_id)).unwrap();
            let actual = GroupModel {
                entries: read_all_entries(&log).await.into_iter().collect(),
                value: log.get_value(VALUE_KEY),
            };
            assert!(
                states.contains(&actual),
                "{context}: group_id={group_id} with entries {:?} is in no allowed state",
                log.get_index_range()
            );
            assert_ne!(log.get_disk_state(), DiskState::DataLost, "{context}");
        }
    }
}

pub struct Workload {
    pub allowed_states: Arc<Mutex<AllowedStates>>,
    rng: StdRng,
}

impl Workload {
    pub fn new(seed: u64) -> Self {
        let states = AllowedStates(vec![vec![GroupModel::default()]; GROUP_COUNT as usize]);
        Self {
            allowed_states: Arc::new(Mutex::new(states)),
            rng: StdRng::seed_from_u64(seed),
        }
    }

    pub async fn run_operations(&mut self, store: &LogStore, operation_count: usize) -> Result<()> {
        for _ in 0..operation_count {
            let group_id = self.rng.random_range(0..GROUP_COUNT);
            self.change_group(store, group_id).await?;
            let log = store.open_group(create_identity(group_id))?;
            self.check_random_read(&log, group_id).await?;
            match self.rng.random_range(0..6) {
                0 => log.confirm().await?,
                1 | 2 => log.sync().await?,
                _ => continue,
            }
            let states = &mut self.allowed_states.lock().0[group_id as usize];
            states.drain(..states.len() - 1);
        }
        Ok(())
    }

    async fn change_group(&mut self, store: &LogStore, group_id: u64) -> Result<()> {
        let log = store.open_group(create_identity(group_id))?;
        let range = log.get_index_range();
        let index = self
            .rng
            .random_range(range.start.saturating_sub(2)..range.end + 3);
        match self.rng.random_range(0..40) {
            0 => {
                self.update_model(group_id, |model| *model = GroupModel::default());
                store.remove_group(group_id).await
            }
            1..5 => {
                self.update_model(group_id, |model| {
                    model.entries.retain(|&key, _| key < index)
                });
                log.truncate(index)
            }
            5..9 => {
                self.update_model(group_id, |model| {
                    model.entries.retain(|&key, _| key >= index)
                });
                log.purge(index)
            }
            9..13 => {
                let value = Bytes::from(self.rng.random::<u64>().to_string());
                self.update_model(group_id, |model| model.value = Some(value.clone()));
                log.put_value(VALUE_KEY, value)
            }
            _ => {
                let first_index = if range.is_empty() { index } else { range.end };
                let entries: Vec<_> = (0..self.rng.random_range(1..4))
                    .map(|_| self.generate_payload())
                    .collect();
                self.update_model(group_id, |model| {
                    model.entries.extend((first_index..).zip(entries.clone()))
                });
                log.append(first_index, entries, || ())
            }
        }
    }

    async fn check_random_read(&mut self, log: &GroupLog, group_id: u64) -> Result<()> {
        let index_range = log.get_index_range();
        let start = self
            .rng
            .random_range(index_range.start.saturating_sub(2)..index_range.end + 2);
        let range = start..start + self.rng.random_range(0..12);
        let actual = log.read_entries(range.clone(), u64::MAX).await?;
        let mut expected = self.allowed_states.lock().0[group_id as usize]
            .last()
            .unwrap()
            .entries
            .clone();
        expected.retain(|index, _| range.contains(index));
        assert!(
            actual.into_iter().eq(expected),
            "read of {range:?} differs from the model"
        );
        Ok(())
    }

    fn update_model(&self, group_id: u64, update: impl FnOnce(&mut GroupModel)) {
        let states = &mut self.allowed_states.lock().0[group_id as usize];
        let mut model = states.last().unwrap().clone();
        update(&mut model);
        states.push(model);
    }

    fn generate_payload(&mut self) -> Bytes {
        (0..self.rng.random_range(0..900))
            .map(|_| self.rng.random::<u8>())
            .collect()
    }
}
