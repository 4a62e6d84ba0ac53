//! A prefix of an S3 bucket, whose objects have the names and bytes of a backup directory's files.

mod claims;
mod client;
mod data_files;
mod listing;
mod owner;
mod restore_claims;
mod transport;
mod url;

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::aws::AmazonS3;
use object_store::path::Path;
use object_store::{ListResult, ObjectMeta, ObjectStore, ObjectStoreExt, PutMode};
use raftvec_api::{Error, Result};

pub(crate) use self::claims::Predecessor;
use self::client::{build_client, convert_error, is_unimplemented};
pub use self::data_files::TRANSFER_MEMORY_BYTES;
pub(crate) use self::data_files::count_parts;
pub(crate) use self::restore_claims::RestoreClaim;
use self::transport::Transport;
pub use self::url::BucketUrl;
use crate::clock::ClockSample;

/// Requests without data that one operation sends at a time.
const CONCURRENT_REQUEST_COUNT: usize = 32;
/// The keys of one `DeleteObjects` request.
pub(crate) const REMOVAL_BATCH_SIZE: usize = 1_000;

/// Clones share their connections. Names are relative to the prefix.
#[derive(Clone)]
pub struct Bucket {
    url: BucketUrl,
    client: Arc<AmazonS3>,
    transport: Transport,
}

impl Bucket {
    /// Takes the endpoint and the credentials from the environment, and sends no request.
    pub fn open(url: BucketUrl) -> Result<Self> {
        let transport = Transport::default();
        let client = build_client(&url.bucket, transport.clone())?;
        Ok(Self {
            url,
            client,
            transport,
        })
    }

    /// Returns the bucket's clock, if a response has shown it.
    pub(crate) fn get_clock_sample(&self) -> Option<ClockSample> {
        self.transport.get_clock_sample()
    }

    /// Returns the URL that was opened.
    pub fn get_url(&self) -> &BucketUrl {
        &self.url
    }

    /// Returns `None` if the object does not exist.
    pub(crate) async fn read_object(&self, name: &str) -> Result<Option<Bytes>> {
        let path = self.get_path(name);
        allow_absence(async { self.client.get(&path).await?.bytes().await }.await)
    }

    /// Returns whether the object starts with `expected`, without reading the rest.
    pub(crate) async fn has_header(&self, name: &str, expected: &[u8]) -> Result<bool> {
        let length = expected.len() as u64;
        // S3 refuses any range of an empty object.
        let object = self.find_object(name).await?;
        Ok(object.is_some_and(|object| object.size >= length)
            && self.read_range(name, 0..length).await? == expected)
    }

    async fn read_range(&self, name: &str, range: std::ops::Range<u64>) -> Result<Bytes> {
        let result = self.client.get_range(&self.get_path(name), range).await;
        result.map_err(convert_error)
    }

    async fn find_object(&self, name: &str) -> Result<Option<ObjectMeta>> {
        allow_absence(self.client.head(&self.get_path(name)).await)
    }

    /// Never replaces an object.
    async fn create_object(&self, name: &str, bytes: Bytes) -> Result<()> {
        let (path, payload) = (self.get_path(name), bytes.clone().into());
        match (self.client.put_opts(&path, payload, PutMode::Create.into())).await {
            // An attempt whose response was lost may have created it.
            Err(object_store::Error::AlreadyExists { .. }) => {
                if self.read_object(name).await? == Some(bytes) {
                    return Ok(());
                }
                let url = &self.url;
                Err(Error::already_exists(format!("{url}/{name} exists")))
            }
            Err(error) if is_unimplemented(&error) => Err(Error::failed_precondition(format!(
                "the store must support conditional puts (If-None-Match: *): {}",
                convert_error(error).message
            ))),
            result => result.map(drop).map_err(convert_error),
        }
    }

    pub(crate) async fn remove_objects(&self, names: impl Iterator<Item = String>) -> Result<()> {
        let paths = Vec::from_iter(names.map(|name| Ok(self.get_path(&name))));
        let results = self.client.delete_stream(stream::iter(paths).boxed());
        let results = results.map(|result| allow_absence(result).map(drop));
        results.try_collect().await.map_err(|error: Error| {
            let (url, reason) = (&self.url, error.message);
            Error::failed_precondition(format!(
                "cannot remove objects from {url}, which needs DeleteObjects and the permission s3:DeleteObject: {reason}"
            ))
        })
    }

    /// Lists the objects directly below the prefix, sorted by name.
    pub(crate) async fn list_names(&self) -> Result<Vec<String>> {
        let objects = self.list_directory("").await?.objects;
        let mut names = Vec::from_iter(objects.iter().map(|object| get_name(object).to_owned()));
        names.sort_unstable();
        Ok(names)
    }

    /// Reads all pages.
    async fn list_directory(&self, name: &str) -> Result<ListResult> {
        let path = self.get_path(name);
        let result = self.client.list_with_delimiter(Some(&path)).await;
        result.map_err(convert_error)
    }

    /// `Path` omits empty parts, and escapes `..`.
    fn get_path(&self, name: &str) -> Path {
        let text = format!("{}/{name}", self.url.prefix);
        Path::parse(text.trim_matches('/')).unwrap_or_else(|_| Path::from(text))
    }
}

fn get_name(object: &ObjectMeta) -> &str {
    object.location.filename().unwrap_or_default()
}

fn allow_absence<T>(result: object_store::Result<T>) -> Result<Option<T>> {
    match result {
        Err(object_store::Error::NotFound { .. }) => Ok(None),
        result => result.map(Some).map_err(convert_error),
    }
}
