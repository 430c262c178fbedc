//! Filling a new store from a damaged one: every row that is intact is copied, and then the holes are mended.

mod log;
mod mend;
mod pages;

use std::collections::BTreeMap;
use std::path::PathBuf;

use rusqlite::types::ValueRef;
use serde::Serialize;

pub use log::Log;
pub(super) use pages::PAGE_BYTES;
pub use pages::Wreck;

use crate::{Error, Result, Row, Tx};

/// Left unused if it is not known how many messages are gone, so that none of their rows is used twice.
const ROWS_SKIPPED: u64 = 1_000_000;

/// What a repair kept and lost. A count of losses is `None` if the store's own count was lost too.
///
/// The field names are the JSON of `swarmpost repair`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Salvage {
    /// Where the damaged file is now, unless it was missing.
    #[serde(serialize_with = "lossily")]
    pub set_aside: Option<PathBuf>,
    /// Messages that were kept, counting those in the outbox and notices to groups.
    pub messages: u64,
    /// Those of them that are in the outbox.
    pub unsent: u64,
    /// Messages of which nothing is left. Received ones are fetched again, if the swarm still has them.
    pub lost_messages: Option<u64>,
    /// How many of those were in the outbox.
    pub lost_unsent: Option<u64>,
    /// People and groups whose name, and any block, is lost.
    pub lost_names: Option<u64>,
    /// Messages that were in the outbox and lost a part or their last copy, so that they are now [`crate::State::Failed`].
    pub failed: Vec<Row>,
    /// Messages in the outbox of which only the ciphertext is left. They are still sent.
    pub unreadable: Vec<Row>,
    /// Messages sent earlier whose attachment is no longer on the device.
    pub lost_files: Vec<Row>,
    /// Received messages whose attachment is fetched again, if the swarm still has it.
    pub refetched_files: Vec<Row>,
    /// The names of groups whose keys are lost.
    pub lost_keys: Vec<String>,
    /// The names of groups that this worker administers, and whose list of members may not be whole.
    pub lost_members: Vec<String>,
}

impl Salvage {
    /// Whether it is certain that nothing was lost.
    pub fn is_whole(&self) -> bool {
        let (set_aside, messages, unsent, none) =
            (self.set_aside.clone(), self.messages, self.unsent, Some(0));
        let (lost_messages, lost_unsent, lost_names) = (none, none, none);
        *self
            == Self { set_aside, messages, unsent, lost_messages, lost_unsent, lost_names, ..Self::default() }
    }
}

/// A path need not be UTF-8.
fn lossily<S: serde::Serializer>(path: &Option<PathBuf>, to: S) -> Result<S::Ok, S::Error> {
    path.as_ref().map(|path| path.to_string_lossy()).serialize(to)
}

impl Tx<'_> {
    /// Fills this store, which has only its empty tables, from `wreck`.
    pub fn salvage(&self, wreck: &Wreck) -> Result<Salvage> {
        let tally = self.copy_intact_rows(wreck)?;
        let missing = |table: &str, found: &str| {
            let found = self.count(found)?;
            Ok::<_, Error>(tally.get(table).map(|had| had.saturating_sub(found)))
        };
        let messages = missing("messages", "messages")?;
        let unsent = missing("outbox", "messages WHERE outgoing AND phase = 0")?;
        let keys_whole = missing("epochs", "epochs")? == Some(0);
        let members_whole = missing("members", "members")? == Some(0);
        let mut salvage =
            Salvage { lost_names: missing("conversations", "conversations")?, ..Salvage::default() };

        let sql = "SELECT coalesce(max(row), 0) FROM (
                       SELECT row FROM messages UNION ALL SELECT row FROM outbox
                       UNION ALL SELECT row FROM seen UNION ALL SELECT row FROM parts
                   )";
        self.use_rows_after(self.value::<i64>(sql, [])? + messages.unwrap_or(ROWS_SKIPPED) as i64)?;
        self.start_afresh()?;
        self.remake_keys(keys_whole, members_whole)?;
        let remade = self.remake_records(&mut salvage)?;
        [salvage.lost_messages, salvage.lost_unsent] =
            [messages, unsent].map(|lost| lost.map(|lost| lost.saturating_sub(remade)));
        self.mend_outbox(wreck.is_mixed(), &mut salvage)?;
        self.drop_orphans()?;
        // Before the repair queues any notice of its own.
        (salvage.messages, salvage.unsent) = (self.count("messages")?, self.count("outbox")?);
        self.mend_groups(keys_whole, members_whole, &mut salvage)?;
        self.mend_history(&mut salvage)?;
        if !keys_whole || salvage.lost_messages != Some(0) || salvage.lost_names != Some(0) {
            self.read_everything_again()?;
        }
        Ok(salvage)
    }

    /// Returns how many rows the damaged store said that its tables had.
    fn copy_intact_rows(&self, wreck: &Wreck) -> Result<BTreeMap<String, u64>> {
        let (tables, mut tally) = (self.tables()?, BTreeMap::new());
        for cell in wreck.cells() {
            let Some(mut row) = cell.values() else { continue };
            let Some(table) = tables.iter().find(|table| table.vouches_for(self, &row)) else { continue };
            row.pop();
            if let ("tally", [ValueRef::Text(name), ValueRef::Integer(count)]) = (&*table.name, &row[..]) {
                tally.insert(String::from_utf8_lossy(name).into_owned(), *count as u64);
                continue;
            }
            let sql =
                format!("INSERT OR IGNORE INTO {} VALUES ({})", table.name, vec!["?"; row.len()].join(","));
            self.execute(&sql, rusqlite::params_from_iter(row))?;
        }
        Ok(tally)
    }

    fn count(&self, table: &str) -> Result<u64> {
        Ok(self.value::<i64>(&format!("SELECT count(*) FROM {table}"), [])? as u64)
    }
}
