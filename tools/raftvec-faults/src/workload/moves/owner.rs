//! The only client of one moving tenant.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, Result};
use raftvec_api::write_request::Operation;
use raftvec_api::{Describe, Item, Projection, Scroll, SessionToken, WriteId};
use raftvec_client::{Client, Session};
use raftvec_harness::{build_http_client, wait_until};
use raftvec_history::{Event, Rule};
use rand::prelude::*;

use super::model::{ID_COUNT, TenantModel};
use super::{HttpRead, HttpReader, sparse};
use crate::choose_element;
use crate::health::LIVENESS_TIMEOUT;
use crate::workload::context::{Context, RETRY_DELAY};

const WRITE_COUNT: u64 = 100;
const WRITE_INTERVAL: Duration = Duration::from_millis(20);
const WRITE_TIMEOUT: Duration = Duration::from_secs(2);
/// An attempt with this timeout is often abandoned after it has applied on some shards.
const MAX_SHORT_TIMEOUT: Duration = Duration::from_millis(10);
const READ_TIMEOUT: Duration = Duration::from_millis(150);
/// Long enough for a node without a leader to forward the read.
const HTTP_READ_TIMEOUT: Duration = Duration::from_millis(500);
const RETAINED_WRITE_COUNT: usize = 100;
const WRITING_ROUTER_COUNT: usize = 3;

struct Write {
    operation: Operation,
    id: WriteId,
    affected_count: usize,
}

pub struct Owner {
    context: Arc<Context>,
    collection: String,
    tenant: String,
    /// Each learns a layout only from its own requests.
    routers: Vec<Client>,
    /// For each node, a router that reads only there. A lagging replica never corrects it.
    node_routers: Vec<(u64, Client)>,
    http_client: Option<reqwest::Client>,
    /// The first tenant of an HTTP request for several.
    other_tenant: String,
    token: SessionToken,
    model: TenantModel,
    recent_writes: VecDeque<Write>,
    rng: StdRng,
}

impl Owner {
    pub fn new(
        context: &Arc<Context>,
        collection: &str,
        tenant: String,
        token: SessionToken,
        rng: StdRng,
    ) -> Result<Self> {
        let create_router = || context.endpoints.create_client();
        let node_routers = context
            .nodes
            .iter()
            .map(|node| Ok((node.id, create_router()?)));
        let config = &context.endpoints.config;
        let has_http_reads =
            context.options.has_http_reads && config.tls.is_none() && config.api_key.is_none();
        Ok(Self {
            http_client: has_http_reads.then(build_http_client).transpose()?,
            other_tenant: "absent".to_owned(),
            context: context.clone(),
            collection: collection.to_owned(),
            tenant,
            routers: (0..WRITING_ROUTER_COUNT)
                .map(|_| create_router())
                .collect::<Result<_, _>>()?,
            node_routers: node_routers.collect::<Result<_>>()?,
            token,
            model: TenantModel::new(context.options.has_sparse_vectors),
            recent_writes: VecDeque::new(),
            rng,
        })
    }

    /// Returns false if the workload stops, or at the first violation, after which the model is wrong.
    pub async fn run_requests(&mut self) -> bool {
        for write_number in 0..WRITE_COUNT {
            if !self.context.sleep_unless_stopped(WRITE_INTERVAL).await {
                return false;
            }
            if let Err((rule, message)) = self.run_iteration(write_number).await {
                let message = format!(
                    "moving tenant {:?}, write {write_number}: {message}",
                    self.tenant
                );
                self.context.recorder.record_failure(rule, message);
                return false;
            }
        }
        true
    }

    pub async fn check_final_items(&mut self) -> Result<()> {
        let session = self.open_session(&self.routers[0], false);
        let read_items = || async { Ok(session.scroll(build_scroll()).await?.items) };
        let items = wait_until(LIVENESS_TIMEOUT, read_items)
            .await
            .context("the final read failed")?;
        if let Err(message) = self.model.check_items(items) {
            let message = format!("moving tenant {:?}: {message}", self.tenant);
            self.context
                .recorder
                .record_failure(Rule::Convergence, message);
        }
        Ok(())
    }

    async fn run_iteration(&mut self, write_number: u64) -> Result<(), (Rule, String)> {
        let (operation, affected_count) =
            self.model.apply_random_write(write_number, &mut self.rng);
        let id = WriteId {
            client_id: rand::random::<[u8; 16]>().to_vec().into(),
            ..WriteId::default()
        };
        let write = Write {
            operation,
            id,
            affected_count,
        };
        let token = self
            .commit_write(&write)
            .await
            .map_err(|message| (Rule::Durability, message))?;
        if let Operation::Upsert(upsert) = &write.operation {
            self.check_own_write(&upsert.items, token).await?;
        }
        self.recent_writes.push_front(write);
        self.recent_writes.truncate(RETAINED_WRITE_COUNT);
        self.check_http_read().await?;
        self.check_reads().await?;
        if self.rng.random_bool(0.2) {
            let index = self.rng.random_range(0..self.recent_writes.len());
            let write = self
                .recent_writes
                .remove(index)
                .expect("the index is in range");
            self.commit_write(&write)
                .await
                .map_err(|message| (Rule::AtMostOnce, message))?;
            self.check_reads()
                .await
                .map_err(|(_, message)| (Rule::AtMostOnce, message))?;
        }
        Ok(())
    }

