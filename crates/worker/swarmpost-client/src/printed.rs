//! Keeps the marks of what has been printed until the store has them, in room that was taken beforehand.
//!
//! A commit for each line would be slow, and on a full disk impossible.

use std::fs::{self, File};
use std::io::{Seek, Write};
use std::path::{Path, PathBuf};

use swarmpost_base::codec;
use swarmpost_core::feed::Mark;

use crate::Result;
use crate::home::{at, private};

const FILE: &str = "printing.lock";
/// With so many, they go to the store.
pub(crate) const MARKS_MAX: usize = 256;
const FILE_BYTES: usize = 32 * MARKS_MAX;

pub(crate) struct MarkFile {
    path: PathBuf,
    open: Option<File>,
    /// How many it holds.
    pub count: usize,
}

impl MarkFile {
    pub(crate) fn of(home: &Path) -> Self {
        Self { path: home.join(FILE), open: None, count: 0 }
    }

    /// What an earlier owner has left.
    pub(crate) fn read(&mut self) -> Vec<Mark> {
        let bytes = fs::read(&self.path).unwrap_or_default();
        let marks: Vec<_> = codec::decode_prefix(&bytes).map(|(marks, _)| marks).unwrap_or_default();
        self.count = marks.len();
        marks
    }

    /// The first write takes the room for all.
    pub(crate) fn write(&mut self, marks: &[Mark]) -> Result<()> {
        let mut bytes = codec::encode(marks);
        if self.open.is_none() {
            bytes.resize(bytes.len().max(FILE_BYTES), 0);
        }
        let mut file =
            self.open.take().map_or_else(|| private().open(&self.path), Ok).map_err(at(&self.path))?;
        file.rewind().and_then(|()| file.write_all(&bytes)).map_err(at(&self.path))?;
        (self.open, self.count) = (Some(file), marks.len());
        Ok(())
    }
}
