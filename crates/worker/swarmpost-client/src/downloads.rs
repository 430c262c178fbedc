//! A home's `downloads`: plain copies of the files that its store holds.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::path::{Path, PathBuf};

use walkdir::WalkDir;

use crate::home::at;
use crate::requests::{CopyOwners, NoteCopy, StoredFile, StoredFiles};
use crate::{Error, Handle, Result, Row};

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

    /// Everything in its subfolders, with its size. It follows no link.
    fn filed_away(&self) -> Vec<(PathBuf, u64)> {
        let entries = WalkDir::new(&self.0).min_depth(2).into_iter().flatten();
        entries.filter_map(|entry| Some((entry.path().to_owned(), entry.metadata().ok()?.len()))).collect()
    }

    /// Notes that the file at `path` is a copy of a message's. It `is_new` if it has just been made.
    pub fn note_copy(&self, client: &Handle, row: Row, path: &Path, is_new: bool) -> Result<()> {
        client.call(NoteCopy { rows: vec![row], copy: self.name_in_store(path)?, is_new })
    }

    /// Whether the file at `path` was given out for another message, whose reader may remove it.
    pub fn is_anothers(&self, client: &Handle, row: Row, path: &Path) -> Result<bool> {
        let owners = client.call(CopyOwners { copy: self.name_in_store(path)?, row })?.unwrap_or_default();
        Ok(!owners.is_empty() && owners.iter().all(|(owner, _)| *owner != row))
    }

    /// A copy in another folder must not pass for one here, which [`Downloads::remove_copies`] would erase.
    fn name_in_store(&self, path: &Path) -> Result<Vec<u8>> {
        let real = path.canonicalize().map_err(at(path))?;
        let mut name = copy_name(path, &fs::read(path).map_err(at(path))?);
        if real.parent() != self.0.canonicalize().ok().as_deref() {
            name.extend(real.as_os_str().as_encoded_bytes());
        }
        Ok(name)
    }

    /// [`Handle::remove_copies`], for some messages or for all. Returns the files that have the same contents as one of these messages', and stay.
    pub fn remove_copies(&self, client: &Handle, rows: Option<&[Row]>) -> Result<Vec<PathBuf>> {
        // Unpacking is slow, so a file is opened only if something here has its size.
        let (mut by_size, mut staying) = (BTreeMap::<_, Vec<_>>::new(), BTreeSet::new());
        for (path, bytes) in self.files().into_iter().chain(self.filed_away()) {
            by_size.entry(bytes).or_default().push(path);
        }

        let files = client.call(StoredFiles { rows: rows.map(<[Row]>::to_vec) })?;
        let (going, mut kept) = (BTreeSet::from_iter(files.iter().map(|file| file.row)), None);
        // Many files may have one size, so each is read only once to find its message.
        let mut by_contents = BTreeMap::new();
        for file in &files {
            let row = file.row;
            let Some(paths) = by_size.get(&file.bytes) else { continue };
            let Some(message) = unless_damaged(client.content(row))? else { continue };
            let sorted = by_contents.entry(file.bytes).or_insert_with(|| sort_by_contents(paths));
            let alike = [Some(*blake3::hash(&message.data).as_bytes()), None].map(|hash| sorted.get(&hash));
            for path in alike.into_iter().flatten().flatten() {
                // The worker has put it there. If it cannot be read, it may be a copy.
                if path.parent() != Some(&self.0) {
                    let may_be_copy = unless_gone(Self::is_copy(path, &message.data)).unwrap_or(true);
                    staying.extend(may_be_copy.then(|| path.clone()));
                    continue;
                }
                if !unless_gone(Self::is_copy(path, &message.data)).map_err(at(path))? {
                    continue;
                }
                let copy = copy_name(path, &message.data);
                let owners = client.call(CopyOwners { copy: copy.clone(), row })?;
                let goes = if owners.is_none() && !file.outgoing && is_named_for(path, &file.name) {
                    let kept = match &mut kept {
                        Some(kept) => kept,
                        None => kept.insert(kept_files(client, &going)?),
                    };
                    let alike = kept.get(&(file.name.clone(), file.bytes)).map_or(&[][..], Vec::as_slice);
                    !hand_on(client, &copy, &message.data, alike)?
                } else {
                    // The program wrote it for this message, and for none that is kept.
                    let owners = owners.unwrap_or_default();
                    owners.iter().any(|(owner, _)| *owner == row)
                        && owners.iter().all(|(owner, is_there)| {
                            !is_there || going.contains(owner) || rows.is_none_or(|rows| rows.contains(owner))
                        })
                };
                if goes {
                    unless_gone(erase(path)).map_err(at(path))?;
                    staying.remove(path);
                } else {
                    staying.insert(path.clone());
                }
            }
        }
        Ok(staying.into_iter().collect())
    }
}

