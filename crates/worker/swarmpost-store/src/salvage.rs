//! Fills a new store with every intact row of a damaged one, of this version or an earlier.

use std::collections::BTreeMap;

use rusqlite::types::ValueRef;
use swarmpost_base::PublicKey;

use crate::layout::{self, CURRENT, Layout, Table};
use crate::messages::TABLES_BY_ROW;
use crate::migrations::{self, STEPS};
use crate::{Result, Row, Transaction};

/// Left unused if it is not known how many messages are gone, so that none of their numbers is used twice.
const NUMBERS_SKIPPED: u64 = 1_000_000;

/// What may be one row of a damaged store.
pub trait Cell {
    /// Its columns, if it has the shape of a row.
    fn values(&self) -> Option<Vec<ValueRef<'_>>>;
}

/// The totals that a damaged store kept, as far as they are intact.
pub struct Counts(BTreeMap<String, u64>);

impl Counts {
    /// How many rows of a table have not been found, if that is known.
    pub fn missing(&self, tx: &Transaction, table: &str) -> Result<Option<u64>> {
        Ok(self.less(table, tx.count(table)?))
    }

    /// How many of the outbox's messages have not been found, if that is known.
    pub fn missing_unsent(&self, tx: &Transaction) -> Result<Option<u64>> {
        Ok(self.less("outbox", tx.unsent()?.len() as u64))
    }

    fn less(&self, name: &str, found: u64) -> Option<u64> {
        self.0.get(name).map(|had| had.saturating_sub(found))
    }
}

