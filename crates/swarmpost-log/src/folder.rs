//! The files of one log.

use std::{io, sync::Arc};

use swarmpost_disk::{Disk, File, PAGE_BYTES, is_unreadable};

use crate::{Error, Result, segment::Segment};

/// A log's folder.
#[derive(Clone)]
pub struct Folder {
    pub disk: Arc<dyn Disk>,
    pub name: String,
}

impl Folder {
    pub fn path(&self, name: &str) -> String {
        format!("{}/{name}", self.name)
    }

    pub fn read(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        self.disk.read(&self.path(name))
    }

    /// The stretches of a file that the disk can still read, each with its offset.
    pub fn salvage(&self, name: &str) -> io::Result<Vec<(usize, Vec<u8>)>> {
        match self.read(name) {
            Err(error) if is_unreadable(&error) => {}
            whole => return Ok(whole?.map(|bytes| (0, bytes)).into_iter().collect()),
        }
        let file = self.open(name)?;
        let size = file.size()? as usize;
        let mut stretches: Vec<(usize, Vec<u8>)> = Vec::new();
        for offset in (0..size).step_by(PAGE_BYTES) {
            let Some(page) = read_if_readable(&*file, offset, PAGE_BYTES.min(size - offset))? else {
                continue;
            };
            match stretches.last_mut().filter(|(start, bytes)| start + bytes.len() == offset) {
                Some((_, bytes)) => bytes.extend(page),
                None => stretches.push((offset, page)),
            }
        }
        Ok(stretches)
    }

    pub fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.disk.open(&self.path(name))
    }

    /// Writes a new file, or leaves none.
    pub fn create(&self, name: &str, bytes: &[u8]) -> io::Result<Arc<dyn File>> {
        let file = self.disk.create(&self.path(name))?;
        file.write_at(bytes, 0).or_else(|error| self.remove(name).and(Err(error)))?;
        Ok(file)
    }

    /// Deletes a file if it is there.
    pub fn remove(&self, name: &str) -> io::Result<()> {
        match self.disk.remove(&self.path(name)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }

    /// Tries `write` until it fits, deleting a segment after each refusal.
    pub fn shed_until<T>(&self, mut write: impl FnMut() -> Result<T>) -> Result<T> {
        loop {
            match write() {
                Err(Error::Full) if self.shed_segment()? => {}
                result => return result,
            }
        }
    }

    /// Deletes the oldest segment, unless an opening may need it to find where the log ends.
    fn shed_segment(&self) -> io::Result<bool> {
        let mut segments: Vec<_> = self.list()?.iter().filter_map(|name| Segment::parse(name)).collect();
        segments.sort();
        let [oldest, _, _, ..] = segments[..] else { return Ok(false) };
        self.remove(&oldest.table_name())?;
        self.remove(&oldest.name()).map(|()| true)
    }

    pub fn list(&self) -> io::Result<Vec<String>> {
        self.disk.list(&self.name)
    }

    pub fn sync(&self) -> io::Result<()> {
        self.disk.sync_folder(&self.name)
    }
}

/// Part of a file, or `None` if a sector in it is bad.
pub fn read_if_readable(file: &dyn File, offset: usize, length: usize) -> io::Result<Option<Vec<u8>>> {
    let mut bytes = vec![0; length];
    match file.read_at(&mut bytes, offset as u64) {
        Err(error) if is_unreadable(&error) => Ok(None),
        result => result.map(|()| Some(bytes)),
    }
}
