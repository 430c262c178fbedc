//! The store's tables: making them, and checking that they are whole.

use std::collections::BTreeSet;

use rusqlite::{Connection, functions::FunctionFlags, types::ValueRef};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::migrations::{STEPS, Step, VERSION_5, version_after};
use crate::{Error, Result, Transaction};

/// The header's application ID is this plus the version, so that a flipped bit does not pass for a later release.
pub(crate) const APPLICATION: u32 = u32::from_be_bytes(*b"SP\0\0");

/// What an update of a damaged row is stopped with.
pub(crate) const FAILS_CHECK: &str = "fails its check";

/// The tables of one version.
#[derive(Clone, Copy)]
pub(crate) struct Layout {
    pub version: u32,
    pub schema: &'static str,
    /// The tables of `schema` whose rows `tally` counts.
    pub tallied: &'static [&'static str],
    /// What has changed since `schema`.
    pub steps: &'static [Step],
}

pub(crate) const CURRENT: Layout = Layout::after(STEPS);

/// A table's name, and its columns other than `sum`.
#[derive(PartialEq)]
pub(crate) struct Table {
    pub name: String,
    pub columns: Vec<String>,
}

impl Table {
    /// Keeps a damaged row from being updated, which would give it a fresh checksum.
    fn guard(&self, sql: &Connection) -> Result<()> {
        let (name, values) = (&self.name, self.columns.join(", old."));
        // A damaged message fails whenever it is read, and need not hold up the others.
        let stop = match &name[..] {
            "messages" => "IGNORE".to_owned(),
            _ => format!("ABORT, 'a row of its {name} {FAILS_CHECK}'"),
        };
        Ok(sql.execute_batch(&format!(
            "CREATE TRIGGER {name}_UPDATE BEFORE UPDATE ON {name} WHEN old.sum IS NOT checksum('{name}', old.{values})
             BEGIN SELECT raise({stop}); END"
        ))?)
    }

    /// Whether `row`, which is every column and then `sum`, is an intact row of this table.
    pub(crate) fn vouches_for(&self, tx: &Transaction, row: &[ValueRef]) -> bool {
        let Some((&ValueRef::Integer(sum), values)) = row.split_last() else { return false };
        // An update sums whatever is there, so only its seal shows damage that an update has come after.
        let opens = |(column, value): (&String, &ValueRef)| {
            column != "sealed" || value.as_blob().is_ok_and(|sealed| tx.database.vault.is_authentic(sealed))
        };
        values.len() == self.columns.len()
            && sum == checksum([self.name.as_str().into()].into_iter().chain(values.iter().copied()))
            && self.columns.iter().zip(values).all(opens)
    }
}

/// Gives a connection the function that the tables are defined with.
pub(crate) fn prepare(connection: &Connection) -> Result<()> {
    let flags = FunctionFlags::SQLITE_DETERMINISTIC | FunctionFlags::SQLITE_INNOCUOUS;
    Ok(connection.create_scalar_function("checksum", -1, flags, |call| {
        Ok(checksum((0..call.len()).map(|index| call.get_raw(index))))
    })?)
}

/// Whether the columns of `found` from `first` on, which are all of a row of `table`, agree with their checksum.
pub(crate) fn is_intact(table: &str, found: &rusqlite::Row, first: usize) -> bool {
    let values = Vec::from_iter((first..).map_while(|at| found.get_ref(at).ok()));
    values.split_last().is_some_and(|(sum, values)| {
        *sum == ValueRef::Integer(checksum([table.into()].into_iter().chain(values.iter().copied())))
    })
}

fn checksum<'a>(values: impl Iterator<Item = ValueRef<'a>>) -> i64 {
    let chain = |sum: u64, value| match value {
        ValueRef::Integer(number) => xxh3_64_with_seed(&number.to_le_bytes(), sum),
        ValueRef::Text(bytes) => xxh3_64_with_seed(bytes, sum ^ 1),
        ValueRef::Blob(bytes) => xxh3_64_with_seed(bytes, sum ^ 2),
        ValueRef::Null => xxh3_64_with_seed(&[], sum ^ 3),
        ValueRef::Real(number) => xxh3_64_with_seed(&number.to_le_bytes(), sum ^ 4),
    };
    values.fold(0, chain) as i64
}

impl Layout {
    pub(crate) const fn after(steps: &'static [Step]) -> Self {
        Self { version: version_after(steps.len()), steps, ..VERSION_5 }
    }

    /// Makes the tables, empty.
    pub(crate) fn create(&self, sql: &Connection) -> Result<()> {
        sql.execute_batch(self.schema)?;
        self.steps.iter().try_for_each(|step| sql.execute_batch(step.schema))?;
        for table in self.tallied_in(sql)? {
            sql.execute_batch(&format!("INSERT INTO tally VALUES ('{table}', 0)"))?;
            for (change, step) in [("INSERT", "+ 1"), ("DELETE", "- 1")] {
                sql.execute_batch(&format!(
                    "CREATE TRIGGER {table}_{change} AFTER {change} ON {table}
                     BEGIN UPDATE tally SET count = count {step} WHERE name = '{table}'; END"
                ))?;
            }
        }
        if self.version >= 5 {
            tables(sql)?.iter().try_for_each(|table| table.guard(sql))?;
        }
        self.mark(sql)
    }

