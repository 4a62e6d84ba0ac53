//! Times a snapshot download over loopback against plain synced writes of the same bytes.
//!
//! Usage: `measure_download DONOR_DIRECTORY RECEIVER_PARENT_DIRECTORY`. The donor's snapshot is
//! created on the first run and kept. Both donors and the receiver run in this process.

use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Result, bail};
use futures::{StreamExt, TryStreamExt, stream};
use raftvec_snapshot::{Manifest, OsFileSystem, Repository, SnapshotContents, SnapshotFile};
use raftvec_transfer::{BlockingExecutor, Donor, Fetcher, Progress};
use raftvec_transport::{PeerServer, TcpConfig, TcpTransport};
use rand::Rng;
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// About the snapshot of 3,000,000 x 128-d.
const FILE_COUNT: usize = 600;
const FILE_BYTES: usize = 4 << 20;
const WRITER_COUNT: usize = 16;
const EXECUTOR: BlockingExecutor = BlockingExecutor::ThreadPool;

fn open_repository(directory: &Path) -> Result<Repository> {
    Ok(Repository::open(Arc::new(OsFileSystem), directory, 1, 1)?)
}

fn create_content() -> Vec<u8> {
    let mut content = vec![0; FILE_BYTES];
    rand::rng().fill_bytes(&mut content);
    content
}

fn save_snapshot(repository: &Repository) -> Result<()> {
    let handles = (0..FILE_COUNT)
        .map(|_| repository.write_file(&[&create_content()]))
        .collect::<Result<Vec<_>, _>>()?;
    let files = handles.iter().map(|handle| SnapshotFile {
        file: handle.file_ref(),
        is_derived: false,
    });
    repository.publish(Manifest {
        cluster_id: repository.cluster_id(),
        group_id: repository.group_id(),
        last_applied_index: 1,
        raft_state: bytes::Bytes::new(),
        contents: SnapshotContents {
            files: files.collect(),
            ..SnapshotContents::default()
        },
    })?;
    Ok(())
}

/// Returns the donor's address.
async fn start_donor(repository: &Repository, config: &TcpConfig) -> Result<String> {
    let donor = Arc::new(Donor::new(EXECUTOR));
    donor.add_repository(repository.clone());
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let address = listener.local_addr()?.to_string();
    let incoming = stream::try_unfold(listener, async |listener| {
        Ok(Some((listener.accept().await?.0, listener)))
    });
    let server = PeerServer::new(config.clone(), |_| donor.clone(), CancellationToken::new());
    tokio::spawn(server.intercept_connections(incoming).count());
    Ok(address)
}

async fn write_synced_files(directory: &Path) -> Result<()> {
    let content = Arc::new(create_content());
    let write_file = |index: usize| {
        let (path, content) = (directory.join(index.to_string()), content.clone());
        EXECUTOR.run(move || {
            let mut file = File::create(path)?;
            for chunk in content.chunks(raftvec_snapshot::BLOCK_BYTES) {
                file.write_all(chunk)?;
            }
            file.sync_data()
        })
    };
    let writes = stream::iter(0..FILE_COUNT).map(write_file);
    Ok(writes.buffer_unordered(WRITER_COUNT).try_collect().await?)
}

#[tokio::main]
async fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args_os().skip(1).map(PathBuf::from));
    let [donor_directory, receiver_parent] = &arguments[..] else {
        bail!("usage: measure_download DONOR_DIRECTORY RECEIVER_PARENT_DIRECTORY");
    };
    let source = open_repository(donor_directory)?;
    if source.get_newest_snapshot().is_none() {
        save_snapshot(&source)?;
    }
    let config = TcpConfig {
        tls: None,
        local_ip: None,
        bulk_runtime: Handle::current(),
    };
    let donors = [
        start_donor(&source, &config).await?,
        start_donor(&source, &config).await?,
    ];
    let fetcher = Fetcher::new(Arc::new(TcpTransport::new(config)), EXECUTOR).with_preloading(true);

    let directory = tempfile::tempdir_in(receiver_parent)?;
    let target = open_repository(directory.path())?;
    let (start, progress) = (Instant::now(), Progress::default());
    let snapshot = fetcher
        .fetch_snapshot(&target, &donors, 0, &progress)
        .await?;
    let download_duration = start.elapsed();

    let files = Vec::from_iter(
        snapshot
            .manifest()
            .contents
            .files
            .iter()
            .map(|entry| entry.file),
    );
    let start = Instant::now();
    let loaded_files = target.load_files(&files);
    let load_duration = start.elapsed();
    loaded_files
        .into_iter()
        .try_for_each(|file| file.map(drop))?;

    let directory = tempfile::tempdir_in(receiver_parent)?;
    let start = Instant::now();
    write_synced_files(directory.path()).await?;
    println!(
        "bytes={} download={download_duration:.2?} load={load_duration:.2?} synced_writes={:.2?}",
        FILE_COUNT * FILE_BYTES,
        start.elapsed()
    );
    Ok(())
}
