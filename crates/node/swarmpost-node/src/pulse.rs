//! A small file that a running node keeps rewriting in its data folder.
//!
//! A log shows that its disk works only while mail arrives, and never that its files are still the folder's: writes to a
//! deleted file succeed. The pulse shows both.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use swarmpost_disk::Disk;

use crate::checked;

const FILE: &str = "pulse";

/// What one look at the disk found.
#[derive(Debug, PartialEq)]
pub enum Beat {
    Sound,
    Failed(String),
    /// The folder was deleted, or something else was put in its place.
    Replaced,
}

pub struct Pulse {
    disk: Arc<dyn Disk>,
    /// Tells this run's file from a backup's.
    run: u64,
    /// How many beats have been fsynced.
    beats: u64,
}

impl Pulse {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self { disk, run: rand::random(), beats: 0 }
    }

    /// Checks that the file is as it was left and fsyncs another beat. Blocks.
    pub fn take(&mut self) -> Beat {
        let outcome = self.is_in_place().and_then(|in_place| match in_place {
            false => Ok(Beat::Replaced),
            true => self.write().map(|()| Beat::Sound),
        });
        outcome.unwrap_or_else(|error| match error.kind() {
            // A full disk keeps what it has, and the copies report it themselves.
            ErrorKind::StorageFull | ErrorKind::QuotaExceeded => Beat::Sound,
            _ => Beat::Failed(error.to_string()),
        })
    }

    fn is_in_place(&self) -> io::Result<bool> {
        if self.beats == 0 {
            return Ok(true);
        }
        let Some(bytes) = self.disk.read(FILE)? else { return Ok(false) };
        Ok(match checked::decode::<([u8; 8], [u8; 8])>(&bytes) {
            Some(Ok((run, beats))) => run == self.run.to_be_bytes() && beats >= self.beats.to_be_bytes(),
            Some(Err(_)) => false,
            // Damage says nothing of the rest of the folder.
            None => true,
        })
    }

    fn write(&mut self) -> io::Result<()> {
        // Always the same length, so that a beat needs no new space and no journal commit.
        let bytes = checked::encode(&(self.run.to_be_bytes(), (self.beats + 1).to_be_bytes()));
        let file = if self.beats == 0 { self.disk.create(FILE) } else { self.disk.open(FILE) }?;
        file.write_at(&bytes, 0)?;
        file.sync()?;
        self.beats += 1;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use swarmpost_disk::MemoryDisk;

    use super::*;

    #[test]
    fn a_backup_put_back_or_a_deletion_is_noticed_and_damage_is_not_taken_for_one() {
        let disk = MemoryDisk::new().shared();
        let mut pulse = Pulse::new(disk.clone());
        assert_eq!(pulse.take(), Beat::Sound);
        let backup = disk.read(FILE).unwrap().unwrap();
        disk.open(FILE).unwrap().write_at(b"rot", 3).unwrap();
        assert_eq!([pulse.take(), pulse.take()], [Beat::Sound, Beat::Sound]);
        disk.replace(FILE, &backup).unwrap();
        assert_eq!(pulse.take(), Beat::Replaced);
        disk.remove(FILE).unwrap();
        assert_eq!(pulse.take(), Beat::Replaced);
    }
}
