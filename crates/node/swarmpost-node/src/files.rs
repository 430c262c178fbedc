//! The small text files that nodes and operators keep: secret keys and the network file.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::Path;

use anyhow::{Context, bail};
use data_encoding::{HEXLOWER, HEXLOWER_PERMISSIVE};
use swarmpost_base::SigningKey;
use swarmpost_map::Genesis;
pub use swarmpost_system::text::{decode_text, read_text, read_text_from};
use zeroize::Zeroizing;

/// The name of the network file, in a node's folder and in the operator's.
pub const NETWORK_FILE: &str = "network.toml";
const DRAFT_PREFIX: &str = ".tmp";
const KEY_PREFIX: &str = "swarmpost-secret-key-1:";

/// Reads a network file.
pub fn read_network(path: &Path) -> anyhow::Result<Genesis> {
    Genesis::from_toml(&read_text(path)?).with_context(|| format!("{} is not usable", path.display()))
}

/// Reads a secret key, unless other users could too.
pub fn read_key(path: &Path) -> anyhow::Result<SigningKey> {
    let text = Zeroizing::new(read_text(path)?);
    if fs::metadata(path)?.permissions().mode() & 0o077 != 0 {
        bail!("other users can reach the secret key {0}; run `chmod 600 {0}`", path.display());
    }
    parse_key(&text).with_context(|| format!("{} does not hold a secret key", path.display()))
}

/// The secret key in the text of its file.
pub fn parse_key(text: &str) -> Option<SigningKey> {
    let seed = text.trim().strip_prefix(KEY_PREFIX).and_then(|digits| {
        Zeroizing::new(HEXLOWER_PERMISSIVE.decode(digits.as_bytes()).ok()?).as_slice().try_into().ok()
    });
    seed.map(SigningKey::from_seed)
}

/// Stores a secret key durably, for its owner alone. It never replaces a file.
pub fn write_key(path: &Path, key: &SigningKey) -> anyhow::Result<()> {
    let digits = Zeroizing::new(HEXLOWER.encode(key.seed()));
    write_new(path, 0o600, Zeroizing::new([KEY_PREFIX, &digits, "\n"].concat()).as_bytes())
}

/// Stores text that is not secret, durably. It never replaces a file.
pub fn write_text(path: &Path, text: &str) -> anyhow::Result<()> {
    write_new(path, 0o644, text.as_bytes())
}

/// As [`write_text`], in the place of whatever is at `path`, atomically.
pub fn rewrite_text(path: &Path, text: &str) -> anyhow::Result<()> {
    rewrite(path, text.as_bytes())
}

/// As [`rewrite_text`], for any bytes.
pub fn rewrite(path: &Path, bytes: &[u8]) -> anyhow::Result<()> {
    let draft = path.with_added_extension("new");
    // A crash may have left one.
    fs::remove_file(&draft).ok();
    write_new(&draft, 0o644, bytes)?;
    replace(&draft, path)
}

/// Keeps other commands from reading or changing the notes in `folder`, until the result is dropped.
pub fn lock_folder(folder: &Path) -> anyhow::Result<File> {
    let lock = || File::open(folder).and_then(|file| file.lock().map(|()| file));
    lock().with_context(|| format!("cannot lock {}", folder.display()))
}

/// Puts the file at `from` in the place of the one at `to`, beside it, atomically and durably.
pub fn replace(from: &Path, to: &Path) -> anyhow::Result<()> {
    let replace = || {
        fs::rename(from, to)?;
        anyhow::Ok(File::open(std::path::absolute(to)?.parent().context("it has no folder")?)?.sync_all()?)
    };
    replace().with_context(|| format!("cannot replace {}", to.display()))
}

/// Whether there is anything at `path`. An empty file, as earlier releases left on a full disk, is as good as none.
pub fn is_written(path: &Path) -> bool {
    path.exists() && !is_empty(path)
}

/// Whether a file is what a write that was killed leaves behind.
pub fn is_draft(name: &OsStr) -> bool {
    name.as_encoded_bytes().starts_with(DRAFT_PREFIX.as_bytes())
}

fn is_empty(path: &Path) -> bool {
    fs::symlink_metadata(path).is_ok_and(|facts| facts.is_file() && facts.len() == 0)
}

fn write_new(path: &Path, mode: u32, bytes: &[u8]) -> anyhow::Result<()> {
    let write = || {
        let path = std::path::absolute(path)?;
        let folder = path.parent().context("it has no folder")?;
        let missing = folder.ancestors().take_while(|each| !each.exists()).count();
        fs::create_dir_all(folder)?;
        // The name appears only with the whole text, so that a full disk or a crash leaves nothing in the next run's way.
        let mut draft = tempfile::Builder::new()
            .prefix(DRAFT_PREFIX)
            .permissions(fs::Permissions::from_mode(mode))
            .tempfile_in(folder)?;
        draft.as_file_mut().write_all(bytes)?;
        draft.as_file().sync_all()?;
        let _claim = claim(&path, mode)?;
        draft.persist(&path).map_err(|failure| failure.error)?;
        // A new folder's own name is durable only once its parent is synced.
        anyhow::Ok(folder.ancestors().take(1 + missing).try_for_each(|each| File::open(each)?.sync_all())?)
    };
    write().with_context(|| format!("cannot create {}", path.display()))
}

/// Holds `path` with an empty, locked file. Some file systems have neither hard links nor a rename that refuses to replace.
fn claim(path: &Path, mode: u32) -> io::Result<File> {
    let mut options = File::options();
    let file = match options.write(true).clone().create_new(true).mode(mode).open(path) {
        Err(_) if is_empty(path) => options.open(path)?,
        created => created?,
    };
    file.lock()?;
    if is_empty(path) { Ok(file) } else { Err(io::ErrorKind::AlreadyExists.into()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn of_several_that_write_one_key_at_once_only_one_succeeds() {
        for _ in 0..20 {
            let folder = tempfile::tempdir().unwrap();
            let path = &folder.path().join("key");
            let write = |seed| write_key(path, &SigningKey::from_seed([seed; 32])).ok().map(|()| seed);
            let winners: Vec<_> = std::thread::scope(|scope| {
                let writers = Vec::from_iter((0..8).map(|seed| scope.spawn(move || write(seed))));
                writers.into_iter().filter_map(|writer| writer.join().unwrap()).collect()
            });
            assert_eq!(winners, [read_key(path).unwrap().seed()[0]]);
        }
    }

    #[test]
    fn a_key_is_private_and_is_never_replaced() {
        let folder = tempfile::tempdir().unwrap();
        let (path, key) = (folder.path().join("key"), SigningKey::from_seed([3; 32]));
        write_key(&path, &key).unwrap();
        assert!(write_key(&path, &SigningKey::from_seed([4; 32])).is_err());
        assert_eq!(read_key(&path).unwrap().public(), key.public());
        fs::set_permissions(&path, fs::Permissions::from_mode(0o644)).unwrap();
        assert!(read_key(&path).unwrap_err().to_string().contains("chmod 600"));
    }
}
