//! The node's identity and its copy of the catalog, on disk.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use prost::Message;
use raftvec_api::{
    CLUSTER_VERSION_3, CLUSTER_VERSION_4, Error, MAX_CLUSTER_VERSION, Result, decode_stored_message,
};
use raftvec_replication::NodeId;
use raftvec_snapshot::{FileSystem, read_record, write_record};
use raftvec_transfer::BlockingExecutor;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::catalog::CatalogState;

/// A cluster of one node has no peer from which to recover a damaged file, hence two copies.
/// They are written in this order, so the first readable one is the newest.
const FILE_NAMES: [&str; 2] = ["node", "node.backup"];

#[derive(Clone)]
pub(crate) struct StoredNode {
    pub name: String,
    pub node_id: NodeId,
    pub state: Arc<CatalogState>,
}

/// The file's content from cluster version 4. Before, it is these fields in postcard encoding.
#[derive(Message)]
struct NodeMessage {
    #[prost(string, tag = "1")]
    name: String,
    #[prost(uint64, tag = "2")]
    node_id: NodeId,
    #[prost(bytes = "bytes", tag = "3")]
    state: Bytes,
}

impl StoredNode {
    fn read(
        file_system: &dyn FileSystem,
        path: &Path,
        version: u32,
    ) -> raftvec_snapshot::Result<Option<Self>> {
        if version < CLUSTER_VERSION_4 {
            let fields = read_record(file_system, path, version)?;
            return Ok(fields.map(|(name, node_id, state)| Self {
                name,
                node_id,
                state,
            }));
        }
        let decode = |bytes: Bytes| {
            let message: NodeMessage = decode_stored_message(&bytes)?;
            Ok(Self {
                name: message.name,
                node_id: message.node_id,
                state: Arc::new(CatalogState::decode_tagged(&message.state)?),
            })
        };
        let stored = read_record(file_system, path, version)?.map(decode);
        stored
            .transpose()
            .map_err(|reason| raftvec_snapshot::Error::UnsupportedContent {
                path: path.to_owned(),
                reason,
            })
    }

    /// The file's format version is the cluster version, so an older release refuses the disk.
    fn write(&self, file_system: &dyn FileSystem, path: &Path) -> raftvec_snapshot::Result<()> {
        let version = self.state.extension.cluster_version;
        if version < CLUSTER_VERSION_4 {
            return write_record(
                file_system,
                path,
                version,
                &(&self.name, self.node_id, &self.state),
            );
        }
        let message = NodeMessage {
            name: self.name.clone(),
            node_id: self.node_id,
            state: self.state.encode_tagged(),
        };
        write_record(
            file_system,
            path,
            version,
            &Bytes::from(message.encode_to_vec()),
        )
    }
}

#[derive(Clone)]
pub(crate) struct NodeFile {
    file_system: Arc<dyn FileSystem>,
    pub executor: BlockingExecutor,
    directory: PathBuf,
}

fn convert_file_error(error: impl ToString) -> Error {
    Error::unavailable(error.to_string())
}

impl NodeFile {
    pub fn open(
        file_system: Arc<dyn FileSystem>,
        executor: BlockingExecutor,
        data_directory: &Path,
    ) -> Result<Self> {
        let directory = data_directory.join("cluster");
        file_system
            .create_directories(&directory)
            .map_err(|error| {
                Error::failed_precondition(format!(
                    "cannot create {}: {error}",
                    directory.display()
                ))
            })?;
        Ok(Self {
            file_system,
            executor,
            directory,
        })
    }

    /// Returns `None` if no intact copy exists, and fails if the copy is not of the node `name`.
    pub fn load(&self, name: &str) -> Result<Option<StoredNode>> {
        for file_name in FILE_NAMES {
            let path = self.directory.join(file_name);
            match self.read_copy(&path) {
                Ok(Some(stored)) if stored.name == name => return Ok(Some(stored)),
                Ok(Some(stored)) => {
                    return Err(Error::failed_precondition(format!(
                        "name is {name:?}, but {} belongs to node {:?}",
                        path.display(),
                        stored.name
                    )));
                }
                Ok(None) => {}
                Err(error @ raftvec_snapshot::Error::Damaged { .. }) => {
                    tracing::warn!(%error, "ignoring a damaged node file");
                }
                Err(error) => return Err(Error::failed_precondition(error.to_string())),
            }
        }
        Ok(None)
    }

    fn read_copy(&self, path: &Path) -> raftvec_snapshot::Result<Option<StoredNode>> {
        match StoredNode::read(&*self.file_system, path, MAX_CLUSTER_VERSION) {
            Err(raftvec_snapshot::Error::UnsupportedVersion { version, .. })
                if version < MAX_CLUSTER_VERSION =>
            {
                StoredNode::read(&*self.file_system, path, version)
            }
            result => result,
        }
    }

    /// Reads the record `name` in the node file's directory.
    pub async fn read_sibling<T: DeserializeOwned + Send + 'static>(
        &self,
        name: String,
    ) -> Result<Option<T>> {
        let (file_system, path) = (self.file_system.clone(), self.directory.join(name));
        let read = move || read_record(&*file_system, &path, CLUSTER_VERSION_3);
        self.executor.run(read).await.map_err(convert_file_error)
    }

    /// Replaces the record `name` in the node file's directory.
    pub async fn write_sibling(
        &self,
        name: String,
        value: impl Serialize + Send + 'static,
    ) -> Result<()> {
        let (file_system, path) = (self.file_system.clone(), self.directory.join(name));
        let write = move || write_record(&*file_system, &path, CLUSTER_VERSION_3, &value);
        self.executor.run(write).await.map_err(convert_file_error)
    }

    /// Removes the files in the node file's directory whose names satisfy `predicate`.
    pub async fn remove_siblings(
        &self,
        predicate: impl Fn(&String) -> bool + Send + 'static,
    ) -> Result<()> {
        let (file_system, directory) = (self.file_system.clone(), self.directory.clone());
        let remove = move || {
            let names = file_system.list_directory(&directory)?.into_iter();
            names
                .filter(predicate)
                .try_for_each(|name| file_system.remove_file(&directory.join(name)))
        };
        self.executor.run(remove).await.map_err(convert_file_error)
    }

    pub async fn save(&self, stored: StoredNode) -> raftvec_snapshot::Result<()> {
        let Self {
            file_system,
            executor,
            directory,
        } = self.clone();
        let write_copy = move |name| stored.write(&*file_system, &directory.join(name));
        executor
            .run(move || FILE_NAMES.into_iter().try_for_each(write_copy))
            .await
    }
}
