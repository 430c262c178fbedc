//! On Windows a file gets its folder's access list. So a home in a folder that is not private gives each of its own another.

use std::fs;
use std::path::{Path, PathBuf};

const DOWNLOADS: &str = "downloads";
const NAMES: [&str; 6] = ["key", "key.copy", "invite", "owner.notice", "page.html", DOWNLOADS];
const LOCKS: [&str; 9] =
    ["turn", "owner", "unfinished", "passphrase", "machine", "preparing", "printing", "folder", "direct"];
const STORE_ENDS: [&str; 4] = ["", "-wal", "-shm", ".next"];

/// An administrator or a service that uses somebody's home must not shut them out of it.
#[cfg(windows)]
pub(crate) fn is_own_home(home: &Path) -> bool {
    let mut keys = crate::home::KEY_FILES.iter().map(|name| home.join(name));
    keys.all(|key| !key.exists() || swarmpost_system::is_own(&key).unwrap_or(false))
}

/// A home must still open if that fails.
#[cfg(windows)]
pub(crate) fn shut_others_out(home: &Path) {
    if is_own_home(home) {
        // If it were made with the first download, it would have the folder's list until the home is next opened.
        fs::create_dir(home.join(DOWNLOADS)).ok();
        for path in own_paths(home) {
            swarmpost_system::make_private(&path).ok();
        }
    }
}

/// The home's files, and its folder if that holds nothing else. No link is followed.
fn own_paths(home: &Path) -> Vec<PathBuf> {
    let list = |folder: &Path| fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    let (mut own, others): (Vec<_>, Vec<_>) =
        list(home).partition(|path| path.file_name().and_then(|name| name.to_str()).is_some_and(is_own_name));
    own.retain(|path| !path.is_symlink());
    if own.contains(&home.join(DOWNLOADS)) {
        own.extend(list(&home.join(DOWNLOADS)).filter(|path| !path.is_symlink()));
    }
    own.extend(others.is_empty().then(|| home.to_owned()));
    own
}

fn is_own_name(name: &str) -> bool {
    let is_lock = |stem: &str| LOCKS.contains(&stem) || stem.starts_with("direct-");
    let is_store = |(start, end): (&str, &str)| {
        (start.is_empty() || start.starts_with("damaged-")) && STORE_ENDS.contains(&end)
    };
    NAMES.contains(&name)
        || name.strip_suffix(".lock").is_some_and(is_lock)
        || name.split_once(crate::home::STORE_FILE).is_some_and(is_store)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_homes_files_are_closed_to_others_and_its_folder_only_if_it_holds_nothing_else() {
        let home = tempfile::tempdir().unwrap();
        let at = |name: &str| home.path().join(name);
        let found = || std::collections::BTreeSet::from_iter(own_paths(home.path()));
        fs::create_dir(at(DOWNLOADS)).unwrap();
        let files = ["key", "mail.db-wal", "damaged-1-mail.db", "owner.lock", "downloads/a.csv"].map(at);
        files.iter().for_each(|file| fs::write(file, []).unwrap());
        let own = || files.iter().cloned().chain([at(DOWNLOADS)]);
        assert_eq!(found(), own().chain([home.path().to_owned()]).collect());

        ["keys.txt", "Cargo.lock", "email.db"].iter().for_each(|name| fs::write(at(name), []).unwrap());
        assert_eq!(found(), own().collect());
    }
}
