//! A client that sends reads and records them.

use std::sync::Arc;
use std::time::Duration;

use raftvec_api::{ReadRequest, SessionToken};
use raftvec_client::{Client, RequestOptions};
use raftvec_history::{Answer, BUCKET_COUNT, Event, Filter, Lookup, Query, Read, Rule, ShardIndex};
use rand::prelude::*;

use super::context::{Context, RETRY_DELAY};
use super::protocol::{decode_answer, decode_token, encode_lookup};
use super::tenants::{Tenant, iter_tenants};
use crate::choose_element;

const READ_INTERVAL: Duration = Duration::from_millis(25);
/// Short, so that a replica that is cut off still gets many reads within its staleness bound.
const RANDOM_READ_TIMEOUT: Duration = Duration::from_millis(300);
const DEFAULT_MAX_STALENESS_MS: u64 = 2_000;
const MAX_STALENESS_CHOICES_MS: [Option<u64>; 3] = [None, Some(300), Some(86_400_000)];
const MAX_GET_KEY_COUNT: usize = 6;

/// The token that a stream of reads sends.
#[derive(Clone, Copy)]
pub enum TokenPolicy {
    /// Requires linearizability.
    Absent,
    /// Requires the latest write or read of any client, on whichever replica it was.
    Latest,
    /// Requires nothing, which leaves only the staleness bound and the catch-up after a start.
    Oldest,
}

pub struct Reader {
    context: Arc<Context>,
    client: Client,
}

impl Reader {
    pub fn new(context: &Arc<Context>) -> raftvec_api::Result<Self> {
        Ok(Self {
            context: context.clone(),
            client: context.endpoints.create_client()?,
        })
    }

    /// Sends random reads until the workload stops. With `node_id`, only that node answers.
    pub async fn run_random_reads(
        self,
        node_id: Option<u64>,
        policy: TokenPolicy,
        mut rng: StdRng,
    ) {
        let tenants = Vec::from_iter(iter_tenants().copied());
        self.fetch_layouts(&tenants).await;
        while self.context.sleep_unless_stopped(READ_INTERVAL).await {
            let tenant = &choose_element(&tenants, &mut rng);
            let request = ReadRequest {
                tokens: Vec::from_iter(self.select_token(policy)),
                max_staleness_ms: choose_element(&MAX_STALENESS_CHOICES_MS, &mut rng),
                ..ReadRequest::default()
            };
            let options = RequestOptions {
                timeout: RANDOM_READ_TIMEOUT,
                node_id,
            };
            self.send_read(
                tenant,
                self.choose_lookup(tenant, &mut rng),
                request,
                options,
            )
            .await;
        }
    }

    /// Lets the client learn each layout from its home shard, which a given node may not have.
    pub async fn fetch_layouts(&self, tenants: &[Tenant]) {
        for tenant in tenants {
            self.read_until_answered(tenant, Lookup::Count(Filter::All))
                .await;
        }
    }

    /// Repeats a linearizable read until it succeeds.
    pub async fn read_until_answered(&self, tenant: &Tenant, lookup: Lookup) -> Answer {
        loop {
            match self.read_linearizably(tenant, lookup.clone(), None).await {
                Some(answer) => return answer,
                None => tokio::time::sleep(RETRY_DELAY).await,
            }
        }
    }

    pub async fn read_linearizably(
        &self,
        tenant: &Tenant,
        lookup: Lookup,
        node_id: Option<u64>,
    ) -> Option<Answer> {
        let options = RequestOptions {
            node_id,
            ..RequestOptions::default()
        };
        self.send_read(tenant, lookup, ReadRequest::default(), options)
            .await
    }

    fn select_token(&self, policy: TokenPolicy) -> Option<SessionToken> {
        let mut token = self.context.session_token.lock().clone();
        match policy {
            TokenPolicy::Absent => return None,
            TokenPolicy::Latest => {}
            TokenPolicy::Oldest => token
                .positions
                .values_mut()
                .for_each(|position| *position = 1),
        }
        Some(token)
    }

    fn choose_lookup(&self, tenant: &Tenant, rng: &mut StdRng) -> Lookup {
        let filter = if rng.random_bool(0.3) {
            Filter::Bucket(rng.random_range(0..BUCKET_COUNT))
        } else {
            Filter::All
        };
        match rng.random_range(0..10) {
            0..3 => Lookup::Get(tenant.choose_keys(MAX_GET_KEY_COUNT, rng)),
            3 => Lookup::Scroll {
                start_id: rng.random_range(0..tenant.id_count),
                limit: 16,
                filter,
            },
            4 => Lookup::Count(filter),
            _ => Lookup::Query(Query {
                generation: self.context.migration.lock().choose_query_generation(rng),
                seed: rng.random(),
                k: choose_element(&[1, 10, 10, 10, 10, 40], rng),
                filter,
                is_exact: rng.random_bool(0.05),
            }),
        }
    }

    /// Sends `lookup` with the tokens and the staleness bound of `request`.
    async fn send_read(
        &self,
        tenant: &Tenant,
        lookup: Lookup,
        mut request: ReadRequest,
        options: RequestOptions,
    ) -> Option<Answer> {
        let recorder = &self.context.recorder;
        request.target = self.context.build_target(tenant.get_name());
        request.operation = Some(encode_lookup(tenant, &lookup));
        let token = decode_token(request.tokens.first());
        let max_staleness_ms = request.max_staleness_ms.unwrap_or(DEFAULT_MAX_STALENESS_MS);
        let start = recorder.get_time();
        let result = self.call_read(request, options).await;
        recorder.record_event(&Event::Read(Read {
            interval: recorder.end_interval(start),
            tenant: tenant.index,
            shards: list_required_shards(tenant, &lookup),
            node_id: options.node_id,
            token,
            max_staleness_ms,
            lookup,
            result: result.clone(),
        }));
        result.ok()
    }

    async fn call_read(
        &self,
        request: ReadRequest,
        options: RequestOptions,
    ) -> Result<Answer, String> {
        let response = self
            .client
            .read(request, options)
            .await
            .map_err(|error| error.to_string())?;
        self.context.advance_session(response.token.as_ref());
        decode_answer(&response)
            .ok_or_else(|| format!("the response is malformed: {response:?}"))
            .inspect_err(|message| {
                self.context
                    .recorder
                    .record_failure(Rule::Content, message.clone())
            })
    }
}

fn list_required_shards(tenant: &Tenant, lookup: &Lookup) -> Vec<ShardIndex> {
    let mut shards = tenant.list_shards();
    if let Lookup::Get(keys) = lookup {
        shards.retain(|&shard| keys.iter().any(|key| key.shard == shard));
    }
    shards
}