    /// Repeats the write through random routers until it is acknowledged.
    async fn commit_write(&mut self, write: &Write) -> Result<SessionToken, String> {
        loop {
            let timeout = match self.rng.random_bool(0.3) {
                true => MAX_SHORT_TIMEOUT.mul_f64(self.rng.random()),
                false => WRITE_TIMEOUT,
            };
            let index = self.rng.random_range(0..self.routers.len());
            let session = self
                .open_session(&self.routers[index], false)
                .with_timeout(WRITE_TIMEOUT);
            let attempt = session.write(write.operation.clone(), Some(write.id.clone()));
            let Ok(Ok(response)) = tokio::time::timeout(timeout, attempt).await else {
                tokio::time::sleep(RETRY_DELAY).await;
                continue;
            };
            let token = response.token.unwrap_or_default();
            self.token.merge(&token);
            if response.affected_count == write.affected_count as u64 {
                return Ok(token);
            }
            return Err(format!(
                "affected_count is {}; expected {} for {:?}",
                response.affected_count, write.affected_count, write.operation
            ));
        }
    }

    /// Reads in a session that has sent only this write, and has an old position on every other
    /// shard. Only the write's dependencies keep a lagging replica of an earlier shard from answering.
    async fn check_own_write(
        &mut self,
        items: &[Item],
        mut token: SessionToken,
    ) -> Result<(), (Rule, String)> {
        for &shard_index in self.token.positions.keys() {
            token.positions.entry(shard_index).or_default();
        }
        let (node_id, router) = self
            .node_routers
            .choose(&mut self.rng)
            .expect("there are nodes");
        let session = self.open_session(router, false).with_read_node(*node_id);
        session.merge_token(&token);
        let ids = Vec::from_iter(items[0].id.clone());
        match session.get(ids, Projection::new(true, false)).await {
            Ok(found)
                if found
                    .first()
                    .is_none_or(|item| item.payload != items[0].payload) =>
            {
                Err((
                    Rule::SessionOrder,
                    format!("node {node_id} answered {found:?}; expected {:?}", items[0]),
                ))
            }
            _ => Ok(()),
        }
    }

    /// Reads through a random HTTP route and node, directly after a write.
    async fn check_http_read(&mut self) -> Result<(), (Rule, String)> {
        let Some(client) = &self.http_client else {
            return Ok(());
        };
        let node = self.context.nodes.choose(&mut self.rng);
        let reader = HttpReader {
            client,
            address: &node.expect("there are nodes").http_address,
            collection: &self.collection,
            tenant: &self.tenant,
            other_tenant: &self.other_tenant,
            timeout: HTTP_READ_TIMEOUT,
        };
        let read = choose_element(&HttpRead::ALL, &mut self.rng);
        let stored_id = self.model.items.keys().choose(&mut self.rng).copied();
        let id = stored_id
            .filter(|_| self.rng.random_bool(0.8))
            .unwrap_or_else(|| self.rng.random_range(0..ID_COUNT));
        let result = reader.check_read(read, id, &self.model.items).await;
        if result.map_err(|message| (Rule::Linearizability, message))? {
            let route = format!("{read:?}");
            self.context
                .recorder
                .record_event(&Event::HttpRead { route });
        }
        Ok(())
    }

    /// A read may fail, but one that succeeds must equal the model.
    async fn check_reads(&mut self) -> Result<(), (Rule, String)> {
        let (node_id, router) = self
            .node_routers
            .choose(&mut self.rng)
            .expect("there are nodes")
            .clone();
        let has_token = self.rng.random_bool(0.7);
        let session = match has_token {
            true => self.open_session(&router, true).with_read_node(node_id),
            false => self.open_session(&self.routers[0], false),
        };
        let rule = if has_token {
            Rule::SessionOrder
        } else {
            Rule::Linearizability
        };
        if let Ok(page) = session.scroll(build_scroll()).await {
            self.model
                .check_items(page.items)
                .map_err(|message| (rule, format!("on node {node_id}, {message}")))?;
        }
        if self.context.options.has_sparse_vectors {
            let query = sparse::draw_query(&mut self.rng);
            if let Ok(result) = session.query(query.clone()).await {
                sparse::check_result(&query, &result, &self.model.items)
                    .map_err(|message| (rule, format!("on node {node_id}, {message}")))?;
                self.context.recorder.record_event(&Event::SparseQuery);
            }
        }
        if self.rng.random_bool(0.2)
            && let Ok(description) = session
                .with_tenant("")
                .describe(Describe { list_tenants: true })
                .await
        {
            if self.http_client.is_some() {
                let names = description.tenants.iter().map(|status| &status.name);
                let other_names = names.filter(|name| **name != self.tenant);
                if let Some(name) = other_names.choose(&mut self.rng) {
                    self.other_tenant.clone_from(name);
                }
            }
            let status = description
                .tenants
                .iter()
                .find(|status| status.name == self.tenant);
            let (item_count, expected_count) = (
                status.map(|status| status.item_count),
                self.model.items.len() as u64,
            );
            if item_count != Some(expected_count) {
                let message = format!(
                    "the list of tenants has {item_count:?} items; expected {expected_count}"
                );
                return Err((Rule::CompleteResult, message));
            }
        }
        Ok(())
    }

    fn open_session(&self, router: &Client, has_token: bool) -> Session {
        let session = router
            .open_session(&self.collection)
            .with_tenant(&self.tenant);
        if has_token {
            session.merge_token(&self.token);
        }
        session
            .with_timeout(READ_TIMEOUT)
            .with_max_staleness(Duration::MAX)
    }
}

fn build_scroll() -> Scroll {
    Scroll {
        limit: 10_000,
        projection: Some(Projection::new(true, true)),
        ..Scroll::default()
    }
}
