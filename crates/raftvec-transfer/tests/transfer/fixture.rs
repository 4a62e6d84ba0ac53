//! Two donors and a receiver on an in-memory network.

use std::cell::Cell;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use raftvec_snapshot::{
    BLOCK_BYTES, CrashMode, FileRef, FileSystem, Manifest, Repository, SimulatedFileSystem,
    Snapshot, SnapshotContents, SnapshotFile,
};
use raftvec_transfer::{BlockingExecutor, Donor, Fetcher, Progress, TransferError};
use raftvec_transport::{Handler, MemoryNetwork, Service, TransportError};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{Rng, RngExt, SeedableRng};

pub const CLUSTER_ID: u128 = 0xc1;
pub const GROUP_ID: u64 = 7;
pub const DIRECTORY: &str = "/snapshots";
pub const RECEIVER_ADDRESS: &str = "receiver";
/// Responses above this size hold a block.
const CONTROL_MESSAGE_BYTES: usize = 4096;

thread_local! {
    /// The signal of the donors of the calling test.
    pub static ARE_QUERIES_LATE: Cell<bool> = const { Cell::new(false) };
}

/// Describes a file with seeded random content.
#[derive(Clone, Copy)]
pub struct FileSpec {
    pub seed: u64,
    pub length: usize,
    pub is_derived: bool,
}

impl FileSpec {
    pub const fn new_required(seed: u64, length: usize) -> Self {
        Self {
            seed,
            length,
            is_derived: false,
        }
    }

    pub const fn new_derived(seed: u64, length: usize) -> Self {
        Self {
            seed,
            length,
            is_derived: true,
        }
    }
}

/// Positions in the file list of [`describe_shard`].
pub const INDEX_FILE: usize = 0;
pub const TAIL_FILE: usize = 1;
pub const ROW_FILE: usize = 2;

/// Describes an index file and a tail file that depend on `variant`, and row files that do not.
pub fn describe_shard(variant: u64) -> Vec<FileSpec> {
    let mut files = vec![
        FileSpec::new_derived(1000 + variant, 8 * BLOCK_BYTES + 5),
        FileSpec::new_required(2000 + variant, 10_000),
    ];
    files.extend((0..6).map(|seed| FileSpec::new_required(seed, 3 * BLOCK_BYTES)));
    files
}

pub fn get_file(manifest: &Manifest, position: usize) -> FileRef {
    manifest.contents.files[position].file
}

pub fn open_repository(file_system: Arc<dyn FileSystem>, directory: &Path) -> Repository {
    Repository::open(file_system, directory, CLUSTER_ID, GROUP_ID).unwrap()
}

pub fn save_snapshot(
    repository: &Repository,
    last_applied_index: u64,
    specs: &[FileSpec],
) -> Manifest {
    let mut handles = Vec::new();
    let mut contents = SnapshotContents::default();
    for spec in specs {
        let mut content = vec![0; spec.length];
        Xoshiro256PlusPlus::seed_from_u64(spec.seed).fill_bytes(&mut content);
        let handle = repository.write_file(&[&content]).unwrap();
        contents.files.push(SnapshotFile {
            file: handle.file_ref(),
            is_derived: spec.is_derived,
        });
        handles.push(handle);
    }
    let manifest = Manifest {
        cluster_id: CLUSTER_ID,
        group_id: repository.group_id(),
        last_applied_index,
        raft_state: Bytes::from_static(b"membership"),
        contents,
    };
    repository.publish(manifest.clone()).unwrap();
    manifest
}

/// Lists the files of `manifest` that do not load. Panics if one loads with the wrong content.
pub fn list_unloadable_files(repository: &Repository, manifest: &Manifest) -> Vec<FileRef> {
    let mut unloadable_files = Vec::new();
    for entry in &manifest.contents.files {
        match repository.load_file(&entry.file) {
            Ok(loaded) => assert_eq!(FileRef::compute(&[&loaded.bytes]), entry.file),
            Err(_) => unloadable_files.push(entry.file),
        }
    }
    unloadable_files
}

