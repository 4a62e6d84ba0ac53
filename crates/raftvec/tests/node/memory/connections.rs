//! The memory of many connections, when they are accepted and after they have sent requests.

use std::io;
use std::net::SocketAddr;

use anyhow::{Result, ensure};
use raftvec_client::Session;
use raftvec_harness::{LocalCluster, wait_until};
use rustix::process::{Resource, getrlimit, setrlimit};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::{TIMEOUT, create_data_limit_setter, start_nodes};

/// A port accepts and keeps at least this many connections.
const GUARANTEED_CONNECTION_COUNT: usize = 256;
/// The responses to this many calls are within a connection's guaranteed backlog.
const PING_COUNT: u32 = 10;
const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
const DATA_FRAME: u8 = 0;
const HEADERS_FRAME: u8 = 1;
const SETTINGS_FRAME: u8 = 4;
const CONTINUATION_FRAME: u8 = 9;
const ACK_FLAG: u8 = 1;
const END_STREAM_FLAG: u8 = 1;
const END_HEADERS_FLAG: u8 = 4;

async fn start_limited_node() -> Result<(LocalCluster, Session)> {
    let mut descriptor_limit = getrlimit(Resource::Nofile);
    descriptor_limit.current = descriptor_limit.maximum;
    setrlimit(Resource::Nofile, descriptor_limit)?;
    // The node configures its allocator for a resource limit only if it starts with one.
    let mut data_limit = getrlimit(Resource::Data);
    data_limit.current.get_or_insert(1 << 50);
    setrlimit(Resource::Data, data_limit)?;
    let (cluster, session) = start_nodes(1, &[]).await?;
    create_data_limit_setter(&cluster.nodes[0])?(128)?;
    Ok((cluster, session))
}

async fn check_node_serves(mut cluster: LocalCluster, session: Session) -> Result<()> {
    assert_eq!(session.count(None).await?, 0);
    wait_until(TIMEOUT, || cluster.nodes[0].get_status()).await?;
    assert_eq!(cluster.nodes[0].try_wait()?, None);
    Ok(())
}

/// Returns the connections on which `initialize` succeeded before the node closed one.
async fn connect_until_refused(
    address: SocketAddr,
    initialize: impl AsyncFn(&mut TcpStream) -> io::Result<()>,
) -> Result<Vec<TcpStream>> {
    let mut connections = Vec::new();
    loop {
        let mut connection = TcpStream::connect(address).await?;
        if initialize(&mut connection).await.is_err() {
            ensure!(connections.len() > GUARANTEED_CONNECTION_COUNT);
            return Ok(connections);
        }
        connections.push(connection);
        ensure!(connections.len() < 10_000, "no connection was refused");
    }
}

/// Returns the type of the next HTTP/2 frame.
async fn read_frame(connection: &mut (impl AsyncRead + Unpin)) -> io::Result<u8> {
    let prefix = connection.read_u32().await?;
    let mut remainder = vec![0; 5 + (prefix >> 8) as usize];
    connection.read_exact(&mut remainder).await?;
    Ok(prefix as u8)
}

/// The node sends its HTTP/2 settings to each connection that it accepts.
async fn read_settings(connection: &mut TcpStream) -> io::Result<()> {
    read_frame(connection).await.map(drop)
}

fn encode_frame(frame_type: u8, flags: u8, stream_id: u32, payload: &[u8]) -> Vec<u8> {
    let length = &(payload.len() as u32).to_be_bytes()[1..];
    [
        length,
        &[frame_type, flags],
        &stream_id.to_be_bytes(),
        payload,
    ]
    .concat()
}

fn encode_ping_headers() -> Vec<u8> {
    let mut header_block = Vec::new();
    for (name, value) in [
        (":method", "POST"),
        (":scheme", "http"),
        (":path", "/raftvec.v1.Admin/Ping"),
        ("content-type", "application/grpc"),
    ] {
        header_block.push(0);
        for text in [name, value] {
            header_block.push(text.len() as u8);
            header_block.extend(text.bytes());
        }
    }
    header_block
}

/// Sends [`PING_COUNT`] calls with a response window of 0, and reads the headers of the responses.
async fn send_unread_pings(connection: &mut TcpStream) -> io::Result<()> {
    let header_block = encode_ping_headers();
    let mut bytes = PREFACE.to_vec();
    // SETTINGS_INITIAL_WINDOW_SIZE has the identifier 4.
    bytes.extend(encode_frame(SETTINGS_FRAME, 0, 0, &[0, 4, 0, 0, 0, 0]));
    for id in (0..PING_COUNT).map(|index| 2 * index + 1) {
        bytes.extend(encode_frame(
            HEADERS_FRAME,
            END_HEADERS_FLAG,
            id,
            &header_block,
        ));
        bytes.extend(encode_frame(DATA_FRAME, END_STREAM_FLAG, id, &[0; 5]));
    }
    connection.write_all(&bytes).await?;
    for _ in 0..PING_COUNT {
        while read_frame(connection).await? != HEADERS_FRAME {}
    }
    Ok(())
}

