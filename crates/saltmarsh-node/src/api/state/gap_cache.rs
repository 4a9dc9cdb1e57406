//! How far earlier requests have searched for the next receipt of a feed or an account.

use std::num::NonZeroUsize;

use lru::LruCache;
use parking_lot::Mutex;
use saltmarsh_types::{Cursor, Height, RangeSubject};

const MAX_CACHED_GAPS: NonZeroUsize = NonZeroUsize::new(4096).unwrap();

pub struct GapCache(Mutex<LruCache<(RangeSubject, Cursor), Height>>);

impl GapCache {
    pub fn new() -> Self {
        Self(Mutex::new(LruCache::new(MAX_CACHED_GAPS)))
    }

    /// Returns a height below which `subject` has no receipt from `cursor` on.
    pub fn find_gap_end(&self, subject: RangeSubject, cursor: Cursor) -> Option<Height> {
        self.0.lock().get(&(subject, cursor)).copied()
    }

    pub fn insert_gap(&self, subject: RangeSubject, cursor: Cursor, end_height: Height) {
        self.0.lock().put((subject, cursor), end_height);
    }
}