    /// The tables whose rows are counted, but for those that a step has dropped from `sql`.
    pub(crate) fn tallied_in(&self, sql: &Connection) -> Result<Vec<&'static str>> {
        let tables = tables(sql)?;
        let tallied = self.tallied.iter().chain(self.steps.iter().flat_map(|step| step.tallied));
        Ok(tallied.copied().filter(|name| tables.iter().any(|table| table.name == *name)).collect())
    }

    /// Writes the version in the header, and the count of its steps in `tally`.
    pub(crate) fn mark(&self, sql: &Connection) -> Result<()> {
        if self.version >= 7 {
            sql.execute("INSERT OR REPLACE INTO tally VALUES ('steps', ?)", [self.steps.len() as i64])?;
        }
        sql.pragma_update(None, "user_version", self.version)?;
        Ok(sql.pragma_update(None, "application_id", APPLICATION + self.version)?)
    }

    /// An empty database of this version, to compare another with.
    pub(crate) fn model(&self) -> Result<Connection> {
        let model = Connection::open_in_memory()?;
        prepare(&model).and_then(|()| self.create(&model)).map(|()| model)
    }
}

impl Transaction<'_> {
    /// Checks the database's structure, and every row against its checksum and its seal. It reads all of the store.
    pub fn check_integrity(&self) -> Result<()> {
        let damaged = |what: &str| Err(Error::Damaged(what.into()));
        let [ours, model] = [self.sql(), &CURRENT.model()?].map(definitions);
        if ours?.into_iter().collect::<BTreeSet<_>>() != model?.into_iter().collect() {
            return damaged("the definitions of its tables have changed");
        }
        // SQLite defines the table of row numbers itself. With a letter in the other case, it can be read but not added to.
        let sql = "SELECT EXISTS (SELECT 1 FROM sqlite_schema WHERE sql = 'CREATE TABLE sqlite_sequence(name,seq)')";
        if !self.value::<bool>(sql, [])? {
            return damaged("the definition of its row numbers has changed");
        }
        self.messages().last_row()?;
        let report: String = self.value("PRAGMA integrity_check(1)", [])?;
        if report != "ok" {
            return damaged(&report);
        }
        // That check passes an empty index whose page has turned from a leaf into a branch. Using the index does not.
        let sql = "SELECT tbl_name, name, coalesce(sql, '') FROM sqlite_schema WHERE type = 'index'";
        for (table, index, sql) in
            self.rows(sql, [], |found| Ok(<(String, String, String)>::try_from(found)?))?
        {
            let filter = sql.split_once(" WHERE ").map_or("1", |(_, filter)| filter);
            self.value::<bool>(
                &format!("SELECT EXISTS (SELECT 1 FROM {table} INDEXED BY {index} WHERE {filter})"),
                [],
            )?;
        }
        tables(self.sql())?.iter().try_for_each(|table| self.check_rows(table))?;
        CURRENT.tallied_in(self.sql())?.iter().try_for_each(|table| self.check_tally(table))
    }

    /// Checks that one table's indexes agree with it.
    pub fn check_indexes(&self, table: &str) -> Result<()> {
        let report: String = self.value(&format!("PRAGMA integrity_check({table})"), [])?;
        if report == "ok" { Ok(()) } else { Err(Error::Damaged(report)) }
    }

    pub(crate) fn check_rows(&self, table: &Table) -> Result<()> {
        let mut statement = self.sql().prepare(&format!("SELECT * FROM {}", table.name))?;
        let mut rows = statement.query([])?;
        while let Some(row) = rows.next()? {
            let values: Vec<_> =
                (0..=table.columns.len()).map(|at| row.get_ref(at)).collect::<Result<_, _>>()?;
            if !table.vouches_for(self, &values) {
                return Err(Error::Damaged(format!("a row of its {} fails its check", table.name)));
            }
        }
        Ok(())
    }

    pub(crate) fn check_tally(&self, table: &str) -> Result<()> {
        let sql = format!("SELECT count(*) IS (SELECT count FROM tally WHERE name = ?) FROM {table}");
        let agrees: bool = self.value(&sql, [table])?;
        agrees.then_some(()).ok_or_else(|| Error::Damaged(format!("some of its {table} are missing")))
    }
}

pub(crate) fn tables(sql: &Connection) -> Result<Vec<Table>> {
    let mut names =
        sql.prepare("SELECT name FROM sqlite_schema WHERE type = 'table' AND name != 'sqlite_sequence'")?;
    let mut columns = sql.prepare("SELECT name FROM pragma_table_info(?)")?;
    let tables = names.query_and_then([], |found| {
        let name: String = found.get(0)?;
        let columns = columns.query_map([&name], |found| found.get(0))?.collect::<Result<_, _>>()?;
        Ok(Table { name, columns })
    })?;
    tables.collect()
}

/// A table, index or trigger.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Definition {
    pub name: String,
    pub kind: String,
    pub table: String,
    /// Without comments and spacing, which may change within a version.
    text: String,
}

/// In the order in which they were made.
pub(crate) fn definitions(sql: &Connection) -> Result<Vec<Definition>> {
    let mut statement = sql.prepare(
        "SELECT name, type, tbl_name, CAST(sql AS BLOB) FROM sqlite_schema
         WHERE sql NOT NULL AND name != 'sqlite_sequence' ORDER BY rowid",
    )?;
    let definitions = statement.query_and_then([], |found| {
        let (name, kind, table, text) = <(_, _, _, Vec<u8>)>::try_from(found)?;
        let text = String::from_utf8_lossy(&text);
        let text =
            text.lines().flat_map(|line| line.split("--").take(1)).flat_map(str::split_whitespace).collect();
        Ok(Definition { name, kind, table, text })
    })?;
    definitions.collect()
}
