//! Records the results of recent writes, so that a retry or a delayed request never applies twice.

use std::collections::BTreeMap;

use bytes::Bytes;
use imbl::OrdMap;
use raftvec_api::limits::CLIENT_ID_BYTES;
use raftvec_api::{Error, ErrorCode, Result, WriteId};
use xxhash_rust::xxh3::xxh3_64;

/// A tenant may have this many records for each free entry of the table.
const TENANT_RECORDS_PER_FREE_ENTRY: usize = 9;

pub(crate) type ClientId = [u8; CLIENT_ID_BYTES];

fn parse_client_id(bytes: &[u8]) -> Result<ClientId> {
    ClientId::try_from(bytes).map_err(|_| {
        let length = bytes.len();
        Error::invalid_argument(format!(
            "client_id has {length} bytes; expected {CLIENT_ID_BYTES}"
        ))
    })
}

#[derive(Clone, Default, PartialEq)]
pub(crate) struct ClientRecord {
    pub last_write_index: u64,
    pub lowest_outstanding_sequence: u64,
    /// Encoded results by ascending sequence number, from `lowest_outstanding_sequence`.
    pub results: Vec<(u64, Bytes)>,
    /// Of the tenant of the client's first write. It is 0 in a record from a snapshot.
    pub tenant_hash: u64,
}

impl ClientRecord {
    fn find_result(&self, sequence: u64) -> Option<&Bytes> {
        let (found_sequence, result) = self.results.get(self.count_results_below(sequence))?;
        (*found_sequence == sequence).then_some(result)
    }

    fn count_results_below(&self, sequence: u64) -> usize {
        self.results
            .partition_point(|(recorded, _)| *recorded < sequence)
    }
}

/// The stored part of the table. It clones in constant time.
#[derive(Clone, Default)]
pub(crate) struct ClientRecords {
    pub clients: OrdMap<ClientId, ClientRecord>,
    /// Records of writes at or before this log index may have been dropped.
    pub expired_index: u64,
}

impl ClientRecords {
    /// Returns each client id with its greatest sequence.
    pub fn list_sequences(&self) -> Vec<(ClientId, u64)> {
        let clients = self.clients.iter();
        clients
            .filter_map(|(client_id, client)| Some((*client_id, client.results.last()?.0)))
            .collect()
    }

    /// Iterates over the client id and sequence of each result, in ascending order.
    pub fn iter_write_ids(&self) -> impl Iterator<Item = (&ClientId, u64)> {
        self.clients.iter().flat_map(|(client_id, client)| {
            (client.results.iter()).map(move |(sequence, _)| (client_id, *sequence))
        })
    }
}

/// What to do with a write that has an id.
pub(crate) enum Admission {
    /// Apply the write, then call [`DeduplicationTable::record_result`].
    New(ClientId),
    /// Return the encoded result of the first attempt.
    Duplicate(Bytes),
}

#[derive(Default)]
pub(crate) struct DeduplicationTable {
    records: ClientRecords,
    /// The limit counts results rather than bytes, because the length of an error message may
    /// differ between releases that must make the same decisions.
    result_count: usize,
    /// By `tenant_hash`. They differ between replicas, so apply must not depend on them.
    tenant_record_counts: BTreeMap<u64, usize>,
}

impl DeduplicationTable {
    pub fn from_records(records: ClientRecords) -> Self {
        let clients = records.clients.values();
        let result_count = clients.map(|client| client.results.len()).sum();
        Self {
            records,
            result_count,
            tenant_record_counts: BTreeMap::new(),
        }
    }

    pub fn get_records(&self) -> &ClientRecords {
        &self.records
    }

    pub fn get_client_count(&self) -> usize {
        self.records.clients.len()
    }