/// The plain files among `paths`, by the hash of their contents. Those that cannot be read have none.
fn sort_by_contents(paths: &[PathBuf]) -> BTreeMap<Option<[u8; 32]>, Vec<PathBuf>> {
    let mut sorted = BTreeMap::<_, Vec<_>>::new();
    for path in paths.iter().filter(|path| path.symlink_metadata().map_or(true, |facts| facts.is_file())) {
        let hash = fs::read(path).ok().map(|data| *blake3::hash(&data).as_bytes());
        sorted.entry(hash).or_default().push(path.clone());
    }
    sorted
}

/// An earlier release kept no list. It wrote each file that came under its `name`, or that and a number.
fn is_named_for(path: &Path, name: &str) -> bool {
    let found = String::from_utf8_lossy(name_of(path));
    let mut numbers = found.split(['-', '.']).filter_map(|digits| digits.parse().ok()).chain([1]);
    numbers.any(|number| Downloads::numbered(name, number) == found)
}

/// The received messages that stay, by their file's name and size.
fn kept_files(client: &Handle, going: &BTreeSet<Row>) -> Result<BTreeMap<(String, u64), Vec<Row>>> {
    let mut kept = BTreeMap::<_, Vec<_>>::new();
    for StoredFile { row, outgoing, name, bytes } in client.call(StoredFiles { rows: None })? {
        if !outgoing && !going.contains(&row) {
            kept.entry((name, bytes)).or_default().push(row);
        }
    }
    Ok(kept)
}

/// Lists an earlier release's copy for those of the `others` that have its data. Returns whether any has.
fn hand_on(client: &Handle, copy: &[u8], data: &[u8], others: &[Row]) -> Result<bool> {
    let mut sharing = Vec::new();
    for &other in others {
        if unless_damaged(client.content(other))?.is_some_and(|message| message.data == data) {
            sharing.push(other);
        }
    }
    if sharing.is_empty() {
        return Ok(false);
    }
    client.call(NoteCopy { rows: sharing, copy: copy.to_vec(), is_new: true }).map(|()| true)
}

/// What the store knows a copy by. Once the worker has edited it, it is their own, whatever comes later with those bytes.
fn copy_name(path: &Path, data: &[u8]) -> Vec<u8> {
    [&blake3::hash(data).as_bytes()[..], name_of(path)].concat()
}

fn name_of(path: &Path) -> &[u8] {
    path.file_name().unwrap_or_default().as_encoded_bytes()
}

fn unless_gone<T: Default>(result: io::Result<T>) -> io::Result<T> {
    result.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(T::default()) } else { Err(error) })
}

/// A damaged message can still be deleted.
fn unless_damaged<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(Error::Damaged(_) | Error::Unpack) => Ok(None),
        other => other.map(Some),
    }
}

/// Removing alone would leave the contents in free blocks. A file that has another name too, or is read-only, is spared.
pub(crate) fn erase(path: &Path) -> io::Result<()> {
    let file = File::options().write(true).open(path);
    let file = file.ok().filter(|file| swarmpost_system::names_of(file).is_ok_and(|names| names == 1));
    fs::remove_file(path)?;
    if let Some(mut file) = file
        && let Ok(facts) = file.metadata()
    {
        // A disk that copies on write may be too full for this, and gains nothing by it.
        io::copy(&mut io::repeat(0).take(facts.len()), &mut file).and_then(|_| file.sync_data()).ok();
    }
    Ok(())
}
