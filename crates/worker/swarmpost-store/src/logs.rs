//! Ties a log to the main file that it continues. SQLite would lay it over any file of the right name, such as a backup.
//!
//! Each commit that may be the first in a log counts it. So the main file alone has the same count as the store, or one less.

use rusqlite::Connection;

use crate::layout::{self, FAILS_CHECK};
use crate::{Error, Result, Transaction};

/// The totals that never fall, as one connection sees them.
#[derive(Clone, Copy, Default)]
pub struct Age {
    logs: i64,
    last_row: i64,
}

impl Age {
    /// It needs no key, and believes no row that is damaged.
    pub fn of(connection: &Connection) -> Result<Self> {
        let (mut age, mut statement) = (Self::default(), connection.prepare("SELECT * FROM tally")?);
        let mut rows = statement.query([])?;
        while let Some(row) = rows.next()? {
            match row.get::<_, String>(0)?.as_str() {
                _ if !layout::is_intact("tally", row, 0) => {
                    return Err(Error::Damaged(format!("a total {FAILS_CHECK}")));
                }
                "logs" => age.logs = row.get(1)?,
                "last row" => age.last_row = row.get(1)?,
                _ => {}
            }
        }
        Ok(age)
    }

    /// Whether a file that once had `earlier` must since have been replaced.
    pub fn is_behind(self, earlier: Self) -> bool {
        self.logs < earlier.logs || self.last_row < earlier.last_row
    }

    /// Whether a main file of this age can have a log that brings it to `whole`.
    pub fn leads_to(self, whole: Self) -> bool {
        (self.logs..=self.logs + 1).contains(&whole.logs)
    }
}

impl Transaction<'_> {
    /// Notes that this may be the first commit in its log. The main file must have every earlier one.
    pub fn count_log(&self) -> Result<()> {
        self.run("INSERT INTO tally VALUES ('logs', 1) ON CONFLICT DO UPDATE SET count = count + 1", [])
    }
}
