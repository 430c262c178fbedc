//! What it would take to undo each file's unsynced writes, kept in a file so that it outlives a killed process.

use std::{
    collections::HashMap,
    fs,
    io::{self, Write},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use swarmpost_base::codec::{decode_prefix, encode};

/// The journal is rewritten without its settled entries once it has grown by this much.
const GROWTH_BYTES_MAX: usize = 4 << 20;

pub struct Journal {
    path: PathBuf,
    file: fs::File,
    grown_bytes: usize,
    state: State,
}

#[derive(Default)]
struct State {
    /// By inode, oldest first.
    unsynced: HashMap<u64, Vec<Undo>>,
    last_serial: u64,
}

/// How a file was before one change.
#[derive(Clone, Serialize, Deserialize)]
pub struct Undo {
    serial: u64,
    size: u64,
    offset: u64,
    overwritten: Bytes,
}

#[derive(Serialize, Deserialize)]
enum Entry {
    Changed(u64, Undo),
    /// An inode's changes up to a serial are durable.
    Synced(u64, u64),
}

impl Journal {
    pub fn open(path: &Path) -> io::Result<Self> {
        let mut state = State::default();
        let bytes = if path.exists() { fs::read(path)? } else { Vec::new() };
        let mut rest = &bytes[..];
        // A last entry that was cut short belongs to a write that never began.
        while let Ok((entry, after)) = decode_prefix(rest) {
            state.apply(entry);
            rest = after;
        }
        Ok(Self { path: path.into(), file: state.write_to(path)?, grown_bytes: 0, state })
    }

    /// Must come before the change itself.
    pub fn note_change(
        &mut self,
        inode: u64,
        size: u64,
        offset: u64,
        overwritten: Vec<u8>,
    ) -> io::Result<()> {
        let undo = Undo { serial: self.state.last_serial + 1, size, offset, overwritten: overwritten.into() };
        self.append(Entry::Changed(inode, undo))
    }

    /// Marks the changes so far, for [`Journal::note_sync`].
    pub fn mark(&self) -> u64 {
        self.state.last_serial
    }

    pub fn note_sync(&mut self, inode: u64, mark: u64) -> io::Result<()> {
        if self.state.unsynced.contains_key(&inode) {
            self.append(Entry::Synced(inode, mark))
        } else {
            Ok(())
        }
    }

    /// Puts the file at `path` back as it was when it was last synced.
    pub fn undo(&self, inode: u64, path: &Path) -> io::Result<()> {
        let Some(changes) = self.state.unsynced.get(&inode) else { return Ok(()) };
        let file = fs::OpenOptions::new().write(true).open(path)?;
        changes.iter().rev().try_for_each(|undo| file.write_all_at(&undo.overwritten, undo.offset))?;
        file.set_len(changes[0].size)
    }

    fn append(&mut self, entry: Entry) -> io::Result<()> {
        let bytes = encode(&entry);
        self.file.write_all(&bytes)?;
        self.state.apply(entry);
        self.grown_bytes += bytes.len();
        if self.grown_bytes > GROWTH_BYTES_MAX {
            (self.file, self.grown_bytes) = (self.state.write_to(&self.path)?, 0);
        }
        Ok(())
    }
}

impl State {
    fn apply(&mut self, entry: Entry) {
        match entry {
            Entry::Changed(inode, undo) => {
                self.last_serial = self.last_serial.max(undo.serial);
                self.unsynced.entry(inode).or_default().push(undo);
            }
            Entry::Synced(inode, mark) => {
                let changes = self.unsynced.entry(inode).or_default();
                changes.retain(|undo| undo.serial > mark);
                if changes.is_empty() {
                    self.unsynced.remove(&inode);
                }
            }
        }
    }

    fn write_to(&self, path: &Path) -> io::Result<fs::File> {
        let entries = self.unsynced.iter().flat_map(|(&inode, changes)| {
            changes.iter().map(move |undo| Entry::Changed(inode, undo.clone()))
        });
        let draft = path.with_extension("new");
        let mut file = fs::File::create(&draft)?;
        file.write_all(&entries.flat_map(|entry| encode(&entry)).collect::<Vec<u8>>())?;
        fs::rename(draft, path)?;
        Ok(file)
    }
}
