//! Waiting until a pipe has room for a whole line.

use std::io;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{Errno, ioctl_fionread};

use super::WholeLines;

/// What a pipe takes in one piece once it says that it has room.
const ATOMIC_BYTES: usize = if cfg!(target_os = "linux") { 4096 } else { 512 };
/// What a pipe is sure to hold, however its pages are cut up.
const PIPE_BYTES_MIN: u64 = 16 * 1024;
const STOP_CHECK: Timespec = Timespec { tv_sec: 0, tv_nsec: 250_000_000 };
/// Nothing announces that a pipe has drained, so it is looked at, with gaps that double.
const DRAIN_GAP_MIN: Duration = Duration::from_micros(100);
const DRAIN_GAP_MAX: Duration = Duration::from_millis(250);

impl WholeLines {
    /// Waits here, and not in the write, which a signal would leave half done. Returns `false` if it was stopped first.
    pub fn await_room(&self, line: &str) -> io::Result<bool> {
        let (bytes, mut gap) = (line.len() + 1, DRAIN_GAP_MIN);
        while !self.is_stopped() {
            let mut out = [PollFd::new(&self.out, PollFlags::OUT)];
            match poll(&mut out, Some(&STOP_CHECK)) {
                Ok(0) | Err(Errno::INTR) => continue,
                polled => polled?,
            };
            // If the reader has gone, the write says so.
            if out[0].revents() != PollFlags::OUT || !self.is_pipe || bytes <= ATOMIC_BYTES {
                return Ok(true);
            }
            let unread = ioctl_fionread(&self.out).unwrap_or(0);
            if unread == 0 || unread + bytes as u64 <= PIPE_BYTES_MIN {
                return Ok(true);
            }
            std::thread::sleep(gap);
            gap = (2 * gap).min(DRAIN_GAP_MAX);
        }
        Ok(false)
    }
}
