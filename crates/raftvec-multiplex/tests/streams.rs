//! A client and a server that are connected in memory.

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use prost::Message;
use raftvec_api::{Call, CallBatch};
use raftvec_multiplex::{
    CallError, MAX_CALL_BATCH_BYTES, MAX_CALL_BYTES, Multiplexer, serve_calls,
};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;
use tonic::Status;

const SECOND: Duration = Duration::from_secs(1);
const LARGE_RESPONSE_BYTES: usize = 8 << 20;

#[derive(Default)]
struct Server {
    stop: CancellationToken,
    disconnection: CancellationToken,
    is_refusing_streams: bool,
    stream_count: usize,
    batches: Vec<CallBatch>,
    finished_requests: Vec<Bytes>,
}

fn build_large_response() -> Bytes {
    (0..LARGE_RESPONSE_BYTES)
        .map(|index| (index % 251) as u8)
        .collect()
}

/// Echoes a request, except `slow` after a second, and `large` with a large response.
async fn answer_call(server: Arc<Mutex<Server>>, request: Bytes) -> Bytes {
    if request == "slow" {
        sleep(SECOND).await;
    }
    server.lock().finished_requests.push(request.clone());
    if request == "large" {
        build_large_response()
    } else {
        request
    }
}

fn connect() -> (Multiplexer, Arc<Mutex<Server>>) {
    let shared_server = Arc::new(Mutex::new(Server::default()));
    let server = shared_server.clone();
    let client = Multiplexer::new(move |batches| {
        let mut state = server.lock();
        state.stream_count += 1;
        let (recorder, handler) = (server.clone(), server.clone());
        let batches = batches.inspect(move |batch| recorder.lock().batches.push(batch.clone()));
        let replies = serve_calls(batches.map(Ok), state.stop.clone(), move |request| {
            answer_call(handler.clone(), request)
        });
        let replies = replies.take_until(state.disconnection.clone().cancelled_owned());
        let is_refused = state.is_refusing_streams;
        async move {
            tokio::task::yield_now().await;
            if is_refused {
                Err(Status::unauthenticated("no key"))
            } else {
                Ok(replies.boxed())
            }
        }
    });
    (client, shared_server)
}

#[tokio::test(start_paused = true)]
async fn concurrent_calls_share_a_batch_and_a_lone_call_waits_for_no_timer() {
    let ((client, server), start) = (connect(), Instant::now());
    assert_eq!(client.call("lone".into()).await.unwrap(), "lone");
    let requests = Vec::from_iter((0..100).map(|number| Bytes::from(number.to_string())));
    let calls = requests.iter().map(|request| client.call(request.clone()));
    assert_eq!(try_join_all(calls).await.unwrap(), requests);
    assert_eq!(
        Vec::from_iter(server.lock().batches.iter().map(|batch| batch.calls.len())),
        [1, 100]
    );
    assert_eq!(start.elapsed(), Duration::ZERO);
}

#[tokio::test(flavor = "multi_thread")]
async fn every_caller_gets_its_own_response_while_others_cancel() {
    let client = Arc::new(connect().0);
    let callers = (0..32).map(|caller_index| {
        let client = client.clone();
        tokio::spawn(async move {
            for call_index in 0..500 {
                client.call("cancelled".into()).now_or_never();
                let request = Bytes::from(format!("{caller_index} {call_index}"));
                assert_eq!(client.call(request.clone()).await.unwrap(), request);
            }
        })
    });
    try_join_all(callers).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn slow_and_large_responses_do_not_delay_a_later_one() {
    let (client, _) = connect();
    let calls = stream::iter(["slow", "large", "small"]).map(|request| client.call(request.into()));
    let responses: Vec<_> = calls.buffer_unordered(3).try_collect().await.unwrap();
    assert!(responses == ["small".into(), build_large_response(), "slow".into()]);
}

#[tokio::test(start_paused = true)]
async fn batches_stay_within_their_size_limit() {
    let (client, server) = connect();
    let cancelled_calls = join_all((0..40_000).map(|_| client.call("slow".into())));
    timeout(SECOND / 2, cancelled_calls).await.unwrap_err();
    let calls = (0..20).map(|index| client.call(vec![0; MAX_CALL_BYTES - index * 20].into()));
    try_join_all(calls).await.unwrap();
    let result = client.call(vec![0; MAX_CALL_BYTES + 1].into()).await;
    assert!(matches!(result, Err(CallError::NotStarted(_))));
    assert!(
        server
            .lock()
            .batches
            .iter()
            .all(|batch| batch.encoded_len() <= MAX_CALL_BATCH_BYTES)
    );
}

#[tokio::test(start_paused = true)]
async fn dropped_call_is_not_sent_or_is_cancelled_on_the_server() {
    let (client, server) = connect();
    assert!(client.call("unsent".into()).now_or_never().is_none());
    timeout(SECOND / 2, client.call("slow".into()))
        .await
        .unwrap_err();
    sleep(2 * SECOND).await;
    client.call("last".into()).await.unwrap();
    assert_eq!(server.lock().finished_requests, ["last"]);
}

#[tokio::test(start_paused = true)]
async fn nothing_is_sent_on_a_refused_stream() {
    let (client, server) = connect();
    server.lock().is_refusing_streams = true;
    assert!(matches!(
        client.call("first".into()).await,
        Err(CallError::NotStarted(_))
    ));
    server.lock().is_refusing_streams = false;
    client.call("second".into()).await.unwrap();
    assert_eq!(server.lock().finished_requests, ["second"]);
}

#[tokio::test(start_paused = true)]
async fn disconnection_interrupts_a_sent_call() {
    let (client, server) = connect();
    let (result, ()) = tokio::join!(client.call("slow".into()), async {
        sleep(SECOND / 2).await;
        std::mem::take(&mut server.lock().disconnection).cancel();
    });
    assert!(matches!(result, Err(CallError::Interrupted(_))));
    assert_eq!(client.call("next".into()).await.unwrap(), "next");
}

#[tokio::test(start_paused = true)]
async fn stopping_server_finishes_started_calls_and_refuses_the_others() {
    let (client, server) = connect();
    let (started, refused) = tokio::join!(client.call("slow".into()), async {
        sleep(SECOND / 2).await;
        server.lock().stop.cancel();
        client.call("late".into()).await
    });
    assert_eq!(started.unwrap(), "slow");
    assert!(matches!(refused, Err(CallError::NotStarted(_))));
    assert_eq!(server.lock().finished_requests, ["slow"]);
}

#[tokio::test(start_paused = true)]
async fn only_an_idle_stream_is_closed() {
    let (client, server) = connect();
    for (idle_duration, expected_stream_count) in [(Duration::ZERO, 1), (60 * SECOND, 2)] {
        sleep(idle_duration).await;
        for _ in 0..60 {
            client.call("slow".into()).await.unwrap();
        }
        assert_eq!(server.lock().stream_count, expected_stream_count);
    }
}

#[tokio::test]
async fn repeated_call_id_ends_the_stream() {
    let batch = CallBatch {
        calls: vec![
            Call {
                id: 1,
                request: Bytes::new()
            };
            2
        ],
        cancelled_call_ids: vec![9],
    };
    let mut replies = serve_calls(stream::iter([Ok(batch)]), CancellationToken::new(), |_| {
        pending()
    });
    let status = replies.try_next().await.unwrap_err();
    assert_eq!(status.message(), "call id is 1; it must be greater than 1");
}
