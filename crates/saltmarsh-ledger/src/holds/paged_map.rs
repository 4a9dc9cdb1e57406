//! A sorted map whose clones share pages of entries.
//!
//! A persistent tree allocates and frees a node for each entry, which made holds several times as slow
//! (`journal/holds.md`).

use std::sync::Arc;

const MAX_PAGE_ENTRIES: usize = 128;

type Page<K, V> = Arc<Vec<(K, V)>>;

#[derive(Clone)]
pub(super) struct PagedMap<K, V> {
    /// Ascending, and none is empty. Each has a key that its own keys reach and earlier pages' keys do not.
    pages: Vec<(K, Page<K, V>)>,
    len: usize,
}

impl<K, V> Default for PagedMap<K, V> {
    fn default() -> Self {
        let pages = Vec::new();
        Self { pages, len: 0 }
    }
}

impl<K: Copy + Ord, V: Clone> PagedMap<K, V> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn iter(&self) -> impl Iterator<Item = &(K, V)> {
        self.pages.iter().flat_map(|(_, page)| page.iter())
    }

    /// Returns the index of the page for `key`, and the result of searching that page.
    fn find_entry(&self, key: K) -> Option<(usize, Result<usize, usize>)> {
        let following_index = self.pages.partition_point(|(bound, _)| *bound <= key);
        let page_index = following_index.saturating_sub(1);
        let (_, page) = self.pages.get(page_index)?;
        Some((page_index, page.binary_search_by_key(&key, |entry| entry.0)))
    }

    pub fn get(&self, key: K) -> Option<&V> {
        let (page_index, result) = self.find_entry(key)?;
        Some(&self.pages[page_index].1[result.ok()?].1)
    }

    /// # Panics
    /// Panics if the map has `key`.
    pub fn insert(&mut self, key: K, value: V) {
        self.len += 1;
        let Some((page_index, result)) = self.find_entry(key) else {
            return self.pages.push((key, Arc::new(vec![(key, value)])));
        };
        let (bound, page) = &mut self.pages[page_index];
        *bound = key.min(*bound);
        let page = Arc::make_mut(page);
        page.insert(result.expect_err("the key is new"), (key, value));
        if page.len() == MAX_PAGE_ENTRIES {
            let upper_half = page.split_off(MAX_PAGE_ENTRIES / 2);
            page.shrink_to_fit();
            let new_page = (upper_half[0].0, Arc::new(upper_half));
            self.pages.insert(page_index + 1, new_page);
        }
    }

    pub fn remove(&mut self, key: K) -> Option<V> {
        let (page_index, result) = self.find_entry(key)?;
        let entry_index = result.ok()?;
        let page = Arc::make_mut(&mut self.pages[page_index].1);
        let (_, value) = page.remove(entry_index);
        self.len -= 1;
        if page.is_empty() {
            self.pages.remove(page_index);
        } else {
            self.merge_small_pages(page_index);
        }
        self.merge_small_pages(page_index.saturating_sub(1));
        Some(value)
    }

    /// Appends the next page to that at `page_index` if both are small. This bounds the number of pages.
    fn merge_small_pages(&mut self, page_index: usize) {
        if let Some([(_, page), (_, next_page)]) = self.pages.get_mut(page_index..page_index + 2)
            && page.len() + next_page.len() <= MAX_PAGE_ENTRIES / 2
        {
            Arc::make_mut(page).extend_from_slice(next_page);
            self.pages.remove(page_index + 1);
        }
    }

    /// Removes the entries whose keys are below `end`, and passes each value to `visit`.
    pub fn remove_below(&mut self, end: K, mut visit: impl FnMut(&V)) {
        for (_, value) in self
            .pages
            .iter()
            .flat_map(|(_, page)| page.iter())
            .take_while(|entry| entry.0 < end)
        {
            visit(value);
            self.len -= 1;
        }
        let is_below = |(_, page): &(K, Page<K, V>)| page[page.len() - 1].0 < end;
        self.pages.drain(..self.pages.partition_point(is_below));
        if let Some((_, page)) = self.pages.first_mut().filter(|(_, page)| page[0].0 < end) {
            Arc::make_mut(page).retain(|entry| entry.0 >= end);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn map_and_its_earlier_clone_match_a_standard_map() {
        let mut rng = ChaCha8Rng::seed_from_u64(0);
        let (mut map, mut expected) = (PagedMap::default(), BTreeMap::new());
        for round in 0..60 {
            let earlier = (map.clone(), expected.clone());
            let insertion_ratio = [0.9, 0.5, 0.0][round % 3];
            for value in 0..6000 {
                let key = rng.random_range(0..3000);
                assert_eq!(map.get(key), expected.get(&key));
                if !expected.contains_key(&key) && rng.random_bool(insertion_ratio) {
                    map.insert(key, value);
                    expected.insert(key, value);
                } else if !rng.random_bool(insertion_ratio) {
                    assert_eq!(map.remove(key), expected.remove(&key));
                }
            }
            let (end, mut removed) = (rng.random_range(0..3300), Vec::new());
            map.remove_below(end, |&value| removed.push(value));
            let expected_entries = expected.extract_if(..end, |_, _| true);
            assert!(expected_entries.map(|entry| entry.1).eq(removed));
            for (map, expected) in [earlier, (map.clone(), expected.clone())] {
                assert_eq!(map.len(), expected.len());
                assert!(map.iter().copied().eq(expected));
                assert!(map.pages.len() <= 2 + map.len() / (MAX_PAGE_ENTRIES / 4));
            }
        }
    }
}
