//! Blocking access to a directory or an S3-compatible bucket.

mod bucket;

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures_util::TryStreamExt;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{GetOptions, ObjectStoreExt};
use parking_lot::Mutex;
use saltmarsh_storage::{INCARNATION_PREFIX, ObjectStore, StorageError, create_private_directory};
use saltmarsh_types::NetworkId;
use tokio::runtime::Runtime;
use tokio::sync::watch;

use self::bucket::{Bucket, BucketSettings};
use crate::config::{ArchiveConfig, ArchiveLocation};
use crate::error::{IoContext, NodeError, Result};

/// A request may take this long in addition to its size divided by [`MIN_BYTES_PER_MS`].
const BASE_TIMEOUT: Duration = Duration::from_secs(5);
const MIN_BYTES_PER_MS: u64 = 256;
/// A listing of the root takes one request per 1,000 windows.
const ROOT_LISTING_TIMEOUT: Duration = Duration::from_secs(600);
/// File operations and name lookups continue after their request's timeout, and each holds a descriptor.
const MAX_BLOCKING_THREADS: usize = 64;

enum Backend {
    Directory(Arc<LocalFileSystem>),
    Bucket(Bucket),
}

/// The objects of one network. Its methods panic on a thread of an asynchronous runtime.
pub struct ArchiveStore {
    backend: Backend,
    /// The absolute directory, or the endpoint and the URL.
    location: String,
    prefix: Path,
    /// The directory of `prefix`, if the backend is a file system.
    directory: Option<PathBuf>,
    /// `None` only during `drop`.
    runtime: Option<Runtime>,
    is_closed: watch::Sender<bool>,
    pub(crate) request_count: AtomicU64,
    pub(crate) failure_count: AtomicU64,
}

/// Resolves `directory` up to its last `..`, which the store's paths cannot contain. The rest need not exist.
fn resolve_directory(directory: &std::path::Path) -> std::io::Result<PathBuf> {
    let mut resolved = PathBuf::new();
    for component in std::path::absolute(directory)?.components() {
        resolved.push(component);
        if component == std::path::Component::ParentDir {
            resolved = resolved.canonicalize()?;
        }
    }
    Ok(resolved)
}

impl ArchiveStore {
    /// Sends no request, so it succeeds while the store is unavailable.
    pub fn open(config: &ArchiveConfig, network_id: &NetworkId) -> Result<Self> {
        let build_error = |reason| NodeError::Config(format!("archive.location: {reason}"));
        let (backend, prefix, directory) = match config.parse_location()? {
            ArchiveLocation::Directory(root) => {
                let directory = root.join(network_id.to_string());
                let directory = resolve_directory(&directory).add_file_context("resolve", root)?;
                let backend = LocalFileSystem::new().with_fsync(true);
                (
                    Backend::Directory(Arc::new(backend)),
                    Path::from_absolute_path(&directory),
                    Some(directory),
                )
            }
            ArchiveLocation::Bucket {
                name,
                prefix,
                endpoint,
                credentials_file,
            } => {
                let bucket = Bucket::open(BucketSettings {
                    name: name.to_owned(),
                    endpoint: endpoint.to_owned(),
                    region: config.region.clone(),
                    credentials_file: credentials_file.to_owned(),
                })?;
                (
                    Backend::Bucket(bucket),
                    Path::parse(format!("{prefix}/{network_id}")),
                    None,
                )
            }
        };
        let prefix = prefix.map_err(|error| build_error(error.to_string()))?;
        let location = match &config.endpoint {
            Some(endpoint) => format!("{endpoint} {}", config.location.display()),
            None => prefix.to_string(),
        };
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .max_blocking_threads(MAX_BLOCKING_THREADS)
            .thread_name("archive-io")
            .on_thread_start(crate::runtime::lower_thread_priority)
            .enable_all()
            .build();
        Ok(Self {
            backend,
            location,
            prefix,
            directory,
            runtime: Some(runtime.add_context("start the archive's runtime")?),
            is_closed: watch::Sender::new(false),
            request_count: AtomicU64::new(0),
            failure_count: AtomicU64::new(0),
        })
    }

    /// Makes every current and later request fail.
    pub(crate) fn close(&self) {
        self.is_closed.send_replace(true);
    }

    fn get_backend(&self) -> Arc<dyn object_store::ObjectStore> {
        match &self.backend {
            Backend::Directory(directory) => directory.clone(),
            Backend::Bucket(bucket) => {
                bucket.get_client(self.failure_count.load(Ordering::Relaxed))
            }
        }
    }

