//! The damaged stores that rebuilds leave in a home.

use std::fs;
use std::path::{Path, PathBuf};

use crate::Home;
use crate::downloads::erase;
use crate::home::{NEXT_STORE_FILE, STORE_FILE, private, with_suffixes};

pub(crate) const SET_ASIDE_PREFIX: &str = "damaged-";

impl Home {
    /// The files of the stores that rebuilds have set aside in the home at `path`. They hold what was deleted since.
    pub fn set_aside(path: impl AsRef<Path>) -> Vec<PathBuf> {
        let is_store = |name: &str| {
            name.starts_with(SET_ASIDE_PREFIX) && name.contains(STORE_FILE)
                || name.starts_with(NEXT_STORE_FILE)
        };
        let files = fs::read_dir(&path).into_iter().flatten().flatten();
        let stores = files.filter(|file| file.file_name().to_str().is_some_and(is_store));
        let mut stores = Vec::from_iter(stores.map(|file| file.path()));
        // Of a linked store only the link was set aside. The one in use may have been moved to its place since.
        let live = path.as_ref().join(STORE_FILE).canonicalize().ok();
        let targets = stores.iter().filter(|store| store.is_symlink()).flat_map(|link| link.canonicalize());
        let linked =
            targets.filter(|target| Some(target) != live.as_ref()).flat_map(|target| with_suffixes(&target));
        stores.extend(Vec::from_iter(linked.filter(|file| file.exists())));
        stores.sort();
        stores
    }

    /// Overwrites and removes each of those stores from which its rebuild lost nothing, and returns the files of the rest.
    ///
    /// Call it after a deletion.
    pub fn erase_spare_stores(path: impl AsRef<Path>) -> Vec<PathBuf> {
        for store in Self::set_aside(&path).into_iter().filter(|store| mark_of(store).exists()) {
            // The main file goes last, so that the next call finds what a crash has left.
            if with_suffixes(&store).iter().rev().filter(|file| file.exists()).all(|file| erase(file).is_ok())
            {
                fs::remove_file(mark_of(&store)).ok();
            }
        }
        Self::set_aside(path)
    }
}

/// Notes that the store in use has all that this one has. What a link leads to is the worker's to remove.
pub(crate) fn mark_as_spare(store: &Path) {
    if store.extension() == Some("db".as_ref()) && !store.is_symlink() {
        // Without the mark it only stays.
        private().open(mark_of(store)).ok();
    }
}

pub(crate) fn mark_of(store: &Path) -> PathBuf {
    let name = store.file_name().unwrap_or_default().to_string_lossy();
    store.with_file_name(format!("spare-{}.lock", name.replace('.', "-")))
}
