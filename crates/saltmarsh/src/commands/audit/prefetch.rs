//! Downloads the next objects while the replay executes the current one.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use bytes::Bytes;
use parking_lot::Mutex;
use saltmarsh_storage::{MAX_OBJECT_BYTES, ObjectStore, Result};

const MAX_CONCURRENT_READS: usize = 6;
/// Exceeds the objects of the windows that an audit has open.
const MAX_LISTED_OBJECTS: usize = 8192;

#[derive(Default)]
struct State {
    /// The sizes of recently listed objects by name.
    object_sizes: BTreeMap<String, u64>,
    reads: BTreeMap<(String, u64), JoinHandle<Result<Bytes>>>,
}

/// A read of a whole object starts those of the next listed objects with the same extension.
pub struct PrefetchingStore {
    objects: Arc<dyn ObjectStore>,
    state: Mutex<State>,
}

impl PrefetchingStore {
    pub fn new(objects: impl ObjectStore + 'static) -> Self {
        Self {
            objects: Arc::new(objects),
            state: Mutex::default(),
        }
    }
}

impl ObjectStore for PrefetchingStore {
    fn read_object(&self, name: &str, offsets: Range<u64>) -> Result<Bytes> {
        let State {
            object_sizes,
            reads,
        } = &mut *self.state.lock();
        let get_series = |name| (Path::new(name).parent(), Path::new(name).extension());
        let keys: Vec<_> = object_sizes
            .range(name.to_owned()..)
            .filter(|&(other, &size_bytes)| {
                size_bytes > 0 && get_series(other.as_str()) == get_series(name)
            })
            .map(|(other, &size_bytes)| (other.clone(), size_bytes.min(MAX_OBJECT_BYTES)))
            .take(MAX_CONCURRENT_READS)
            .collect();
        reads.retain(|key, _| keys.contains(key));
        for key in keys {
            let (objects, (name, size_bytes)) = (self.objects.clone(), key.clone());
            let read = move || objects.read_object(&name, 0..size_bytes);
            reads.entry(key).or_insert_with(|| thread::spawn(read));
        }
        match reads.remove(&(name.to_owned(), offsets.end)) {
            Some(read) if offsets.start == 0 => read.join().expect("a read does not panic"),
            _ => self.objects.read_object(name, offsets),
        }
    }

    fn write_object(&self, name: &str, contents: Bytes) -> Result<()> {
        self.objects.write_object(name, contents)
    }

    fn list_directory(&self, directory: &str) -> Result<BTreeMap<String, u64>> {
        let listing = self.objects.list_directory(directory)?;
        let object_sizes = &mut self.state.lock().object_sizes;
        if object_sizes.len() > MAX_LISTED_OBJECTS {
            object_sizes.clear();
        }
        for (name, &size_bytes) in &listing {
            object_sizes.insert(format!("{directory}/{name}"), size_bytes);
        }
        Ok(listing)
    }
}