    fn get_path(&self, name: &str) -> Path {
        self.prefix
            .parts()
            .chain(Path::from(name).parts())
            .collect()
    }

    /// Fails if the configured directory does not exist. With `should_create`, creates the network's
    /// directory in it. Both can hang on a network file system, so they are part of a request.
    async fn prepare_directory(&self, should_create: bool) -> object_store::Result<()> {
        let Some(directory) = self.directory.clone() else {
            return Ok(());
        };
        let prepare = move || match directory.parent() {
            Some(root) if !root.is_dir() => Err(format!("{} is not a directory", root.display())),
            _ if should_create => {
                create_private_directory(&directory).map_err(|error| error.to_string())
            }
            _ => Ok(()),
        };
        let result = tokio::task::spawn_blocking(prepare).await?;
        result.map_err(|reason| object_store::Error::Generic {
            store: "directory",
            source: reason.into(),
        })
    }

    fn record_failure(&self, name: &str, reason: impl ToString) -> StorageError {
        self.failure_count.fetch_add(1, Ordering::Relaxed);
        StorageError::archive(name, reason)
    }

    fn run_request<T>(
        &self,
        name: &str,
        timeout: Duration,
        request: impl Future<Output = object_store::Result<T>>,
    ) -> Result<T, StorageError> {
        self.request_count.fetch_add(1, Ordering::Relaxed);
        let mut is_closed = self.is_closed.subscribe();
        let runtime = self.runtime.as_ref().expect("only drop takes the runtime");
        let result = runtime.block_on(async {
            tokio::select! {
                biased;
                _ = is_closed.wait_for(|&is_closed| is_closed) => Err("the validator is stopping".to_owned()),
                result = request => result.map_err(|error| error.to_string()),
                () = tokio::time::sleep(timeout) => Err(format!("timeout after {timeout:?}")),
            }
        });
        result.map_err(|reason| self.record_failure(name, reason))
    }
}

fn compute_timeout(size_bytes: usize) -> Duration {
    BASE_TIMEOUT + Duration::from_millis(size_bytes as u64 / MIN_BYTES_PER_MS)
}

impl ObjectStore for ArchiveStore {
    fn read_object(&self, name: &str, offsets: Range<u64>) -> Result<Bytes, StorageError> {
        let length = (offsets.end - offsets.start) as usize;
        let contents = self.run_request(name, compute_timeout(length), async {
            let options = GetOptions::new().with_range(Some(offsets));
            let response = self
                .get_backend()
                .get_opts(&self.get_path(name), options)
                .await?;
            if self.directory.is_some() {
                return response.bytes().await;
            }
            // A server's body can be longer than its headers say.
            let (mut body, mut contents) = (response.into_stream(), Vec::with_capacity(length));
            while contents.len() <= length
                && let Some(part) = body.try_next().await?
            {
                contents.extend_from_slice(&part);
            }
            Ok(contents.into())
        })?;
        if contents.len() != length {
            let reason = format!("received {} bytes; expected {length}", contents.len());
            return Err(self.record_failure(name, reason));
        }
        Ok(contents)
    }

    fn run_requests(&self, requests: &mut [&mut (dyn FnMut() + Send)]) {
        let Some((last, others)) = requests.split_last_mut() else {
            return;
        };
        // This thread runs the requests for which the system refuses another one.
        let others = Vec::from_iter(others.iter_mut().map(Mutex::new));
        std::thread::scope(|scope| {
            for request in &others {
                let run_request = || request.lock()();
                let builder = std::thread::Builder::new();
                if builder.spawn_scoped(scope, run_request).is_err() {
                    run_request();
                }
            }
            last();
        });
    }

    fn write_object(&self, name: &str, contents: Bytes) -> Result<(), StorageError> {
        let (path, timeout) = (self.get_path(name), compute_timeout(contents.len()));
        self.run_request(name, timeout, async {
            self.prepare_directory(true).await?;
            self.get_backend()
                .put(&path, contents.into())
                .await
                .map(drop)
        })
    }

    fn list_directory(&self, directory: &str) -> Result<BTreeMap<String, u64>, StorageError> {
        let is_incarnation = directory.starts_with(INCARNATION_PREFIX) && !directory.contains('/');
        let timeout = match directory.is_empty() || is_incarnation {
            true => ROOT_LISTING_TIMEOUT,
            false => BASE_TIMEOUT,
        };
        let path = self.get_path(directory);
        let listing = self.run_request(directory, timeout, async {
            self.prepare_directory(false).await?;
            self.get_backend().list_with_delimiter(Some(&path)).await
        })?;
        let objects = listing.objects.into_iter();
        let directories = listing.common_prefixes.into_iter().map(|path| (path, 0));
        Ok(objects
            .map(|object| (object.location, object.size))
            .chain(directories)
            .filter_map(|(path, size_bytes)| Some((path.filename()?.to_owned(), size_bytes)))
            .collect())
    }