impl Transaction<'_> {
    /// Makes the tables of a new store, and copies into them each of `cells` that its checksum vouches for.
    pub fn salvage<C: Cell, I: Iterator<Item = C>>(&self, cells: impl Fn() -> I) -> Result<Counts> {
        self.layout_of(&cells)?.create(self.sql())?;
        let (tables, mut counts) = (layout::tables(self.sql())?, Counts(BTreeMap::new()));
        for cell in cells() {
            let Some((table, row)) = self.recognise(&tables, &cell) else { continue };
            if let ("tally", [ValueRef::Text(name), ValueRef::Integer(count)]) = (&*table.name, &row[..]) {
                counts.0.insert(String::from_utf8_lossy(name).into_owned(), *count as u64);
                continue;
            }
            let sql =
                format!("INSERT OR IGNORE INTO {} VALUES ({})", table.name, vec!["?"; row.len()].join(","));
            self.execute(&sql, rusqlite::params_from_iter(row))?;
        }
        // A table that the damaged store's version did not have has lost nothing.
        let is_new = |name: &&&str| !tables.iter().any(|table| table.name == **name);
        for name in CURRENT.tallied_in(self.sql())?.iter().filter(is_new) {
            counts.0.entry(name.to_string()).or_default();
        }
        self.migrate()?;
        let unlisted = self.stubs().start_over()? as u64;
        counts.0.entry("outbox".into()).and_modify(|count| *count = count.saturating_sub(unlisted));
        self.skip_lost_numbers(&counts)?;
        self.display().catch_up()?;
        self.feed().clear()?;
        // It may list the words of messages that are lost.
        self.sql().execute_batch("DELETE FROM search_segments; DELETE FROM search_slices")?;
        self.restore_from_outbox()?;
        Ok(counts)
    }

    /// The header may be lost. The count of steps then says which layout it is. Without that too, it is the newest to
    /// have brought in a table of which a row is found.
    fn layout_of<C: Cell, I: Iterator<Item = C>>(&self, cells: impl Fn() -> I) -> Result<Layout> {
        let mut tally = layout::tables(&CURRENT.model()?)?;
        tally.retain(|table| table.name == "tally");
        let counts = cells().filter_map(|cell| match self.recognise(&tally, &cell)?.1[..] {
            [ValueRef::Text(b"steps"), ValueRef::Integer(steps)] => Some(steps as usize),
            _ => None,
        });
        let counted = counts.max().map(|steps| steps.min(STEPS.len()));
        let counted = counted.map(|steps| (migrations::version_after(steps), steps));
        let mut layouts = migrations::all().rev().map(|step| step.to).peekable();
        while let Some(layout) = layouts.next() {
            if counted == Some((layout.version, layout.steps.len())) {
                return Ok(layout);
            }
            let mut own = layout::tables(&layout.model()?)?;
            let other = layout::tables(&layouts.peek().unwrap_or(&migrations::VERSION_5).model()?)?;
            own.retain(|table| !other.contains(table));
            if cells().any(|cell| self.recognise(&own, &cell).is_some()) {
                return Ok(layout);
            }
        }
        Ok(Layout::after(&[]))
    }

    fn recognise<'a>(
        &self,
        tables: &'a [Table],
        cell: &'a impl Cell,
    ) -> Option<(&'a Table, Vec<ValueRef<'a>>)> {
        let mut row = cell.values()?;
        let table = tables.iter().find(|table| table.vouches_for(self, &row))?;
        row.pop().map(|_sum| (table, row))
    }

    fn skip_lost_numbers(&self, counts: &Counts) -> Result<()> {
        let lost = counts.missing(self, "messages")?.unwrap_or(NUMBERS_SKIPPED) as i64;
        let sql = "SELECT coalesce(max(row), 0) FROM (
                       SELECT row FROM messages UNION ALL SELECT row FROM outbox
                       UNION ALL SELECT row FROM seen UNION ALL SELECT row FROM parts
                       UNION ALL SELECT last_row FROM reserved
                   )";
        // Messages that were deleted leave no trace of their rows but the count. An earlier version kept none.
        let found = self.value::<i64>(sql, [])? + lost;
        let last =
            counts.0.get("last row").map_or(found + NUMBERS_SKIPPED as i64, |last| found.max(*last as i64));
        self.messages().use_rows_after(last)?;
        let found: i64 = self.value("SELECT coalesce(max(delivery), 0) FROM messages", [])?;
        let last =
            counts.0.get("deliveries").map_or(found + NUMBERS_SKIPPED as i64, |last| found.max(*last as i64));
        self.run("UPDATE tally SET count = ? WHERE name = 'deliveries'", [last])
    }

    /// A queued message is stored twice, and either copy is enough.
    fn restore_from_outbox(&self) -> Result<()> {
        let sql = "SELECT row, conversation, sealed FROM outbox WHERE row NOT IN (SELECT row FROM messages)";
        for (row, conversation, sealed) in self.rows(sql, [], |found| Ok(found.try_into()?))? {
            self.messages().add(
                row,
                self.display().clock()?,
                &PublicKey(conversation),
                &self.unseal(sealed)?,
            )?;
        }
        self.run(
            "DELETE FROM outbox WHERE row NOT IN (SELECT row FROM messages WHERE outgoing AND phase = 0)",
            [],
        )
    }

    /// The outgoing messages that are under way, whether or not the outbox still lists them.
    pub fn unsent(&self) -> Result<Vec<Row>> {
        self.column("SELECT row FROM messages WHERE outgoing AND phase = 0 ORDER BY row", [])
    }

    /// Puts the outbox in the order written, lost mail first, and removes what belonged to messages that are gone.
    ///
    /// Without its row in `seen`, a message can be delivered again.
    pub fn tidy(&self) -> Result<()> {
        // In two steps, since places must differ at every moment.
        self.sql().execute_batch(
            "UPDATE outbox SET place = -row; UPDATE outbox SET place = -place;
             DELETE FROM pages_ahead; DELETE FROM uploads WHERE row NOT IN (SELECT row FROM outbox)",
        )?;
        self.stubs().restore_places()?;
        TABLES_BY_ROW.iter().try_for_each(|table| {
            self.run(
                &format!("DELETE FROM {table} WHERE row NOT NULL AND row NOT IN (SELECT row FROM messages)"),
                [],
            )
        })
    }
}