/// A repository on its own simulated disk.
pub struct Storage {
    pub disk: Arc<SimulatedFileSystem>,
    pub repository: Repository,
}

impl Storage {
    pub fn open(disk: Arc<SimulatedFileSystem>) -> Self {
        let repository = open_repository(disk.clone(), Path::new(DIRECTORY));
        Self { disk, repository }
    }

    pub fn restart_after_crash(&mut self, mode: CrashMode) {
        *self = Self::open(self.disk.crash(mode));
        self.repository.collect_garbage().unwrap();
    }

    pub fn corrupt_block(&self, file: FileRef, block_index: usize) {
        let path = self.repository.get_file_path(&file);
        self.disk
            .corrupt_byte(&path, (block_index * BLOCK_BYTES) as u64)
            .unwrap();
    }

    #[track_caller]
    pub fn assert_has_all_files(&self, manifest: &Manifest) {
        assert_eq!(list_unloadable_files(&self.repository, manifest), []);
    }
}

/// Faults and counters of a donor's outgoing link.
pub struct Link {
    pub time_per_block: Duration,
    pub failure_probability: f64,
    pub corrupts_blocks: bool,
    pub random: Xoshiro256PlusPlus,
    pub sent_bytes: u64,
    pub queued_count: usize,
    pub max_queued_count: usize,
}

impl Link {
    fn dequeue_response(&mut self, byte_count: usize) -> Result<(), TransportError> {
        self.queued_count -= 1;
        if self.random.random_bool(self.failure_probability) {
            return Err(TransportError::Unreachable("connection reset".to_owned()));
        }
        self.sent_bytes += byte_count as u64;
        Ok(())
    }
}

/// A donor whose responses cross its link one at a time.
pub struct DonorNode {
    pub address: String,
    pub storage: Storage,
    pub donor: Donor,
    pub link: Mutex<Link>,
    transmitter: tokio::sync::Mutex<()>,
}

impl DonorNode {
    fn start(network: &MemoryNetwork, address: &str) -> Arc<Self> {
        let node = Arc::new(Self {
            address: address.to_owned(),
            storage: Storage::open(SimulatedFileSystem::new(0)),
            donor: Donor::new(BlockingExecutor::Inline)
                .with_lateness_signal(|| ARE_QUERIES_LATE.get()),
            link: Mutex::new(Link {
                time_per_block: Duration::from_millis(10),
                failure_probability: 0.0,
                corrupts_blocks: false,
                random: Xoshiro256PlusPlus::seed_from_u64(0),
                sent_bytes: 0,
                queued_count: 0,
                max_queued_count: 0,
            }),
            transmitter: Default::default(),
        });
        node.donor.add_repository(node.storage.repository.clone());
        network.register_handler(address, Service::Transfer, node.clone());
        node
    }

    /// Saves the shard variant that has the number `last_applied_index`.
    pub fn save_shard(&self, last_applied_index: u64) -> Manifest {
        save_snapshot(
            &self.storage.repository,
            last_applied_index,
            &describe_shard(last_applied_index),
        )
    }

    /// Fails all queued and later responses.
    pub fn kill_process(&self) {
        self.link.lock().failure_probability = 1.0;
    }

    pub fn get_sent_bytes(&self) -> u64 {
        self.link.lock().sent_bytes
    }

    async fn transmit_bytes(&self, byte_count: usize) -> Result<(), TransportError> {
        let duration = {
            let mut link = self.link.lock();
            link.queued_count += 1;
            link.max_queued_count = link.max_queued_count.max(link.queued_count);
            link.time_per_block
                .mul_f64(byte_count as f64 / BLOCK_BYTES as f64)
        };
        let _transmitter = self.transmitter.lock().await;
        self.link.lock().dequeue_response(byte_count)?;
        tokio::time::sleep(duration).await;
        Ok(())
    }
}

