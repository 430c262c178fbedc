//! The files of one log.

use std::{io, sync::Arc};

use swarmpost_disk::{Disk, File, PAGE_BYTES, is_unreadable};

use crate::base::BASE_NAME;
use crate::segment::{self, Segment};
use crate::{Error, Result};

/// Where the scrub has got to, while a pass is under way.
pub const SCRUB_NAME: &str = "scrubbed";
const PROBE_NAME: &str = "probe.draft";

/// What `read` gives, or `None` if it meets a bad sector. A disk that is failing as a whole is an error, and never an empty file.
///
/// To tell which, it may write a file in `folder` for a moment. Blocks.
pub fn if_readable<T>(
    disk: &Arc<dyn Disk>,
    folder: &str,
    read: impl Fn() -> io::Result<T>,
) -> io::Result<Option<T>> {
    Folder { disk: disk.clone(), name: folder.into() }.if_readable(read)
}

/// A log's folder.
#[derive(Clone)]
pub struct Folder {
    pub disk: Arc<dyn Disk>,
    pub name: String,
}

impl Folder {
    pub fn path(&self, name: &str) -> String {
        if self.name.is_empty() { name.into() } else { [&self.name, name].join("/") }
    }

    pub fn read(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        self.disk.read(&self.path(name))
    }

    /// The stretches of a file that the disk can still read, each with its offset.
    pub fn salvage(&self, name: &str) -> io::Result<Vec<(usize, Vec<u8>)>> {
        if let Some(whole) = self.if_readable(|| self.read(name))? {
            return Ok(whole.map(|bytes| (0, bytes)).into_iter().collect());
        }
        let file = self.open(name)?;
        let size = file.size()? as usize;
        let mut stretches: Vec<(usize, Vec<u8>)> = Vec::new();
        for offset in (0..size).step_by(PAGE_BYTES) {
            let Some(page) = self.read_if_readable(&*file, offset, PAGE_BYTES.min(size - offset))? else {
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

    /// The sorted names of the log's own files. Anything else in the folder is left alone.
    pub fn list(&self) -> io::Result<Vec<String>> {
        let mut names = self.disk.list(&self.name)?;
        names.retain(|name| {
            [BASE_NAME, SCRUB_NAME].contains(&name.as_str())
                || name.ends_with(".draft")
                || Segment::parse(&name.replace(".table", ".segment")).is_some()
                || segment::parse_patch_name(name).is_some()
        });
        Ok(names)
    }

    /// Fails with `NotFound` unless the segment is there, with all its bytes and no more than `bytes_max`. An open file
    /// outlives its name.
    pub fn check_reaches(&self, segment: &Segment, bytes_max: u32) -> io::Result<()> {
        match self.disk.size(&self.path(&segment.name())) {
            Ok(size) if (segment.size_bytes.into()..=bytes_max.into()).contains(&size) => Ok(()),
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => {
                let message = format!("{} was deleted or replaced while in use", self.path(&segment.name()));
                Err(io::Error::new(io::ErrorKind::NotFound, message))
            }
        }
    }

    pub fn sync(&self) -> io::Result<()> {
        self.disk.sync_folder(&self.name)
    }

    /// What `read` gives, or `None` if a sector is bad.
    ///
    /// A disk that is failing as a whole gives the same error, and may recover with every byte intact. So a sector is bad
    /// only if it fails again after the disk has done other work.
    pub fn if_readable<T>(&self, read: impl Fn() -> io::Result<T>) -> io::Result<Option<T>> {
        let attempt = || match read() {
            Err(error) if is_unreadable(&error) => Ok(None),
            result => result.map(Some),
        };
        match attempt()? {
            None => self.check_disk().and_then(|()| attempt()),
            found => Ok(found),
        }
    }

    /// Part of a file, or `None` if a sector in it is bad.
    pub fn read_if_readable(
        &self,
        file: &dyn File,
        offset: usize,
        length: usize,
    ) -> io::Result<Option<Vec<u8>>> {
        self.if_readable(|| {
            let mut bytes = vec![0; length];
            file.read_at(&mut bytes, offset as u64).map(|()| bytes)
        })
    }

    /// Writes, syncs and reads a byte. A disk that says that it is full is answering too. Blocks.
    pub fn check_disk(&self) -> io::Result<()> {
        let result = self.create(PROBE_NAME, &[0]).and_then(|file| {
            let checked = file.sync().and_then(|()| file.read_at(&mut [0], 0));
            checked.and(self.remove(PROBE_NAME))
        });
        match result.map_err(Error::from) {
            Err(Error::Io(error)) => Err(error),
            _ => Ok(()),
        }
    }
}