    /// Decides whether the write in the entry at `log_index` applies. Errors are not recorded.
    ///
    /// An earlier attempt may be recorded under any of `record_ids`. A new write gets the first.
    pub fn admit_write(
        &mut self,
        write_id: &WriteId,
        record_ids: &[Bytes],
        log_index: u64,
        max_result_count: usize,
    ) -> Result<Admission> {
        let client_id = parse_client_id(&record_ids[0])?;
        let clients = record_ids.iter().filter_map(|id| self.find_client(id));
        if let Some(result) =
            (clients.clone()).find_map(|client| client.find_result(write_id.sequence))
        {
            return Ok(Admission::Duplicate(result.clone()));
        }
        for client in clients {
            if write_id.sequence < client.lowest_outstanding_sequence {
                // This is not a refusal, because an earlier attempt may have applied.
                return Err(Error::outcome_unknown(format!(
                    "sequence={} is below the client's lowest_outstanding_sequence={}",
                    write_id.sequence, client.lowest_outstanding_sequence
                )));
            }
        }
        let releases_results = self.find_client(&client_id).is_some_and(|client| {
            client.count_results_below(write_id.lowest_outstanding_sequence) > 0
        });
        self.check_not_expired(write_id, log_index)?;
        if self.result_count >= max_result_count && !releases_results {
            return Err(Error::overloaded(format!(
                "the deduplication table has reached its limit of {max_result_count} results"
            )));
        }
        Ok(Admission::New(client_id))
    }

    fn find_client(&self, client_id: &[u8]) -> Option<&ClientRecord> {
        self.records
            .clients
            .get(&ClientId::try_from(client_id).ok()?)
    }

    pub fn check_quota(
        &self,
        tenant: &str,
        write_id: &WriteId,
        max_result_count: usize,
    ) -> Result<()> {
        let free_count = max_result_count.saturating_sub(self.result_count);
        let record_ids = write_id.list_record_ids(tenant);
        let is_known = record_ids.iter().any(|id| self.find_client(id).is_some());
        match self.tenant_record_counts.get(&xxh3_64(tenant.as_bytes())) {
            Some(&count) if !is_known && count >= free_count * TENANT_RECORDS_PER_FREE_ENTRY => {
                Err(Error::overloaded(format!(
                    "tenant {tenant:?} has reached its limit of {count} records in the deduplication table"
                )))
            }
            _ => Ok(()),
        }
    }

    pub fn record_result(
        &mut self,
        tenant: &str,
        client_id: ClientId,
        write_id: &WriteId,
        log_index: u64,
        result: Bytes,
    ) {
        self.result_count += 1;
        let client = self.advance_client(tenant, client_id, write_id, log_index);
        let result_index = client.count_results_below(write_id.sequence);
        client
            .results
            .insert(result_index, (write_id.sequence, result));
    }

    /// Records the `lowest_outstanding_sequence` of a write that gets no result of its own.
    pub fn fence_sequences(
        &mut self,
        tenant: &str,
        record_id: &[u8],
        write_id: &WriteId,
        log_index: u64,
        max_client_count: usize,
    ) -> Result<()> {
        let client = self.find_client(record_id);
        let lowest_sequence = client.map_or(0, |client| client.lowest_outstanding_sequence);
        if write_id.lowest_outstanding_sequence <= lowest_sequence {
            return Ok(());
        }
        if client.is_none() && self.get_client_count() >= max_client_count {
            return Err(Error::overloaded(format!(
                "the deduplication table has reached its limit of {max_client_count} clients"
            )));
        }
        self.advance_client(tenant, parse_client_id(record_id)?, write_id, log_index);
        Ok(())
    }

    /// Raises the client's `lowest_outstanding_sequence`, and releases the results below it.
    fn advance_client(
        &mut self,
        tenant: &str,
        client_id: ClientId,
        write_id: &WriteId,
        log_index: u64,
    ) -> &mut ClientRecord {
        let client = self.records.clients.entry(client_id).or_insert_with(|| {
            let tenant_hash = xxh3_64(tenant.as_bytes());
            *self.tenant_record_counts.entry(tenant_hash).or_default() += 1;
            ClientRecord {
                results: Vec::with_capacity(1),
                tenant_hash,
                ..ClientRecord::default()
            }
        });
        client.last_write_index = log_index;
        client.lowest_outstanding_sequence = client
            .lowest_outstanding_sequence
            .max(write_id.lowest_outstanding_sequence);
        let released_count = client.count_results_below(client.lowest_outstanding_sequence);
        client.results.drain(..released_count);
        self.result_count -= released_count;
        client
    }