    fn get_location(&self) -> &str {
        &self.location
    }
}

impl Drop for ArchiveStore {
    /// Dropping a runtime would wait for file operations, which can hang on a network file system.
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::io::{BufRead, BufReader};
    use std::sync::Arc;

    use super::*;

    #[test]
    fn hung_directory_delays_neither_a_request_beyond_its_timeout_nor_the_shutdown() {
        let root = tempfile::tempdir().unwrap();
        let config = toml::from_str(&format!("location = {:?}", root.path())).unwrap();
        let store = ArchiveStore::open(&config, &NetworkId(Default::default())).unwrap();
        // Like a file of an unreachable server, a pipe without a writer blocks in `open`.
        let directory = store.directory.clone().unwrap();
        std::fs::create_dir(&directory).unwrap();
        let mode = rustix::fs::Mode::RWXU;
        rustix::fs::mkfifoat(rustix::fs::CWD, directory.join("hung"), mode).unwrap();
        let (sender, receiver) = std::sync::mpsc::channel();
        std::thread::spawn(move || {
            let result = store.read_object("hung", 0..1);
            drop(store);
            sender.send(result)
        });
        let error = receiver
            .recv_timeout(12 * BASE_TIMEOUT)
            .unwrap()
            .unwrap_err();
        assert!(error.to_string().contains("timeout"), "{error}");
    }

    #[test]
    fn hung_operations_have_a_bounded_number_of_threads() {
        let root = tempfile::tempdir().unwrap();
        let config = toml::from_str(&format!("location = {:?}", root.path())).unwrap();
        let store = ArchiveStore::open(&config, &NetworkId(Default::default())).unwrap();
        let (runtime, lock) = (store.runtime.as_ref().unwrap(), Arc::new(Mutex::new(())));
        let guard = lock.lock();
        let operations = Vec::from_iter((0..4 * MAX_BLOCKING_THREADS).map(|_| {
            let lock = lock.clone();
            runtime.spawn_blocking(move || {
                drop(lock.lock());
                std::thread::current().id()
            })
        }));
        drop(guard);
        let thread_ids = runtime.block_on(futures_util::future::try_join_all(operations));
        assert!(HashSet::<_>::from_iter(thread_ids.unwrap()).len() <= MAX_BLOCKING_THREADS);
    }

    /// A bucket with a default retention of Object Lock refuses other uploads.
    #[test]
    fn upload_has_a_checksum() {
        let root = tempfile::tempdir().unwrap();
        let credentials_file = root.path().join("keys.toml");
        let credentials = b"access_key_id = 'key'\nsecret_access_key = 'secret'";
        saltmarsh_api::files::write_secret_file(&credentials_file, credentials).unwrap();
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let config = format!(
            "location = 's3://history'\nendpoint = 'http://{}'\ncredentials_file = {credentials_file:?}",
            listener.local_addr().unwrap()
        );
        let config = toml::from_str(&config).unwrap();
        let store = ArchiveStore::open(&config, &NetworkId(Default::default())).unwrap();
        let headers: Vec<_> = std::thread::scope(|scope| {
            scope.spawn(|| store.write_object("name", Bytes::new()));
            let lines = BufReader::new(listener.accept().unwrap().0).lines();
            let lines = lines.map(|line| line.unwrap());
            let headers = lines.take_while(|line| !line.is_empty()).collect();
            store.close();
            headers
        });
        let expected = "x-amz-checksum-sha256: 47DEQpj8HBSa+/TImW+5JCeuQeRkm5NMpJWZG3hSuFU=";
        assert!(headers.contains(&expected.to_owned()), "{headers:?}");
    }

    #[test]
    fn location_may_contain_parent_directories() {
        let root = tempfile::tempdir().unwrap();
        std::fs::create_dir(root.path().join("node")).unwrap();
        let location = root.path().join("node/../archive");
        let config = toml::from_str(&format!("location = {location:?}")).unwrap();
        let network_id = NetworkId(Default::default());
        let store = ArchiveStore::open(&config, &network_id).unwrap();
        let expected = root
            .path()
            .canonicalize()
            .unwrap()
            .join(format!("archive/{network_id}"));
        assert_eq!(store.directory, Some(expected));
    }
}
