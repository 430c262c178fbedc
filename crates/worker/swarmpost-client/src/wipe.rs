//! Destroying a home.

use std::fs;
use std::path::{Path, PathBuf};

use walkdir::WalkDir;

use crate::downloads::erase;
use crate::home::{INVITE_FILE, KEY_FILES, STORE_FILE, has_store, with_suffixes};
use crate::{Downloads, Error, Home, Result};

/// What else this program leaves in a home, besides its short locks. None holds mail.
const LEFT_BEHIND: [&str; 4] = ["owner.notice", "owner.socket", "page.html", "printing.lock"];
/// A longer file is another program's.
const LOCK_BYTES_MAX: u64 = 64;

impl Home {
    /// Overwrites and removes the key, the store and the downloads of the home at `path`, with no need of its passphrase.
    ///
    /// Returns what stays there: files that are not this program's, and any that could not be removed.
    pub fn wipe(path: impl AsRef<Path>) -> Result<Vec<PathBuf>> {
        let folder = path.as_ref();
        if !Self::exists(folder) && !has_store(folder) {
            return Err(Error::NoHome(folder.into()));
        }
        // The key goes first, and the store last, so that a wipe which is cut short has done most and can be repeated.
        let mut files = Vec::from_iter(KEY_FILES.iter().chain([&INVITE_FILE]).map(|name| folder.join(name)));
        let mut staying = Vec::new();
        let downloads = WalkDir::new(Downloads::of(folder).path()).follow_root_links(false);
        for entry in downloads.contents_first(true).into_iter().flatten() {
            // What a link leads to is the worker's own.
            staying.extend(entry.path().canonicalize().ok().filter(|_| entry.path_is_symlink()));
            files.push(entry.into_path());
        }
        files.extend(Self::set_aside(folder));
        let store = folder.join(STORE_FILE);
        let stores = store.canonicalize().into_iter().chain([store.clone()]);
        files.extend(stores.flat_map(|store| with_suffixes(&store).into_iter().rev()));
        files.extend(LEFT_BEHIND.map(|name| folder.join(name)));
        let listing = || fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
        files.extend(listing().filter(|file| {
            file.extension() == Some("lock".as_ref())
                && file.metadata().is_ok_and(|it| it.len() <= LOCK_BYTES_MAX)
        }));
        for file in &files {
            match file.symlink_metadata() {
                Ok(facts) if facts.is_file() => erase(file).ok(),
                Ok(facts) if facts.is_dir() => fs::remove_dir(file).ok(),
                _ => fs::remove_file(file).ok(),
            };
        }
        swarmpost_system::sync(folder).ok();
        fs::remove_dir(folder).ok();
        staying.extend(files);
        staying.extend(listing());
        staying.retain(|file| file.symlink_metadata().is_ok());
        staying.sort();
        staying.dedup();
        Ok(staying)
    }
}
