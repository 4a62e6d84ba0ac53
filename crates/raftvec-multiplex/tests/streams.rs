//! A client and a server that are connected in memory.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use prost::Message;
use raftvec_api::{Call, CallBatch};
use raftvec_multiplex::{
    BatchAdvisor, CallError, MAX_CALL_BATCH_BYTES, MAX_CALL_BYTES, Multiplexer, serve_calls,
};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;
use tonic::Status;

const SECOND: Duration = Duration::from_secs(1);
const MILLISECOND: Duration = Duration::from_millis(1);
const LARGE_RESPONSE_BYTES: usize = 8 << 20;

#[derive(Default)]
struct Server {
    stop: CancellationToken,
    disconnection: CancellationToken,
    is_refusing_streams: bool,
    busy_time: Duration,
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
        let [recorder, handler, meter] = [(); 3].map(|()| server.clone());
        let batch_advisor = BatchAdvisor::new(1, move || meter.lock().busy_time);
        let mut state = server.lock();
        state.stream_count += 1;
        let batches = batches.inspect(move |batch| recorder.lock().batches.push(batch.clone()));
        let replies = serve_calls(
            batches.map(Ok),
            state.stop.clone(),
            batch_advisor,
            move |calls| {
                for call in calls {
                    call.answer(|request| answer_call(handler.clone(), request));
                }
            },
        );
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

#[tokio::test(start_paused = true)]
async fn waiting_calls_are_sent_together_at_the_earliest_send_time() {
    let (client, server) = connect();
    client.call("first".into()).await.unwrap();
    for (later_delay_ms, expected_ms) in [(Some(9), 4), (Some(2), 2), (None, 1)] {
        let start = Instant::now();
        let send_call = |delay_ms: Option<u32>| {
            client.call_at("next".into(), delay_ms.map(|ms| start + ms * MILLISECOND))
        };
        let later_call = sleep(MILLISECOND).then(|()| send_call(later_delay_ms));
        tokio::try_join!(send_call(Some(4)), later_call).unwrap();
        assert_eq!(start.elapsed(), expected_ms * MILLISECOND);
        assert_eq!(server.lock().batches.last().unwrap().calls.len(), 2);
    }
}

#[tokio::test(start_paused = true)]
async fn reply_waits_for_a_slow_call_no_longer_than_its_request_waited() {
    let (client, _) = connect();
    client.call("first".into()).await.unwrap();
    for (delay_ms, expected_ms) in [(3, 6), (100, 105)] {
        let start = Instant::now();
        let send_time = Some(start + delay_ms * MILLISECOND);
        tokio::select! {
            _ = client.call_at("slow".into(), send_time) => panic!("the slow call finished first"),
            result = client.call_at("quick".into(), send_time) => result.unwrap(),
        };
        assert_eq!(start.elapsed(), expected_ms * MILLISECOND);
    }
}

#[tokio::test(start_paused = true)]
async fn server_advises_a_delay_only_while_it_is_busy_with_many_small_messages() {
    let (client, server) = connect();
    for (interval_ms, calls_per_message, utilization, expected_ms) in [
        (1, 1, 0.9, 8),
        (10, 1, 0.9, 0),
        (1, 1, 0.6, 4),
        (1, 1, 0.3, 0),
        (1, 6, 1.0, 8),
        (1, 24, 1.0, 0),
    ] {
        let interval = interval_ms * MILLISECOND;
        for _ in 0..1_000 {
            let calls = (0..calls_per_message).map(|_| client.call("next".into()));
            try_join_all(calls).await.unwrap();
            sleep(interval).await;
            server.lock().busy_time += interval.mul_f64(utilization);
        }
        assert_eq!(client.get_batch_delay(), expected_ms * MILLISECOND);
    }
}

#[tokio::test(start_paused = true)]
async fn advice_follows_a_sudden_load_and_ends_with_the_first_call_after_it() {
    let (client, server) = connect();
    for _ in 0..120 {
        client.call("next".into()).await.unwrap();
        sleep(MILLISECOND).await;
        server.lock().busy_time += MILLISECOND;
    }
    assert_eq!(client.get_batch_delay(), 6 * MILLISECOND);
    sleep(SECOND).await;
    client.call("late".into()).await.unwrap();
    assert_eq!(client.get_batch_delay(), Duration::ZERO);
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
    sleep(2 * SECOND).await;
    assert_eq!(server.lock().finished_requests, ["next"]);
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
        max_reply_delay_us: u32::MAX,
    };
    let mut replies = serve_calls(
        stream::iter([Ok(batch)]),
        CancellationToken::new(),
        BatchAdvisor::for_current_runtime(),
        drop,
    );
    let status = replies.try_next().await.unwrap_err();
    assert_eq!(status.message(), "call id is 1; it must be greater than 1");
}
