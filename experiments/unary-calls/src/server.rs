//! Both gRPC services, over a search of fixed duration.

use std::time::{Duration, Instant};

use prost::Message;
use prost::bytes::Bytes;
use raftvec_api::data_server::{Data, DataServer};
use raftvec_api::data_stream_server::{DataStream, DataStreamServer};
use raftvec_api::{
    CallBatch, DataRequest, DataResponse, Error, Hit, Item, QueryResult, ReadRequest, ReadResponse,
    WriteRequest, WriteResponse, data_request, data_response, read_response,
};
use raftvec_multiplex::{ReplyStream, serve_calls};
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;
use tonic::transport::Server;
use tonic::{Request, Response, Status, Streaming, async_trait};

use crate::{ADDRESS, get_cpu_time};

const SEARCH_DURATION: Duration = Duration::from_micros(25);

/// Where a query runs.
#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Executor {
    /// On tokio's blocking threads
    Blocking,
    /// On a work-stealing pool with one thread for each core
    Pool,
    /// On the runtime's own threads
    Inline,
}

pub async fn serve_queries(executor: Executor) -> anyhow::Result<()> {
    let router = Server::builder()
        .add_service(DataServer::new(executor))
        .add_service(DataStreamServer::new(executor));
    Ok(router.serve(ADDRESS.parse()?).await?)
}

/// Answers a request without an operation with the CPU time of the process, in nanoseconds.
fn evaluate_read(request: &ReadRequest) -> read_response::Result {
    if request.operation.is_none() {
        return read_response::Result::Count(get_cpu_time().as_nanos() as u64);
    }
    let start = Instant::now();
    while start.elapsed() < SEARCH_DURATION {}
    let hits = (0..10).map(|id| Hit {
        item: Some(Item {
            id: Some(id.into()),
            ..Item::default()
        }),
        score: 1.0,
    });
    read_response::Result::Query(QueryResult {
        has_id_order: false,
        hits: hits.collect(),
        ..QueryResult::default()
    })
}

impl Executor {
    async fn run_read(self, request: ReadRequest) -> ReadResponse {
        let (sender, receiver) = oneshot::channel();
        let work = move || drop(sender.send(evaluate_read(&request)));
        match self {
            Self::Blocking => drop(tokio::task::spawn_blocking(work)),
            Self::Pool => rayon::spawn(work),
            Self::Inline => drop(tokio::spawn(async { work() })),
        }
        ReadResponse {
            token: None,
            result: receiver.await.ok(),
        }
    }

    async fn answer_call(self, request: Bytes) -> Bytes {
        let kind = match DataRequest::decode(request).map(|request| request.kind) {
            Ok(Some(data_request::Kind::Read(request))) => {
                data_response::Kind::Read(self.run_read(*request).await)
            }
            _ => data_response::Kind::Error(Error::invalid_argument("request is not a read")),
        };
        DataResponse { kind: Some(kind) }.encode_to_vec().into()
    }
}

#[async_trait]
impl Data for Executor {
    async fn write(&self, _: Request<WriteRequest>) -> Result<Response<WriteResponse>, Status> {
        Err(Status::unimplemented("the experiment has no writes"))
    }

    async fn read(&self, request: Request<ReadRequest>) -> Result<Response<ReadResponse>, Status> {
        Ok(Response::new(self.run_read(request.into_inner()).await))
    }
}

#[async_trait]
impl DataStream for Executor {
    type ExchangeStream = ReplyStream;

    async fn exchange(
        &self,
        request: Request<Streaming<CallBatch>>,
    ) -> Result<Response<ReplyStream>, Status> {
        let executor = *self;
        let handle_call = move |request| executor.answer_call(request);
        Ok(Response::new(serve_calls(
            request.into_inner(),
            CancellationToken::new(),
            raftvec_multiplex::BatchAdvisor::for_current_runtime(),
            move |calls| {
                for call in calls {
                    call.answer(&handle_call);
                }
            },
        )))
    }
}
