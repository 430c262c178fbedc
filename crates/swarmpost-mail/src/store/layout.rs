//! The store's tables: making them, bringing older ones up to date, and checking that they are whole.

use rusqlite::{Connection, functions::FunctionFlags, types::ValueRef};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Error, Result, Tx, social};

const VERSION: u32 = 2;
/// The header's application ID is this plus the version, so that a flipped bit does not pass for a later release.
const APPLICATION: u32 = u32::from_be_bytes(*b"SP\0\0");
/// The tables whose rows `tally` counts.
const TALLIED: [&str; 5] = ["messages", "outbox", "conversations", "epochs", "members"];

/// A table's name, and its columns other than `sum`.
pub(super) struct Table {
    pub name: String,
    pub columns: Vec<String>,
}

impl Table {
    /// Whether `row`, which is every column and then `sum`, is an intact row of this table.
    pub(super) fn vouches_for(&self, tx: &Tx, row: &[ValueRef]) -> bool {
        let Some((&ValueRef::Integer(sum), values)) = row.split_last() else { return false };
        // An update sums whatever is there, so only its seal shows damage that an update has come after.
        let opens = |(column, value): (&String, &ValueRef)| {
            column != "sealed" || value.as_blob().is_ok_and(|sealed| tx.store.vault.is_authentic(sealed))
        };
        values.len() == self.columns.len()
            && sum == checksum([self.name.as_str().into()].into_iter().chain(values.iter().copied()))
            && self.columns.iter().zip(values).all(opens)
    }
}

/// Gives a connection the function that the tables are defined with.
pub(super) fn prepare(connection: &Connection) -> Result<()> {
    let flags = FunctionFlags::SQLITE_DETERMINISTIC | FunctionFlags::SQLITE_INNOCUOUS;
    Ok(connection.create_scalar_function("checksum", -1, flags, |call| {
        Ok(checksum((0..call.len()).map(|index| call.get_raw(index))))
    })?)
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

/// Makes the tables, empty.
pub(super) fn create(sql: &Connection) -> Result<()> {
    sql.execute_batch(include_str!("schema.sql"))?;
    sql.execute_batch(social::SCHEMA)?;
    for table in TALLIED {
        sql.execute_batch(&format!("INSERT INTO tally VALUES ('{table}', 0)"))?;
        for (change, step) in [("INSERT", "+ 1"), ("DELETE", "- 1")] {
            sql.execute_batch(&format!(
                "CREATE TRIGGER {table}_{change} AFTER {change} ON {table}
                 BEGIN UPDATE tally SET count = count {step} WHERE name = '{table}'; END"
            ))?;
        }
    }
    sql.pragma_update(None, "user_version", VERSION)?;
    Ok(sql.pragma_update(None, "application_id", APPLICATION + VERSION)?)
}

impl Tx<'_> {
    /// Checks the database's structure, and every row against its checksum and its seal. It reads all of the store.
    pub fn check_integrity(&self) -> Result<()> {
        let damaged = |what: &str| Err(Error::Damaged(what.into()));
        let model = Connection::open_in_memory()?;
        prepare(&model).and_then(|()| create(&model))?;
        if definitions(self.sql())? != definitions(&model)? {
            return damaged("the definitions of its tables have changed");
        }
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
        for table in self.tables()? {
            let mut statement = self.sql().prepare(&format!("SELECT * FROM {}", table.name))?;
            let mut rows = statement.query([])?;
            while let Some(row) = rows.next()? {
                let values: Vec<_> = (0..=table.columns.len()).map(|at| row.get_ref_unwrap(at)).collect();
                if !table.vouches_for(self, &values) {
                    return damaged(&format!("a row of its {} fails its check", table.name));
                }
            }
        }
        for table in TALLIED {
            let sql = format!("SELECT count(*) IS (SELECT count FROM tally WHERE name = ?) FROM {table}");
            if !self.value::<bool>(&sql, [table])? {
                return damaged(&format!("some of its {table} are missing"));
            }
        }
        Ok(())
    }

    pub(super) fn tables(&self) -> Result<Vec<Table>> {
        let sql = "SELECT name FROM sqlite_schema WHERE type = 'table' AND name != 'sqlite_sequence'";
        let describe = |name: String| {
            Ok(Table { columns: self.column("SELECT name FROM pragma_table_info(?)", [&name])?, name })
        };
        self.column(sql, [])?.into_iter().map(describe).collect()
    }

    /// Whether the tables are this release's. If not, [`Tx::upgrade`] makes them so.
    pub(super) fn is_current(&self) -> Result<bool> {
        let [version, application] =
            ["user_version", "application_id"].map(|name| self.value::<i64>(&format!("PRAGMA {name}"), []));
        match (version? as u32, application? as u32) {
            (0, _) => Err(Error::Damaged("it is empty".into())),
            (1, 0) => Ok(false),
            (version, application) if application != APPLICATION.wrapping_add(version) => {
                Err(Error::Damaged("its header has changed".into()))
            }
            (VERSION, _) => Ok(true),
            (later, _) => Err(Error::StoreVersion(later)),
        }
    }

    /// Version 1 had no checksums. SQLite cannot add a stored column, so each table is copied.
    pub(super) fn upgrade(&self) -> Result<()> {
        if self.is_current()? {
            return Ok(());
        }
        let (old, run) = (self.tables()?, |sql: String| self.sql().execute_batch(&sql));
        let last_row =
            self.value("SELECT coalesce(max(seq), 0) FROM sqlite_sequence WHERE name = 'messages'", [])?;
        for index in
            self.column::<String>("SELECT name FROM sqlite_schema WHERE type = 'index' AND sql NOT NULL", [])?
        {
            run(format!("DROP INDEX {index}"))?;
        }
        old.iter()
            .try_for_each(|Table { name, .. }| run(format!("ALTER TABLE {name} RENAME TO old_{name}")))?;
        create(self.sql())?;
        for Table { name, columns } in old {
            let columns = columns.join(", ");
            run(format!("INSERT INTO {name} ({columns}) SELECT * FROM old_{name}; DROP TABLE old_{name}"))?;
        }
        self.use_rows_after(last_row)
    }

    /// Keeps new messages from taking the rows of ones that are gone.
    pub(super) fn use_rows_after(&self, last: i64) -> Result<()> {
        self.execute("DELETE FROM sqlite_sequence WHERE name = 'messages'", [])?;
        self.execute("INSERT INTO sqlite_sequence VALUES ('messages', ?)", [last]).map(drop)
    }
}

/// Without comments and spacing, which may change within a version.
fn definitions(sql: &Connection) -> Result<Vec<String>> {
    let mut statement =
        sql.prepare("SELECT CAST(sql AS BLOB) FROM sqlite_schema WHERE sql NOT NULL ORDER BY name")?;
    let tidy = |text: Vec<u8>| {
        let text = String::from_utf8_lossy(&text);
        text.lines().flat_map(|line| line.split("--").take(1)).flat_map(str::split_whitespace).collect()
    };
    Ok(statement.query_map([], |row| row.get(0).map(tidy))?.collect::<Result<_, _>>()?)
}
