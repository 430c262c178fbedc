//! A file that gets its name only when it is whole, so that a killed command leaves no plain text lying about.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

#[cfg(target_os = "linux")]
use rustix::fs::{AtFlags, CWD, Mode, OFlags};
use tempfile::NamedTempFile;

/// No sender's file has this name, since theirs never start with a dot.
pub const STAND_IN_NAME: &str = ".swarmpost-unfinished";

pub enum Unfinished {
    #[cfg(target_os = "linux")]
    Nameless(File),
    /// For other systems, and for FAT and the like, where every file has a name. There is only one, and the next write removes it.
    StandIn { file: Option<NamedTempFile>, _locked_folder: File },
}

impl Unfinished {
    pub fn create(folder: &Path) -> io::Result<Self> {
        #[cfg(target_os = "linux")]
        if let Ok(file) = rustix::fs::open(
            folder,
            OFlags::TMPFILE | OFlags::WRONLY | OFlags::CLOEXEC,
            Mode::RUSR | Mode::WUSR,
        ) {
            return Ok(Self::Nameless(file.into()));
        }
        Self::stand_in(folder)
    }

    fn stand_in(folder: &Path) -> io::Result<Self> {
        // On Windows the lock is a file, which does not belong among the worker's own.
        let _locked_folder =
            swarmpost_system::folder_lock(&if cfg!(windows) { std::env::temp_dir() } else { folder.into() })?;
        _locked_folder.lock()?;
        fs::remove_file(folder.join(STAND_IN_NAME)).ok();
        let file = tempfile::Builder::new().prefix(STAND_IN_NAME).rand_bytes(0).tempfile_in(folder)?;
        Ok(Self::StandIn { file: Some(file), _locked_folder })
    }

    pub fn open(&self) -> &File {
        match self {
            #[cfg(target_os = "linux")]
            Self::Nameless(file) => file,
            Self::StandIn { file, .. } => file.as_ref().expect("it is written before it is named").as_file(),
        }
    }

    /// Without the sync, a power cut could leave it empty, with its message marked as printed.
    pub fn write_synced(&self, data: &[u8]) -> io::Result<()> {
        self.open().write_all(data).and_then(|()| self.open().sync_all())
    }

    /// Takes the place of whatever is at `path`, in one step.
    pub fn replace(self, path: &Path) -> io::Result<()> {
        match self {
            // Only a file that has a name can replace another.
            #[cfg(target_os = "linux")]
            mut file @ Self::Nameless(_) => {
                let folder = path.parent().unwrap_or(path);
                Ok(tempfile::Builder::new().make_in(folder, |name| file.name(name))?.persist(path)?)
            }
            Self::StandIn { file, _locked_folder } => {
                Ok(file.expect("it is named once").persist(path).map(drop)?)
            }
        }
    }

    /// Fails if the name is taken, and can then be tried with another.
    pub fn name(&mut self, path: &Path) -> io::Result<()> {
        match self {
            #[cfg(target_os = "linux")]
            Self::Nameless(file) => {
                let open = format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(file));
                Ok(rustix::fs::linkat(CWD, open, CWD, path, AtFlags::SYMLINK_FOLLOW)?)
            }
            Self::StandIn { file, .. } => {
                // Such a folder may have neither hard links nor a rename that refuses to replace. It is locked.
                if path.symlink_metadata().is_ok() {
                    return Err(io::ErrorKind::AlreadyExists.into());
                }
                let named = file.take().expect("it is named once").persist(path);
                named.map(drop).map_err(|failure| {
                    *file = Some(failure.file);
                    failure.error
                })
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn names(folder: &Path) -> Vec<String> {
        fs::read_dir(folder).unwrap().map(|file| file.unwrap().file_name().into_string().unwrap()).collect()
    }

    #[test]
    fn nothing_is_in_the_folder_until_the_file_is_whole() {
        let folder = tempfile::tempdir().unwrap();
        let mut file = Unfinished::create(folder.path()).unwrap();
        file.write_synced(b"plain").unwrap();
        assert!(names(folder.path()).is_empty());
        file.name(&folder.path().join("a")).unwrap();
        assert_eq!(fs::read(folder.path().join("a")).unwrap(), b"plain");
    }

    #[test]
    fn a_stand_in_that_a_kill_left_goes_with_the_next_write() {
        let folder = tempfile::tempdir().unwrap();
        fs::write(folder.path().join(STAND_IN_NAME), b"left by a kill").unwrap();
        let mut file = Unfinished::stand_in(folder.path()).unwrap();
        file.write_synced(b"plain").unwrap();
        assert_eq!(file.name(folder.path()).unwrap_err().kind(), io::ErrorKind::AlreadyExists);
        file.name(&folder.path().join("a")).unwrap();
        assert_eq!(names(folder.path()), ["a"]);
        assert_eq!(fs::read(folder.path().join("a")).unwrap(), b"plain");
    }
}
