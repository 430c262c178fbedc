//! Standard output, written so that a signal or a full disk leaves each line whole or absent.

#[cfg(unix)]
mod room;

use std::fs::File;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};

use crate::output::write_whole_line;

pub struct WholeLines {
    out: File,
    #[cfg(unix)]
    is_pipe: bool,
    is_stopped: AtomicBool,
}

impl WholeLines {
    pub fn stdout() -> io::Result<Self> {
        let out = swarmpost_system::as_file(&io::stdout())?;
        Ok(Self {
            #[cfg(unix)]
            is_pipe: swarmpost_system::is_pipe(&out.metadata()?),
            out,
            is_stopped: AtomicBool::new(false),
        })
    }

    /// No line is begun from now on.
    pub fn stop(&self) {
        self.is_stopped.store(true, Ordering::Relaxed);
    }

    pub fn is_stopped(&self) -> bool {
        self.is_stopped.load(Ordering::Relaxed)
    }

    pub fn write(&self, line: &str) -> io::Result<()> {
        write_whole_line(&self.out, line)
    }

    /// No signal cuts a write short here. Returns `false` if it has been stopped.
    #[cfg(windows)]
    pub fn await_room(&self, _line: &str) -> io::Result<bool> {
        Ok(!self.is_stopped())
    }
}
