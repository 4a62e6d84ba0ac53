//! The TCP transport against a server on a loopback port.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::TryStreamExt;
use futures::future::join_all;
use raftvec_transport::{
    Handler, MAX_MESSAGE_BYTES, PeerServer, PeerTls, Service, TcpConfig, TcpTransport, Transport,
    TransportError,
};
use rand::rngs::StdRng;
use rand::{Rng, RngExt, SeedableRng};
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, IsCa, KeyPair};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Handle};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

const TIMEOUT: Duration = Duration::from_secs(60);
const PREFACE: &[u8] = b"RVP\x01\x00";

/// Echoes each request, except for a few commands.
struct TestHandler {
    service: Service,
    /// Each `wait` request holds a receiver.
    waiters: watch::Sender<()>,
}

#[async_trait]
impl Handler for TestHandler {
    async fn handle(&self, request: Bytes) -> Result<Bytes, TransportError> {
        match &*request {
            b"service" => Ok(format!("{:?}", self.service).into()),
            b"thread" => Ok(std::thread::current().name().unwrap().to_owned().into()),
            b"reject" => Err(TransportError::Rejected("reason".to_owned())),
            b"oversize" => Ok(vec![0; MAX_MESSAGE_BYTES + 1].into()),
            b"wait" => {
                let _receiver = self.waiters.subscribe();
                std::future::pending().await
            }
            _ => Ok(request),
        }
    }
}

/// Echoes the bytes of the connections that use another protocol.
struct TestServer {
    listener: Arc<TcpListener>,
    address: String,
    waiters: watch::Sender<()>,
    accepted_count: Arc<AtomicUsize>,
    stop: CancellationToken,
    _task: AbortOnDropHandle<std::io::Result<()>>,
}

impl TestServer {
    async fn start(config: TcpConfig) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        Self::serve_listener(listener.into(), config)
    }

    fn serve_listener(listener: Arc<TcpListener>, config: TcpConfig) -> Self {
        let (waiters, stop) = (watch::Sender::new(()), CancellationToken::new());
        let create_handler = |service| -> Arc<dyn Handler> {
            let waiters = waiters.clone();
            Arc::new(TestHandler { service, waiters })
        };
        let incoming = futures::stream::try_unfold(listener.clone(), async |listener| {
            Ok(Some((listener.accept().await?.0, listener)))
        });
        let accepted_count = Arc::<AtomicUsize>::default();
        let counter = accepted_count.clone();
        let incoming = incoming.inspect_ok(move |_| _ = counter.fetch_add(1, Ordering::Relaxed));
        let serving = PeerServer::new(config, create_handler, stop.clone())
            .intercept_connections(incoming)
            .try_for_each_concurrent(None, async |mut stream| {
                let (mut reader, mut writer) = stream.split();
                tokio::io::copy(&mut reader, &mut writer).await.map(drop)
            });
        Self {
            address: listener.local_addr().unwrap().to_string(),
            listener,
            waiters,
            accepted_count,
            stop,
            _task: AbortOnDropHandle::new(tokio::spawn(serving)),
        }
    }

    async fn send_request(
        &self,
        transport: &TcpTransport,
        request: impl Into<Bytes>,
    ) -> Result<Bytes, TransportError> {
        transport
            .call(&self.address, Service::Raft, request.into(), TIMEOUT)
            .await
    }

    async fn wait_for_waiter_count(&self, expected: usize) {
        let poll_count = async {
            while self.waiters.receiver_count() != expected {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
        };
        tokio::time::timeout(TIMEOUT, poll_count).await.unwrap();
    }

    async fn send_raw_bytes(&self, bytes: &[u8]) -> TcpStream {
        let mut stream = TcpStream::connect(&self.address).await.unwrap();
        stream.write_all(bytes).await.unwrap();
        stream
    }
}

fn create_config(tls: Option<PeerTls>) -> TcpConfig {
    TcpConfig {
        tls,
        local_ip: None,
        bulk_runtime: Handle::current(),
    }
}

