//! The clients that send the queries. Each has a thread of its own, because a query that stays on
//! one thread costs the load generator much less.

use std::io;
use std::sync::Arc;

use anyhow::Result;
use futures::future::join_all;
use raftvec_harness::{Database, LoadRates, LoadShape, OpenLoop, Workload};
use raftvec_priority::{ThreadPriority, lower_thread_priority};
use tokio::runtime::{Builder, Handle, Runtime};

pub struct ClientRuntimes {
    ordinary: Vec<Runtime>,
    /// For the queries of a hot tenant. They get the CPU time that the others leave, so that the onset
    /// of a flood does not delay the other tenants inside the load generator.
    flood: Vec<Runtime>,
}

pub fn create_runtimes(client_count: usize) -> io::Result<ClientRuntimes> {
    let build_runtimes = |builder: &mut Builder| -> io::Result<_> {
        (0..client_count).map(|_| builder.build()).collect()
    };
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(1).enable_all();
    let ordinary = build_runtimes(builder.thread_name("client"))?;
    builder.on_thread_start(|| lower_thread_priority(ThreadPriority::Lowest));
    Ok(ClientRuntimes {
        ordinary,
        flood: build_runtimes(builder.thread_name("flood"))?,
    })
}

type QueryClient = (Handle, Option<Arc<dyn Database>>);

pub struct QueryClients {
    workload: Arc<Workload>,
    ordinary: Vec<QueryClient>,
    flood: Vec<QueryClient>,
}

impl QueryClients {
    pub fn connect(workload: &Arc<Workload>, runtimes: &ClientRuntimes) -> Result<Self> {
        let connect_client = |runtime: &Runtime| {
            let session = workload.database.reconnect_session()?;
            Ok((runtime.handle().clone(), session.map(Arc::from)))
        };
        let connect_clients =
            |runtimes: &[Runtime]| runtimes.iter().map(connect_client).collect::<Result<_>>();
        Ok(Self {
            workload: workload.clone(),
            ordinary: connect_clients(&runtimes.ordinary)?,
            flood: connect_clients(&runtimes.flood)?,
        })
    }

    /// Divides the queries among the clients. All go to `hot_tenant`, on clients of its own, if that is
    /// given. The writes use the workload's own client.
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
        let clients = hot_tenant.map_or(&self.ordinary, |_| &self.flood);
        for (index, (runtime, session)) in (0..).zip(clients) {
            let _guard = runtime.enter();
            let rate = (rates.queries_per_s + index) / clients.len() as u32;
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
