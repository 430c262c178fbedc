//! Finding messages by their words.

use swarmpost_base::Now;
pub use swarmpost_mail::{Hit, Hits};
use swarmpost_mail::{Result, Row};

use crate::Core;
use crate::request::controls;

controls!(
    /// One step of a search, latest first. For more, give [`Hits::next`] as `before`. It indexes what it had to read.
    fn Search((core, now): (&mut Core, Now), words: String, before: Option<Row>, limit: u32) -> Result<Hits> {
        let found = core.read(now.wall, |tx| tx.search(&words, before, limit))?;
        if !found.unindexed.is_empty() {
            // On a full disk, searches are slower and as right.
            core.write(now.wall, |tx| tx.index(&found.unindexed)).ok();
        }
        Ok(found)
    }
);