    pub fn find_result(&self, client_id: &[u8], sequence: u64) -> Option<&Bytes> {
        self.find_client(client_id)?.find_result(sequence)
    }

    pub fn remove_result(&mut self, client_id: &[u8], sequence: u64) {
        if let Some(client) = self.records.clients.get_mut(client_id)
            && client.find_result(sequence).is_some()
        {
            client.results.remove(client.count_results_below(sequence));
            self.result_count -= 1;
        }
    }

    /// Replaces a client's record with one that has `result` at sequence 0, and expires like
    /// a write at `log_index`.
    pub fn set_only_result(&mut self, client_id: ClientId, log_index: u64, result: Bytes) {
        let record = ClientRecord {
            last_write_index: log_index,
            results: vec![(0, result)],
            ..ClientRecord::default()
        };
        self.records.clients.insert(client_id, record);
        *self = Self::from_records(std::mem::take(&mut self.records));
    }

    /// Visits the results in the order of [`ClientRecords::iter_write_ids`], and removes those for
    /// which `convert_result` returns `None`.
    pub fn replace_results(&mut self, mut convert_result: impl FnMut(&[u8]) -> Option<Bytes>) {
        for (client_id, mut client) in std::mem::take(&mut self.records.clients) {
            client.results.retain_mut(|(_, result)| {
                convert_result(result)
                    .map(|converted| *result = converted)
                    .is_some()
            });
            self.records.clients.insert(client_id, client);
        }
        *self = Self::from_records(std::mem::take(&mut self.records));
    }

    /// Changes the results for which `find_replacement` returns one. The other records stay shared
    /// with the last snapshot.
    pub fn update_results(&mut self, find_replacement: impl Fn(&[u8]) -> Option<Bytes>) {
        for (client_id, client) in &self.records.clients.clone() {
            for (sequence, result) in &client.results {
                if let Some(replacement) = find_replacement(result) {
                    self.replace_result(client_id, *sequence, replacement);
                }
            }
        }
    }

    /// Changes the result of a write, if it is still recorded.
    pub fn replace_result(&mut self, client_id: &[u8], sequence: u64, result: Bytes) {
        let client = ClientId::try_from(client_id)
            .ok()
            .and_then(|id| self.records.clients.get_mut(&id));
        let mut results = client.into_iter().flat_map(|client| &mut client.results);
        if let Some((_, recorded)) = results.find(|(recorded, _)| *recorded == sequence) {
            *recorded = result;
        }
    }

    /// Drops the clients whose last write is at or before `through_index`.
    pub fn expire_clients(&mut self, through_index: u64) {
        // Leaders propose this as a no-op, and no write has that index.
        if through_index == 0 {
            return;
        }
        let clients = self.records.clients.iter();
        let expired_ids: Vec<_> = clients
            .filter(|(_, client)| client.last_write_index <= through_index)
            .map(|(client_id, _)| *client_id)
            .collect();
        // Removing in place keeps the other nodes shared with the last snapshot.
        for client in expired_ids
            .iter()
            .filter_map(|id| self.records.clients.remove(id))
        {
            self.result_count -= client.results.len();
            if let Some(count) = self.tenant_record_counts.get_mut(&client.tenant_hash) {
                *count = count.saturating_sub(1);
            }
        }
        self.tenant_record_counts.retain(|_, count| *count > 0);
        self.records.expired_index = self.records.expired_index.max(through_index);
    }

    /// A write applies after its `observed_index`, so its record can have expired only if that is
    /// below `expired_index`. The check covers clients that have a record too: a newer write may
    /// have created the record again after it expired.
    fn check_not_expired(&self, write_id: &WriteId, log_index: u64) -> Result<()> {
        if write_id.observed_index >= self.records.expired_index {
            return Ok(());
        }
        let message = format!(
            "observed_index={} is below expired_index={}",
            write_id.observed_index, self.records.expired_index
        );
        Err(Error {
            applied_index: log_index,
            ..Error::new(ErrorCode::ClientExpired, message)
        })
    }
}
