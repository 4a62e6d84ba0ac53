//! Times a snapshot download with TLS over loopback against plain synced writes of the same bytes,
//! and measures the CPU time of each side.
//!
//! Usage: `measure_download DONOR_DIRECTORY RECEIVER_PARENT_DIRECTORY`. The donor's snapshot is
//! created on the first run and kept. Both donors and the receiver run in this process.

use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use futures::{StreamExt, TryStreamExt, stream};
use raftvec_snapshot::{Manifest, OsFileSystem, Repository, SnapshotContents, SnapshotFile};
use raftvec_transfer::{BlockingExecutor, Donor, Fetcher, Progress};
use raftvec_transport::{PeerServer, PeerTls, TcpConfig, TcpTransport};
use rand::Rng;
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, IsCa, KeyPair};
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Runtime};
use tokio_util::sync::CancellationToken;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const FILE_COUNT: usize = 48;
/// The size of a row segment.
const FILE_BYTES: usize = 16 << 20;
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

fn create_identity() -> Result<PeerTls> {
    let mut parameters = CertificateParams::default();
    parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    let authority = CertifiedIssuer::self_signed(parameters, KeyPair::generate()?)?;
    let key = KeyPair::generate()?;
    let certificate = CertificateParams::new(["127.0.0.1".to_owned()])?;
    let certificate = certificate.signed_by(&key, &authority)?;
    let (authority, certificate) = (authority.pem(), certificate.pem());
    Ok(PeerTls::from_pem(
        &authority,
        &certificate,
        &key.serialize_pem(),
    )?)
}

fn start_runtime(thread_name: &str) -> Result<Runtime> {
    let mut builder = Builder::new_multi_thread();
    builder.thread_keep_alive(Duration::from_hours(1));
    Ok(builder.thread_name(thread_name).enable_all().build()?)
}

/// Returns the CPU time of the threads named `thread_name`, in milliseconds for each MiB of the snapshot.
fn measure_cpu_ms_per_mib(thread_name: &str) -> Result<f64> {
    let mut nanoseconds = 0.0;
    for entry in std::fs::read_dir("/proc/self/task")? {
        let path = entry?.path();
        if std::fs::read_to_string(path.join("comm"))?.trim() == thread_name {
            let statistics = std::fs::read_to_string(path.join("schedstat"))?;
            nanoseconds += statistics
                .split(' ')
                .take(1)
                .collect::<String>()
                .parse::<f64>()?;
        }
    }
    Ok(nanoseconds / 1e6 / ((FILE_COUNT * FILE_BYTES) >> 20) as f64)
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

fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args_os().skip(1).map(PathBuf::from));
    let [donor_directory, receiver_parent] = &arguments[..] else {
        bail!("usage: measure_download DONOR_DIRECTORY RECEIVER_PARENT_DIRECTORY");
    };
    let source = open_repository(donor_directory)?;
    if source.get_newest_snapshot().is_none() {
        save_snapshot(&source)?;
    }
    let (donor, receiver) = (start_runtime("donor")?, start_runtime("receiver")?);
    let tls = create_identity()?;
    let [donor_config, receiver_config] = [&donor, &receiver].map(|runtime| TcpConfig {
        tls: Some(tls.clone()),
        local_ip: None,
        bulk_runtime: runtime.handle().clone(),
    });
    let donors = [
        donor.block_on(start_donor(&source, &donor_config))?,
        donor.block_on(start_donor(&source, &donor_config))?,
    ];
    receiver.block_on(measure_download(receiver_config, &donors, receiver_parent))
}

async fn measure_download(
    config: TcpConfig,
    donors: &[String],
    receiver_parent: &Path,
) -> Result<()> {
    let fetcher = Fetcher::new(Arc::new(TcpTransport::new(config)), EXECUTOR).with_preloading(true);

    let directory = tempfile::tempdir_in(receiver_parent)?;
    let target = open_repository(directory.path())?;
    let (start, progress) = (Instant::now(), Progress::default());
    let snapshot = fetcher
        .fetch_snapshot(&target, donors, 0, &progress)
        .await?;
    let download_duration = start.elapsed();
    for side in ["donor", "receiver"] {
        print!(
            "{side}_cpu_ms_per_mib={:.2} ",
            measure_cpu_ms_per_mib(side)?
        );
    }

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
