//! Brings a store of any released version up to date, in one transaction.
//!
//! A step leaves alone each table whose definition is the same, so files are never copied. Any other is set aside as
//! `old_NAME`. What the step's `convert` does not drop is then copied, column by column.

mod steps;
mod to_10;
mod to_3;
mod to_4;
mod to_5;
mod to_7;

use rusqlite::Connection;

use crate::layout::{self, APPLICATION, CURRENT, Layout};
use crate::{Database, Error, Result, Transaction};

pub(crate) use steps::{STEPS, Step, version_after};

/// The way to one layout from the one before.
pub(crate) struct Migration {
    pub to: Layout,
    convert: fn(&Transaction) -> Result<()>,
}

const TALLIED_IN_3_AND_4: &[&str] =
    &["messages", "outbox", "unopened", "conversations", "groups", "group_archives", "epochs", "members"];

pub(crate) const VERSION_5: Layout = Layout {
    version: 5,
    schema: include_str!("schema_5.sql"),
    tallied: &[
        "messages",
        "outbox",
        "unopened",
        "conversations",
        "groups",
        "group_archives",
        "epochs",
        "members",
        "settings",
        "sent",
        "labels",
        "reserved_names",
        "notices",
        "group_events",
        "copies",
    ],
    steps: &[],
};

/// Oldest first.
const MIGRATIONS: [Migration; 5] = [
    Migration {
        to: Layout {
            version: 2,
            schema: include_str!("schema_2.sql"),
            tallied: &["messages", "outbox", "conversations", "epochs", "members"],
            steps: &[],
        },
        // It only added checksums.
        convert: |_| Ok(()),
    },
    Migration {
        to: Layout {
            version: 3,
            schema: include_str!("schema_3.sql"),
            tallied: TALLIED_IN_3_AND_4,
            steps: &[],
        },
        convert: to_3::convert,
    },
    Migration {
        to: Layout {
            version: 4,
            schema: include_str!("schema_4.sql"),
            tallied: TALLIED_IN_3_AND_4,
            steps: &[],
        },
        convert: to_4::convert,
    },
    Migration { to: VERSION_5, convert: to_5::convert },
    // Its tables are the same, but they may hold values and settings that a program of version 5 would misread.
    Migration { to: Layout { version: 6, ..VERSION_5 }, convert: |_| Ok(()) },
];

/// Every migration, oldest first. Version 7 begins with the tables of version 6, and then takes its steps.
pub(crate) fn all() -> impl DoubleEndedIterator<Item = Migration> {
    let begun = Migration { to: Layout::after(&[]), convert: |_| Ok(()) };
    let steps = STEPS.iter().enumerate();
    let steps = steps.map(|(at, step)| Migration { to: Layout::after(&STEPS[..=at]), convert: step.convert });
    // No browser has a store from before version 7, and the web app's first load is spared the code.
    let earlier = if cfg!(target_family = "wasm") { Vec::new() } else { MIGRATIONS.into() };
    earlier.into_iter().chain([begun]).chain(steps)
}

impl Database {
    /// The version of the tables that this release uses.
    pub const VERSION: u32 = CURRENT.version;

    /// Makes the tables this release's, if they are an earlier one's.
    pub fn migrate(&self) -> Result<()> {
        if self.read()?.progress()? == (CURRENT.version, STEPS.len()) {
            return Ok(());
        }
        let tx = self.write()?;
        tx.migrate().and_then(|()| tx.commit())
    }
}

