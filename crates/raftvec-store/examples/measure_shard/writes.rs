//! Generates the log entries of the measured shard.

use bytes::Bytes;
use prost::Message;
use raftvec_api::write_request::Operation;
use raftvec_api::*;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

/// Each vector repeats this many random values, which gives it a low intrinsic dimension.
const LATENT_DIMENSION: usize = 16;
pub const OPERATIONS_PER_ENTRY: u64 = 20;

pub type Entry = (u64, Option<Bytes>);

#[derive(Clone, Copy, clap::Args)]
pub struct ShardSize {
    #[arg(long, default_value_t = 3_000_000)]
    pub row_count: u64,
    /// A multiple of 16
    #[arg(long, default_value_t = 128)]
    pub dimension: usize,
    #[arg(long, default_value_t = 1)]
    pub generation_count: usize,
}

impl ShardSize {
    pub fn create_spec(&self) -> CollectionSpec {
        let generations = (0..self.generation_count).map(|index| GenerationSpec {
            name: index.to_string(),
            dimension: self.dimension as u32,
            ..GenerationSpec::default()
        });
        CollectionSpec {
            generations: generations.collect(),
            ..CollectionSpec::default()
        }
    }

    pub fn get_item_bytes(&self) -> u64 {
        (self.generation_count * self.dimension * size_of::<f32>()) as u64
    }
}

pub struct WriteGenerator {
    size: ShardSize,
    random: Xoshiro256PlusPlus,
    last_index: u64,
    pub upsert_count: u64,
}

impl WriteGenerator {
    /// Continues a log that ends at `last_index`, without repeating its random values.
    pub fn new(size: ShardSize, last_index: u64) -> Self {
        Self {
            size,
            random: Xoshiro256PlusPlus::seed_from_u64(last_index),
            last_index,
            upsert_count: 0,
        }
    }

    pub fn create_vector(&mut self, generation_index: usize) -> Vector {
        let latent = [(); LATENT_DIMENSION].map(|()| self.random.random_range(-1.0..1.0));
        let values = latent.repeat(self.size.dimension / LATENT_DIMENSION);
        Vector::new(generation_index.to_string(), &values)
    }

    pub fn create_insert(&mut self) -> Entry {
        self.create_upsert(self.upsert_count..self.upsert_count + OPERATIONS_PER_ENTRY)
    }

    pub fn create_mixed_write(&mut self) -> Entry {
        let ids = [(); OPERATIONS_PER_ENTRY as usize].map(|()| self.draw_id());
        if self.random.random_bool(0.8) {
            return self.create_upsert(ids.into_iter());
        }
        self.encode_entry(Operation::Delete(IdList {
            ids: ids.map(ItemId::from).into(),
        }))
    }

    fn create_upsert(&mut self, ids: impl Iterator<Item = u64>) -> Entry {
        self.upsert_count += OPERATIONS_PER_ENTRY;
        let items = ids.map(|id| Item {
            id: Some(id.into()),
            vectors: (0..self.size.generation_count)
                .map(|index| self.create_vector(index))
                .collect(),
            ..Item::default()
        });
        let items = items.collect();
        self.encode_entry(Operation::Upsert(Upsert { items }))
    }

    fn draw_id(&mut self) -> u64 {
        let row_count = self.size.row_count;
        if self.random.random_bool(0.5) {
            return self.random.random_range(0..row_count);
        }
        let rank = (row_count as f64).powf(self.random.random()) as u64;
        xxhash_rust::xxh3::xxh3_64(&rank.to_le_bytes()) % row_count
    }

    fn encode_entry(&mut self, operation: Operation) -> Entry {
        self.last_index += 1;
        let request = WriteRequest {
            target: Some(Target::default()),
            operation: Some(operation),
            write_id: Some(WriteId {
                client_id: vec![1; limits::CLIENT_ID_BYTES].into(),
                sequence: self.last_index,
                lowest_outstanding_sequence: self.last_index,
                ..WriteId::default()
            }),
            timeout_ms: None,
        };
        let command = ShardCommand {
            format_version: MAX_CLUSTER_VERSION,
            kind: Some(shard_command::Kind::Write(request)),
            keeps_vector_rows: true,
        };
        (self.last_index, Some(command.encode_to_vec().into()))
    }
}
