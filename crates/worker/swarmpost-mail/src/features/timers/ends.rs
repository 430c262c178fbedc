//! A received message's end is kept by its ID, since its row may change: after a stand-in, or a repair. It only moves earlier.

use swarmpost_base::{PublicKey, WallTime, codec};
use swarmpost_envelope::Timer;
use swarmpost_store::{Listed, Record};

use super::{TIMED, Timed, Timers};
use crate::table::{Kind, Table};
use crate::{Error, Result, Row};

const ENDS: Table<(Timer, Option<WallTime>)> = Table::new(Kind::TimerEnd);

fn name(conversation: &PublicKey, record: &Record) -> Vec<u8> {
    codec::encode(&(conversation, record.from, record.id))
}

impl Timers<'_> {
    /// Takes the end that a message has in another store, if its timer there is the same.
    pub(crate) fn end_by(self, row: Row, timer: Timer, end: Option<WallTime>) -> Result<()> {
        let Some((id, end)) = self.0.db.messages().id(row)?.zip(end) else { return Ok(()) };
        if self.timed(row, id)?.is_some_and(|it| it.timer == timer) {
            self.start_to_end_by(row, end)
        } else {
            Ok(())
        }
    }

    /// The timer that a message had in an earlier row, and its end.
    pub(super) fn kept_end(
        self,
        conversation: &PublicKey,
        record: &Record,
    ) -> Result<Option<(Timer, Option<WallTime>)>> {
        ENDS.get(self.0, &name(conversation, record))
    }

    pub(super) fn keep_end(self, timed: &Timed) -> Result<()> {
        match self.0.listed(timed.row) {
            Ok(Listed { conversation, record, .. }) if record.to.is_none() && record.id == timed.id => {
                ENDS.put(self.0, &name(&conversation, &record), &(timed.timer, timed.ends_at))
            }
            Ok(_) | Err(Error::NoMessage | Error::Damaged(_)) => Ok(()),
            Err(error) => Err(error),
        }
    }

    pub(super) fn forget_end(self, conversation: &PublicKey, record: &Record) -> Result<()> {
        ENDS.remove(self.0, &name(conversation, record))
    }

    /// For a store from before ends were kept so.
    pub(crate) fn keep_all_ends(self) -> Result<()> {
        TIMED.all(self.0)?.iter().try_for_each(|timed| self.keep_end(timed))
    }
}