impl Transaction<'_> {
    pub(crate) fn migrate(&self) -> Result<()> {
        let progress = self.progress()?;
        all()
            .filter(|step| (step.to.version, step.to.steps.len()) > progress)
            .try_for_each(|step| self.take_step(&step))
    }

    /// The store's version, and how many of that version's steps it has taken.
    fn progress(&self) -> Result<(u32, usize)> {
        let version = self.version()?;
        let steps = if version < 7 { 0 } else { self.steps_taken()? };
        if steps > STEPS.len() { Err(Error::Version(version)) } else { Ok((version, steps)) }
    }

    fn steps_taken(&self) -> Result<usize> {
        let mut found = self.rows("SELECT * FROM tally WHERE name = 'steps'", [], |found| {
            Ok(layout::is_intact("tally", found, 0).then_some(found.get::<_, i64>(1)? as usize))
        })?;
        found.pop().flatten().ok_or_else(|| Error::Damaged("a row of its tally fails its check".into()))
    }

    fn version(&self) -> Result<u32> {
        let [version, application] =
            ["user_version", "application_id"].map(|name| self.value::<i64>(&format!("PRAGMA {name}"), []));
        match (version? as u32, application? as u32) {
            (0, _) => Err(Error::Damaged("it is empty".into())),
            (1, 0) => Ok(1),
            (version, application) if application != APPLICATION.wrapping_add(version) => {
                Err(Error::Damaged("its header has changed".into()))
            }
            (later, _) if later > CURRENT.version => Err(Error::Version(later)),
            (version, _) => Ok(version),
        }
    }

    fn take_step(&self, step: &Migration) -> Result<()> {
        let (model, last_row) = (step.to.model()?, self.messages().last_row()?);
        self.set_changed_tables_aside(&model)?;
        self.create_missing(&model)?;
        (step.convert)(self)?;
        let tables = layout::tables(self.sql())?;
        for old in &tables {
            let Some(name) = old.name.strip_prefix("old_") else { continue };
            if let Some(new) = tables.iter().find(|table| table.name == name) {
                let shared: Vec<_> =
                    new.columns.iter().filter(|column| old.columns.contains(column)).cloned().collect();
                let shared = shared.join(", ");
                self.sql().execute_batch(&format!(
                    "INSERT INTO {name} ({shared}) SELECT {shared} FROM old_{name}"
                ))?;
            }
            self.sql().execute_batch(&format!("DROP TABLE old_{name}"))?;
        }
        self.messages().use_rows_after(last_row)?;
        step.to.mark(self.sql())
    }

    fn set_changed_tables_aside(&self, model: &Connection) -> Result<()> {
        let (ours, wanted) = (layout::definitions(self.sql())?, layout::definitions(model)?);
        let is_changed = |table: &str| ours.iter().any(|one| one.name == table && !wanted.contains(one));
        for one in
            ours.iter().filter(|one| one.kind != "table" && (is_changed(&one.table) || !wanted.contains(one)))
        {
            self.sql().execute_batch(&format!("DROP {} {}", one.kind, one.name))?;
        }
        let has_checksums = self.version()? > 1;
        for table in layout::tables(self.sql())?.iter().filter(|table| is_changed(&table.name)) {
            let name = &table.name;
            // A copy gets a fresh checksum, which would hide damage for good.
            if has_checksums {
                self.check_rows(table)?;
                if self.tally(name).is_ok() {
                    self.check_tally(name)?;
                    self.run("DELETE FROM tally WHERE name = ?", [name])?;
                }
            }
            self.sql().execute_batch(&format!("ALTER TABLE {name} RENAME TO old_{name}"))?;
        }
        Ok(())
    }

    fn create_missing(&self, model: &Connection) -> Result<()> {
        let ours = layout::definitions(self.sql())?;
        for missing in layout::definitions(model)?.iter().filter(|one| !ours.contains(one)) {
            let sql = "SELECT sql FROM sqlite_schema WHERE name = ?";
            self.sql()
                .execute_batch(&model.query_row(sql, [&missing.name], |found| found.get::<_, String>(0))?)?;
        }
        for name in
            model.prepare("SELECT name FROM tally")?.query_map([], |found| found.get::<_, String>(0))?
        {
            self.run("INSERT OR IGNORE INTO tally VALUES (?, 0)", [name?])?;
        }
        Ok(())
    }
}
