//! A home's `downloads`: plain copies of the files that its store holds.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use crate::home::at;
use crate::social::FileState;
use crate::{Client, Error, Result, Row};

/// Leaves room for a number within the usual limit of 255 bytes.
const STEM_BYTES_MAX: usize = 200;
const EXTENSION_BYTES_MAX: usize = 32;

/// The folder in a home to which `swarmpost fetch` and `save` write files.
#[derive(Clone, Debug)]
pub struct Downloads(PathBuf);

impl Downloads {
    /// That of the home in `folder`. It need not exist.
    pub fn of(folder: &Path) -> Self {
        Self(folder.join("downloads"))
    }

    /// Where it is.
    pub fn path(&self) -> &Path {
        &self.0
    }

    /// The name of a file's copy, if `number - 1` others have taken that name before.
    pub fn numbered(name: &str, number: u64) -> String {
        let dot = name.rfind('.').filter(|dot| name.len() - dot <= EXTENSION_BYTES_MAX);
        let (stem, extension) = name.split_at(dot.unwrap_or(name.len()));
        let stem = &stem[..stem.floor_char_boundary(STEM_BYTES_MAX)];
        if number == 1 { format!("{stem}{extension}") } else { format!("{stem}-{number}{extension}") }
    }

    /// Whether `path` is a plain file with exactly `data` in it.
    pub fn is_copy(path: &Path, data: &[u8]) -> io::Result<bool> {
        let facts = path.symlink_metadata()?;
        Ok(facts.is_file() && facts.len() == data.len() as u64 && fs::read(path)? == data)
    }

    /// Everything in it, with its size.
    pub fn files(&self) -> Vec<(PathBuf, u64)> {
        let entries = fs::read_dir(&self.0).into_iter().flatten().flatten();
        entries.filter_map(|entry| Some((entry.path(), entry.metadata().ok()?.len()))).collect()
    }

    pub(crate) fn remove_copies(&self, client: &Client, rows: &[Row]) -> Result<()> {
        // Unpacking is slow, so a file is opened only if something here has its size.
        let mut by_size = BTreeMap::<_, Vec<_>>::new();
        self.files().into_iter().for_each(|(path, bytes)| by_size.entry(bytes).or_default().push(path));
        for &row in rows {
            let Some(alike) = file_bytes(client, row)?.and_then(|bytes| by_size.get_mut(&bytes)) else {
                continue;
            };
            let Some(message) = unless_damaged(client.content(row))? else { continue };
            for path in std::mem::take(alike) {
                match Self::is_copy(&path, &message.data).and_then(|is| is.then(|| erase(&path)).transpose())
                {
                    Ok(None) => alike.push(path),
                    Err(error) if error.kind() != ErrorKind::NotFound => return Err(at(&path)(error)),
                    _ => {}
                }
            }
        }
        Ok(())
    }
}

/// The size of a message's file, if that is on the device.
fn file_bytes(client: &Client, row: Row) -> Result<Option<u64>> {
    let line = client.read(|tx| {
        let entry = tx.entry(row)?;
        entry.message.file_name.is_some().then(|| tx.line(entry)).transpose()
    });
    let file = unless_damaged(line)?.flatten().and_then(|line| line.file);
    Ok(file.filter(|file| file.state == FileState::Here).map(|file| file.bytes))
}

/// A damaged message can still be deleted.
fn unless_damaged<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(Error::Damaged(_) | Error::Unpack) => Ok(None),
        other => other.map(Some),
    }
}

/// Removing alone would leave the contents in free blocks. A file that has another name too, or is read-only, is spared.
fn erase(path: &Path) -> io::Result<()> {
    let file = File::options().write(true).open(path);
    fs::remove_file(path)?;
    if let Ok(mut file) = file
        && let Ok(facts) = file.metadata()
        && facts.nlink() == 0
    {
        // A disk that copies on write may be too full for this, and gains nothing by it.
        io::copy(&mut io::repeat(0).take(facts.len()), &mut file).and_then(|_| file.sync_data()).ok();
    }
    Ok(())
}