/// Sends `call_count` calls without a message, each of which gets an error.
async fn send_invalid_pings(
    connection: &mut (impl AsyncWrite + Unpin),
    call_count: u32,
) -> io::Result<()> {
    let header_block = encode_ping_headers();
    let flags = END_HEADERS_FLAG | END_STREAM_FLAG;
    connection.write_all(PREFACE).await?;
    let settings = encode_frame(SETTINGS_FRAME, 0, 0, &[]);
    connection.write_all(&settings).await?;
    for index in 0..call_count {
        let frame = encode_frame(HEADERS_FRAME, flags, 2 * index + 1, &header_block);
        connection.write_all(&frame).await?;
    }
    Ok(())
}

/// Sends an HTTP/1 query that is padded to `body_bytes`, and reads the response.
async fn send_query(connection: &mut TcpStream, body_bytes: usize) -> io::Result<()> {
    let body = r#"{"query": [1, 1]}"#;
    let request = format!(
        "POST /collections/a/points/query HTTP/1.1\r\nhost: localhost\r\ncontent-length: {body_bytes}\r\n\r\n{body:body_bytes$}"
    );
    connection.write_all(request.as_bytes()).await?;
    let mut response = Vec::new();
    while !response.ends_with(b"}") {
        if connection.read_buf(&mut response).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(())
}

/// Runs `send_requests` on each connection. Only excess connections may be closed.
async fn send_on_each_connection(
    mut connections: Vec<TcpStream>,
    send_requests: impl AsyncFn(&mut TcpStream) -> io::Result<()>,
) -> Result<()> {
    for (index, connection) in connections.iter_mut().enumerate() {
        let result = send_requests(connection).await;
        // The session and the harness have some of the guaranteed connections.
        let is_guaranteed = index < GUARANTEED_CONNECTION_COUNT / 2;
        ensure!(result.is_ok() || !is_guaranteed, "index={index} {result:?}");
    }
    Ok(())
}

/// Runs `send_input` on new connections, and keeps them open. The node may close any of them.
async fn connect_and_send(
    address: SocketAddr,
    connection_count: usize,
    send_input: impl AsyncFn(&mut TcpStream) -> io::Result<()>,
) -> Result<Vec<TcpStream>> {
    let mut connections = Vec::new();
    for _ in 0..connection_count {
        let mut connection = TcpStream::connect(address).await?;
        _ = send_input(&mut connection).await;
        connections.push(connection);
    }
    Ok(connections)
}

#[tokio::test(flavor = "multi_thread")]
async fn idle_connections_are_refused_before_they_exceed_the_resource_limit() -> Result<()> {
    let (cluster, session) = start_limited_node().await?;
    connect_until_refused(cluster.nodes[0].grpc_address, read_settings).await?;
    check_node_serves(cluster, session).await
}

#[tokio::test(flavor = "multi_thread")]
async fn guaranteed_backlogs_stay_within_the_resource_limit() -> Result<()> {
    let (cluster, session) = start_limited_node().await?;
    let connections = connect_until_refused(cluster.nodes[0].grpc_address, read_settings).await?;
    send_on_each_connection(connections, send_unread_pings).await?;
    check_node_serves(cluster, session).await
}

#[tokio::test(flavor = "multi_thread")]
async fn read_buffers_of_idle_connections_stay_within_the_resource_limit() -> Result<()> {
    let (cluster, session) = start_limited_node().await?;
    let initialize = async |connection: &mut TcpStream| send_query(connection, 100).await;
    let connections = connect_until_refused(cluster.nodes[0].http_address, initialize).await?;
    let send_requests = async |connection: &mut TcpStream| {
        for _ in 0..3 {
            send_query(connection, 30_000).await?;
        }
        Ok(())
    };
    send_on_each_connection(connections, send_requests).await?;
    check_node_serves(cluster, session).await
}

#[tokio::test(flavor = "multi_thread")]
async fn connections_whose_errors_are_unread_are_closed_within_the_resource_limit() -> Result<()> {
    let (cluster, session) = start_limited_node().await?;
    for _ in 0..3 {
        let mut connection = TcpStream::connect(cluster.nodes[0].grpc_address).await?;
        let result = send_invalid_pings(&mut connection, 10_000_000).await;
        ensure!(result.is_err(), "the node did not close the connection");
    }
    check_node_serves(cluster, session).await
}

#[tokio::test(flavor = "multi_thread")]
async fn connection_whose_errors_are_read_stays_open() -> Result<()> {
    const CALL_COUNT: u32 = 10_000;
    let (cluster, session) = start_limited_node().await?;
    let mut connection = TcpStream::connect(cluster.nodes[0].grpc_address).await?;
    let (mut reader, mut writer) = connection.split();
    let read_errors = async {
        for _ in 0..CALL_COUNT {
            while read_frame(&mut reader).await? != HEADERS_FRAME {}
        }
        Ok(())
    };
    tokio::try_join!(send_invalid_pings(&mut writer, CALL_COUNT), read_errors)?;
    check_node_serves(cluster, session).await
}

/// The HTTP/2 library keeps the capacity for a connection's peak of streams.
#[tokio::test(flavor = "multi_thread")]
async fn idle_connections_that_had_a_burst_are_closed_before_the_others() -> Result<()> {
    const CALL_COUNT: u32 = 2_500;
    // Each header is an index of HPACK's static table: `POST`, `http` and `/`.
    const HEADER_BLOCK: [u8; 3] = [0x83, 0x86, 0x84];
    let (cluster, session) = start_limited_node().await?;
    let address = cluster.nodes[0].grpc_address;
    let mut input = [PREFACE, &encode_frame(SETTINGS_FRAME, 0, 0, &[])].concat();
    let flags = END_HEADERS_FLAG | END_STREAM_FLAG;
    for id in (0..CALL_COUNT).map(|index| 2 * index + 1) {
        input.extend(encode_frame(HEADERS_FRAME, flags, id, &HEADER_BLOCK));
    }
    let mut ordinary_connection = TcpStream::connect(address).await?;
    let send_burst = async |connection: &mut TcpStream| {
        connection.write_all(&input).await?;
        let mut reader = BufReader::new(connection);
        for _ in 0..CALL_COUNT {
            while read_frame(&mut reader).await? != HEADERS_FRAME {}
        }
        Ok(())
    };
    let _connections = connect_and_send(address, 80, send_burst).await?;
    send_unread_pings(&mut ordinary_connection).await?;
    check_node_serves(cluster, session).await
}

/// These connections never start a request, so only a measurement shows their memory.
#[tokio::test(flavor = "multi_thread")]
async fn incomplete_headers_stay_within_the_resource_limit() -> Result<()> {
    const FRAME_BYTES: usize = 256 << 10;
    // The settings' acknowledgement enables the node's frame size. The only field is a literal
    // whose name is announced with over 2 MiB.
    let mut grpc_input = [
        PREFACE,
        &encode_frame(SETTINGS_FRAME, 0, 0, &[]),
        &encode_frame(SETTINGS_FRAME, ACK_FLAG, 0, &[]),
        &encode_frame(HEADERS_FRAME, 0, 1, &[0, 0x7f, 0xff, 0xff, 0x7f]),
    ]
    .concat();
    grpc_input.extend(encode_frame(CONTINUATION_FRAME, 0, 1, &vec![b'x'; FRAME_BYTES]).repeat(4));
    let http_input = format!("GET / HTTP/1.1\r\nx: {}", "x".repeat(400_000)).into_bytes();
    for is_grpc in [true, false] {
        let (cluster, session) = start_limited_node().await?;
        let node = &cluster.nodes[0];
        let (address, input) = match is_grpc {
            true => (node.grpc_address, &grpc_input),
            false => (node.http_address, &http_input),
        };
        let send_input = async |connection: &mut TcpStream| connection.write_all(input).await;
        let mut connections =
            connect_and_send(address, GUARANTEED_CONNECTION_COUNT, send_input).await?;
        // Only the eviction of all connections closes the first one this soon.
        _ = timeout(TIMEOUT / 4, connections[0].read_to_end(&mut Vec::new())).await?;
        wait_until(TIMEOUT, || node.get_status()).await?;
        check_node_serves(cluster, session).await?;
    }
    Ok(())
}

/// A known issue: the node cannot tell which connections hold its memory, and closes all.
/// See journal/1860-connection-eviction.md.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the other client's connection was closed")]
async fn incomplete_headers_close_no_connection_of_another_client() {
    let (cluster, _session) = start_limited_node().await.unwrap();
    let address = cluster.nodes[0].http_address;
    let mut ordinary_connection = TcpStream::connect(address).await.unwrap();
    send_query(&mut ordinary_connection, 100).await.unwrap();
    let input = format!("GET / HTTP/1.1\r\nx: {}", "x".repeat(400_000)).into_bytes();
    let send_input = async |connection: &mut TcpStream| connection.write_all(&input).await;
    let connections = connect_and_send(address, GUARANTEED_CONNECTION_COUNT, send_input).await;
    let mut connections = connections.unwrap();
    _ = timeout(TIMEOUT / 4, connections[0].read_to_end(&mut Vec::new())).await;
    let result = send_query(&mut ordinary_connection, 100).await;
    result.expect("the other client's connection was closed");
}
