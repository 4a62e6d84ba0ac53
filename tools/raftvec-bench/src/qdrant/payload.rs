//! Converts payloads and filters to and from Qdrant's messages.

use std::collections::HashMap;

use qdrant_client::qdrant::{Condition, Range, Value};
use raftvec_harness::{BUCKET_FIELD, LANGUAGE_FIELD, Payload, RowFilter, TEXT_FIELD};

pub fn encode_payload(payload: Payload) -> [(String, Value); 3] {
    [
        (BUCKET_FIELD.to_owned(), i64::from(payload.bucket).into()),
        (LANGUAGE_FIELD.to_owned(), payload.language.into()),
        (TEXT_FIELD.to_owned(), payload.text.into()),
    ]
}

pub fn decode_payload(fields: &HashMap<String, Value>) -> Option<Payload> {
    Some(Payload {
        bucket: fields.get(BUCKET_FIELD)?.as_integer()?.try_into().ok()?,
        language: fields.get(LANGUAGE_FIELD)?.as_str()?.to_owned(),
        text: fields.get(TEXT_FIELD)?.as_str()?.to_owned(),
    })
}

pub fn encode_filter(filter: RowFilter) -> impl Iterator<Item = Condition> {
    let range = Range {
        gte: Some(filter.first_bucket.into()),
        lte: Some(filter.last_bucket.into()),
        ..Range::default()
    };
    let match_language = |language: &str| Condition::matches(LANGUAGE_FIELD, language.to_owned());
    [Condition::range(BUCKET_FIELD, range)]
        .into_iter()
        .chain(filter.language.map(match_language))
}