async fn start_plaintext_pair() -> (TestServer, TcpTransport) {
    let server = TestServer::start(create_config(None)).await;
    (server, TcpTransport::new(create_config(None)))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn concurrent_calls_of_any_size_get_their_own_responses() {
    let (server, transport) = &start_plaintext_pair().await;
    let mut random = StdRng::seed_from_u64(1);
    let calls = (0..660).map(|index| {
        let mut request = vec![0; random.random_range(0..1 << (index % 22))];
        random.fill_bytes(&mut request);
        async move {
            let response = server.send_request(transport, request.clone()).await;
            assert!(response.unwrap() == request, "index={index}");
        }
    });
    join_all(calls).await;
    for service in Service::ALL {
        let response = transport.call(&server.address, service, "service".into(), TIMEOUT);
        assert_eq!(response.await.unwrap(), format!("{service:?}"));
    }
}

#[tokio::test]
async fn failed_call_leaves_the_others_running_and_cancellation_ends_the_handler() {
    let (server, transport) = start_plaintext_pair().await;
    let send_failing_calls = async {
        server.wait_for_waiter_count(1).await;
        for (request, expected) in [
            (b"reject".to_vec(), "reason"),
            (b"oversize".to_vec(), "length=67108865"),
            (vec![0; MAX_MESSAGE_BYTES + 2], "length=67108866"),
        ] {
            let error = server.send_request(&transport, request).await.unwrap_err();
            assert!(
                matches!(&error, TransportError::Rejected(text) if text.contains(expected)),
                "{error:?}"
            );
        }
        let timeout = Duration::from_millis(10);
        let call = transport.call(&server.address, Service::Raft, "wait".into(), timeout);
        assert_eq!(call.await, Err(TransportError::Timeout));
    };
    tokio::select! {
        result = server.send_request(&transport, "wait") => panic!("the call ended: {result:?}"),
        () = send_failing_calls => {}
    }
    server.wait_for_waiter_count(0).await;
}

#[tokio::test]
async fn closed_connection_fails_its_calls_and_the_next_call_reconnects() {
    let (server, transport) = start_plaintext_pair().await;
    let (result, ()) = tokio::join!(server.send_request(&transport, "wait"), async {
        server.wait_for_waiter_count(1).await;
        server.stop.cancel();
    });
    assert!(matches!(result, Err(TransportError::Unreachable(_))));
    server.wait_for_waiter_count(0).await;

    let listener = server.listener.clone();
    drop(server);
    let server = TestServer::serve_listener(listener, create_config(None));
    assert_eq!(server.send_request(&transport, "a").await.unwrap(), "a");
}

#[tokio::test]
async fn only_bulk_calls_run_on_the_bulk_runtime() {
    let runtime = Builder::new_multi_thread()
        .worker_threads(1)
        .thread_name("bulk")
        .enable_all()
        .build()
        .unwrap();
    let config = TcpConfig {
        bulk_runtime: runtime.handle().clone(),
        ..create_config(None)
    };
    let server = TestServer::start(config.clone()).await;
    let transport = TcpTransport::new(config);
    let call = transport.call_bulk(&server.address, Service::Raft, "thread".into(), TIMEOUT);
    assert_eq!(call.await.unwrap(), "bulk");
    let call = server.send_request(&transport, "thread");
    assert_ne!(call.await.unwrap(), "bulk");
    runtime.shutdown_background();
}

#[tokio::test]
async fn connection_of_another_protocol_is_passed_on_unread() {
    let (server, _) = start_plaintext_pair().await;
    let _silent_client = server.send_raw_bytes(b"").await;
    let mut stream = server.send_raw_bytes(b"PRI * HTTP/2.0").await;
    stream.shutdown().await.unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).await.unwrap();
    assert_eq!(response, "PRI * HTTP/2.0");
}

#[tokio::test]
async fn malformed_input_closes_only_its_connection() {
    let (server, transport) = start_plaintext_pair().await;
    let build_frame =
        |kind, length: u32| [PREFACE, &[0; 8], &[kind], &length.to_le_bytes()].concat();
    for bytes in [
        b"RVP\x02\x00".to_vec(),
        b"RVP\x01\x03".to_vec(),
        build_frame(0, 0),
        build_frame(6, 0),
        build_frame(3, u32::MAX),
    ] {
        let mut stream = server.send_raw_bytes(&bytes).await;
        let closure = tokio::time::timeout(TIMEOUT, stream.read_u8()).await;
        assert!(closure.unwrap().is_err(), "{bytes:?}");
        assert_eq!(server.send_request(&transport, "a").await.unwrap(), "a");
    }
}

type Authority = CertifiedIssuer<'static, KeyPair>;

fn create_authority() -> Authority {
    let mut parameters = CertificateParams::default();
    parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    CertifiedIssuer::self_signed(parameters, KeyPair::generate().unwrap()).unwrap()
}

fn create_identity(trusted: &Authority, signer: &Authority, host: &str) -> Option<PeerTls> {
    let key = KeyPair::generate().unwrap();
    let parameters = CertificateParams::new([host.to_owned()]).unwrap();
    let certificate = parameters.signed_by(&key, signer).unwrap();
    Some(PeerTls::from_pem(&trusted.pem(), &certificate.pem(), &key.serialize_pem()).unwrap())
}

#[tokio::test]
async fn both_ends_require_a_certificate_of_the_cluster() {
    let (authority, other_authority) = (create_authority(), create_authority());
    let valid = &create_identity(&authority, &authority, "127.0.0.1");
    let foreign = &create_identity(&authority, &other_authority, "127.0.0.1");
    let misnamed = &create_identity(&authority, &authority, "127.0.0.2");
    let cases = [
        (valid, valid, true),
        (valid, foreign, false),
        (valid, &None, false),
        (foreign, valid, false),
        (misnamed, valid, false),
    ];
    for (index, (server_tls, client_tls, is_accepted)) in cases.into_iter().enumerate() {
        let server = TestServer::start(create_config(server_tls.clone())).await;
        let transport = TcpTransport::new(create_config(client_tls.clone()));
        let result = server.send_request(&transport, "a").await;
        assert_eq!(result.is_ok(), is_accepted, "index={index}: {result:?}");
    }
}

#[tokio::test]
async fn idle_connection_is_closed_unless_it_has_carried_raft_messages() {
    for (service, expected_count) in [(Service::Cluster, 2), (Service::Raft, 1)] {
        let (server, transport) = start_plaintext_pair().await;
        let other_server = TestServer::start(create_config(None)).await;
        let call_server = || transport.call(&server.address, service, Bytes::new(), TIMEOUT);
        call_server().await.unwrap();
        for _ in 0..2 {
            tokio::time::pause();
            tokio::time::advance(TIMEOUT).await;
            tokio::time::resume();
            other_server.send_request(&transport, "").await.unwrap();
        }
        call_server().await.unwrap();
        assert_eq!(
            server.accepted_count.load(Ordering::Relaxed),
            expected_count
        );
    }
}
