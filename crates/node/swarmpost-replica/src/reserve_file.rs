//! Room that is kept for a full disk. Votes, incarnations and snapshots must still be written there, or it could neither help to
//! elect a leader nor ever free itself. It is given up a little at a time, since another program may take the rest.

use std::{io, sync::Arc};

use bytes::Bytes;
use swarmpost_disk::{Disk, PAGE_BYTES};
use swarmpost_log::Error;
use swarmpost_service::{Action, JobId};

use crate::{Io, Settings};

const PATH: &str = "ballast";
const BYTES_FOR_SNAPSHOTS: u64 = 256 * 1024;
const BYTES_PER_GROUP: u64 = 16 * 1024;
const PAGE: u64 = PAGE_BYTES as u64;

pub struct ReserveFile {
    disk: Arc<dyn Disk>,
    bytes_max: u64,
    /// The size that it was last given, unless some has been given up since.
    asked_bytes: Option<u64>,
    pub job: Option<JobId>,
}

impl ReserveFile {
    pub fn new(settings: &Settings, disk: Arc<dyn Disk>) -> Self {
        Self { disk, bytes_max: settings.ballast_bytes_max, asked_bytes: None, job: None }
    }

    /// Starts a job that gives it the size for so many groups, if it has another.
    pub fn resize(&mut self, groups: usize, io: &mut Io<'_>) {
        let (wanted, disk) = (self.wanted_bytes(groups), self.disk.clone());
        if self.job.is_some() || self.asked_bytes.replace(wanted) == Some(wanted) || self.bytes() == wanted {
            return;
        }
        let job = move || {
            let file = disk.open(PATH).or_else(|_| disk.create(PATH))?;
            let kept = file.size()?.min(wanted);
            // Not zeros, which some file systems do not store.
            let mut filling = vec![0; (wanted - kept) as usize];
            blake3::Hasher::new().update(&kept.to_le_bytes()).finalize_xof().fill(&mut filling);
            file.truncate(kept)?;
            file.write_at(&filling, kept)?;
            file.sync()?;
            disk.sync_folder("").map(|()| Bytes::new())
        };
        io.last_job.0 += 1;
        io.out.push(Action::Job(*self.job.insert(*io.last_job), Box::new(job)));
    }

    fn wanted_bytes(&self, groups: usize) -> u64 {
        let wanted = if groups == 0 { 0 } else { BYTES_FOR_SNAPSHOTS + BYTES_PER_GROUP * groups as u64 };
        wanted.min(self.bytes_max)
    }

    /// Whether over a quarter has been given up. The rest is to be kept for elections.
    pub fn is_low(&self, groups: usize) -> bool {
        self.bytes() < self.wanted_bytes(groups) / 4 * 3
    }

    /// After a failure it is tried again.
    pub fn end_job(&mut self, has_succeeded: bool) {
        (self.job, self.asked_bytes) = (None, self.asked_bytes.filter(|_| has_succeeded));
    }

    fn bytes(&self) -> u64 {
        self.disk.size(PATH).unwrap_or(0)
    }

    /// Tries `write` until it fits, giving up more room after each refusal.
    pub fn make_way<T>(
        &mut self,
        mut write: impl FnMut() -> swarmpost_log::Result<T>,
    ) -> swarmpost_log::Result<T> {
        let mut step = PAGE;
        loop {
            match write() {
                Err(Error::Full) if self.bytes() > 0 && self.give_up(step).is_ok() => step *= 2,
                result => return result,
            }
        }
    }

    pub fn give_up(&mut self, bytes: u64) -> io::Result<()> {
        self.asked_bytes = None;
        self.disk.open(PATH)?.truncate(self.bytes().saturating_sub(bytes))
    }
}
