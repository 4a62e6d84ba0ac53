//! The payloads of a dataset, and filters on them. Field values are independent of the vectors.

use raftvec_synthetic::Passage;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// The name of an indexed integer field that is uniform in `0..BUCKET_COUNT`.
pub const BUCKET_FIELD: &str = "bucket";
/// The name of an indexed keyword field.
pub const LANGUAGE_FIELD: &str = "language";
/// The name of a field that no filter uses.
pub const TEXT_FIELD: &str = "text";
/// The number of values of [`BUCKET_FIELD`].
pub const BUCKET_COUNT: u16 = 1_000;
/// Half of the rows have the first language.
const LANGUAGES: [&str; 8] = ["en", "en", "en", "en", "de", "de", "fr", "ja"];
/// Makes a payload about 200 bytes long.
const TEXT_WORD_COUNT: usize = 18;

/// The fields of an item's payload.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Payload {
    /// The value of [`BUCKET_FIELD`].
    pub bucket: u16,
    /// The value of [`LANGUAGE_FIELD`].
    pub language: String,
    /// The value of [`TEXT_FIELD`], which differs between revisions.
    pub text: String,
}

impl Payload {
    /// Returns the same payload for the same `passage`.
    pub fn new(passage: Passage) -> Self {
        let hash = hash_passage(passage);
        Self {
            bucket: get_bucket(hash),
            language: get_language(hash).to_owned(),
            text: format!("{:08x} ", hash as u32).repeat(TEXT_WORD_COUNT),
        }
    }

    /// Returns the JSON object.
    pub fn to_json(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("strings and integers always serialize")
    }
}

/// Returns what the record keeps of a returned payload.
pub fn hash_payload(json: &[u8]) -> u32 {
    xxh3_64(json) as u32
}

/// A condition on one or two payload fields.
#[derive(Clone, Copy, Debug)]
pub struct RowFilter {
    /// The least matching bucket.
    pub first_bucket: u16,
    /// The greatest matching bucket.
    pub last_bucket: u16,
    /// The required language, if any.
    pub language: Option<&'static str>,
}

impl RowFilter {
    /// Selects `bucket_count` consecutive buckets, and a language if `has_language`, from `hash`.
    pub(crate) fn new(hash: u64, bucket_count: u16, has_language: bool) -> Self {
        let first_bucket = get_bucket(hash) % (BUCKET_COUNT - bucket_count + 1);
        Self {
            first_bucket,
            last_bucket: first_bucket + bucket_count - 1,
            language: has_language.then(|| get_language(hash)),
        }
    }

    /// Returns whether a payload with these values matches.
    pub fn matches_fields(&self, bucket: u16, language: &str) -> bool {
        (self.first_bucket..=self.last_bucket).contains(&bucket)
            && self.language.is_none_or(|required| required == language)
    }

    pub(crate) fn matches_passage(&self, passage: Passage) -> bool {
        let hash = hash_passage(passage);
        self.matches_fields(get_bucket(hash), get_language(hash))
    }
}

fn hash_passage(passage: Passage) -> u64 {
    let seed = u64::from(passage.tenant) << 32 | u64::from(passage.revision);
    xxh3_64_with_seed(&passage.id.to_le_bytes(), xxh3_64(&seed.to_le_bytes()))
}

fn get_bucket(hash: u64) -> u16 {
    (hash % u64::from(BUCKET_COUNT)) as u16
}

fn get_language(hash: u64) -> &'static str {
    LANGUAGES[(hash >> 48) as usize % LANGUAGES.len()]
}