#[async_trait]
impl Handler for DonorNode {
    async fn handle(&self, request: Bytes) -> Result<Bytes, TransportError> {
        let mut response = Vec::from(self.donor.handle(request).await?);
        self.transmit_bytes(response.len()).await?;
        if self.link.lock().corrupts_blocks && response.len() > CONTROL_MESSAGE_BYTES {
            response[CONTROL_MESSAGE_BYTES] ^= 1;
        }
        Ok(response.into())
    }
}

pub struct Fixture {
    pub network: MemoryNetwork,
    pub donors: [Arc<DonorNode>; 2],
    pub receiver: Storage,
    pub progress: Progress,
}

impl Fixture {
    /// Creates nodes without snapshots.
    pub fn new() -> Self {
        let network = MemoryNetwork::default();
        Self {
            donors: ["donor-0", "donor-1"].map(|address| DonorNode::start(&network, address)),
            network,
            receiver: Storage::open(SimulatedFileSystem::new(0)),
            progress: Progress::default(),
        }
    }

    /// Creates donors with snapshots of one shard. Donor 0 has the newer one.
    pub fn with_shard() -> (Self, [Manifest; 2]) {
        let fixture = Self::new();
        let manifests = [
            fixture.donors[0].save_shard(20),
            fixture.donors[1].save_shard(10),
        ];
        (fixture, manifests)
    }

    pub fn create_fetcher(&self) -> (Fetcher, [String; 2]) {
        let transport = self.network.create_transport(RECEIVER_ADDRESS);
        let addresses = self.donors.each_ref().map(|donor| donor.address.clone());
        (Fetcher::new(transport, BlockingExecutor::Inline), addresses)
    }

    pub async fn fetch_snapshot(&self, minimum_index: u64) -> Result<Snapshot, TransferError> {
        let (fetcher, donors) = self.create_fetcher();
        fetcher
            .fetch_snapshot(
                &self.receiver.repository,
                &donors,
                minimum_index,
                &self.progress,
            )
            .await
    }

    /// Completes an interrupted download, and asserts that no block was stored twice.
    pub async fn assert_fetch_resumes(&self, expected: &Manifest) {
        self.fetch_snapshot(0).await.unwrap();
        self.receiver.assert_has_all_files(expected);
        assert_eq!(
            self.progress.get_report().transferred_bytes,
            expected.get_total_bytes()
        );
    }

    pub async fn fetch_files(&self, files: &[FileRef]) -> Result<(), TransferError> {
        let (fetcher, donors) = self.create_fetcher();
        fetcher
            .fetch_files(&self.receiver.repository, &donors, files, &self.progress)
            .await
    }

    /// Fetches a snapshot, and calls `inject_fault` when `percent` of it is stored.
    pub async fn fetch_with_fault(
        &self,
        minimum_index: u64,
        percent: u64,
        inject_fault: impl FnOnce(),
    ) -> Result<Snapshot, TransferError> {
        let fault = async {
            self.wait_for_progress(percent).await;
            inject_fault();
        };
        tokio::join!(self.fetch_snapshot(minimum_index), fault).0
    }

    /// Starts a fetch and cancels it when `percent` of the snapshot is stored.
    pub async fn fetch_until(&self, percent: u64) {
        tokio::select! {
            biased;
            result = self.fetch_snapshot(0) => panic!("fetch ended before percent={percent}: {result:?}"),
            () = self.wait_for_progress(percent) => {}
        }
    }

    async fn wait_for_progress(&self, percent: u64) {
        for _ in 0..1_000_000 {
            let report = self.progress.get_report();
            if report.completed_bytes * 100 > report.total_bytes * percent {
                return;
            }
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        panic!("progress did not reach percent={percent}");
    }

    pub fn get_sent_bytes(&self) -> u64 {
        self.donors.iter().map(|donor| donor.get_sent_bytes()).sum()
    }
}
