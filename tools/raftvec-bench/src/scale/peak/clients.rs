//! The clients that send the queries. Each has a thread of its own, because a query that stays on
//! one thread costs the load generator much less.

use std::io;
use std::sync::Arc;

use anyhow::Result;
use futures::future::join_all;
use raftvec_harness::{Database, LoadRates, LoadShape, OpenLoop, Workload};
use tokio::runtime::{Builder, Handle, Runtime};

pub fn create_runtimes(client_count: usize) -> io::Result<Vec<Runtime>> {
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(1).thread_name("client").enable_all();
    (0..client_count).map(|_| builder.build()).collect()
}

pub struct QueryClients {
    workload: Arc<Workload>,
    clients: Vec<(Handle, Option<Arc<dyn Database>>)>,
}

impl QueryClients {
    pub fn connect(workload: &Arc<Workload>, runtimes: &[Runtime]) -> Result<Self> {
        let connect_client = |runtime: &Runtime| {
            let session = workload.database.reconnect_session()?;
            Ok((runtime.handle().clone(), session.map(Arc::from)))
        };
        Ok(Self {
            workload: workload.clone(),
            clients: runtimes.iter().map(connect_client).collect::<Result<_>>()?,
        })
    }

    /// Divides the queries among the clients. All go to `hot_tenant` if that is given. The writes
    /// use the workload's own client.
    pub fn start_load(&self, rates: LoadRates, hot_tenant: Option<u32>) -> Load {
        let start_loop = |queries_per_s, operations_per_s, session| {
            let rates = LoadRates {
                queries_per_s,
                operations_per_s,
            };
            let shape = LoadShape {
                is_poisson: true,
                uses_runtime_timer: true,
                hot_tenant: hot_tenant.map(|tenant| (tenant, 1.0)),
                session,
            };
            OpenLoop::start_with_shape(&self.workload, rates, shape)
        };
        let mut loops = vec![start_loop(0, rates.operations_per_s, None)];
        for (index, (runtime, session)) in (0..).zip(&self.clients) {
            let _guard = runtime.enter();
            let rate = (rates.queries_per_s + index) / self.clients.len() as u32;
            loops.push(start_loop(rate, 0, session.clone()));
        }
        Load { loops }
    }
}

pub struct Load {
    pub loops: Vec<OpenLoop>,
}

impl Load {
    /// Ends the schedule, and waits until every request has been recorded.
    pub async fn stop(self) {
        join_all(self.loops.into_iter().map(OpenLoop::stop)).await;
    }
}
