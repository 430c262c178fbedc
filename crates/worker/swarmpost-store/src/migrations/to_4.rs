//! From version 3, which release 0.2.0 wrote.
//!
//! A repair comes this way too, so any row may be missing.

use swarmpost_base::PublicKey;

use crate::layout;
use crate::mailboxes::mailbox_id;
use crate::{Result, Transaction};

pub(super) fn convert(tx: &Transaction) -> Result<()> {
    blind_posters(tx)?;
    // Version 3 counted an archive again each time that it was replaced.
    tx.run(
        "UPDATE tally SET count = (SELECT count(*) FROM group_archives) WHERE name = 'group_archives'",
        [],
    )?;
    rows_ahead(tx)
}

/// Version 3 kept the rows set aside with their pages, and displayed each message as if its row were its time.
fn rows_ahead(tx: &Transaction) -> Result<()> {
    tx.sql().execute_batch(
        "INSERT INTO reserved SELECT mailbox, through, rows, last_row, 0 FROM old_pages_ahead;
         UPDATE messages SET display = display + row * 256 WHERE row >= (SELECT min(row) FROM early)",
    )?;
    tx.display().catch_up()
}

/// Version 3 kept each sender's address beside the mailbox. Emptying a table also wipes what its pages held before.
fn blind_posters(tx: &Transaction) -> Result<()> {
    // A new row gets a fresh checksum, which would hide damage for good.
    let is_rewritten = |name: &str| ["seen", "sequences", "plain_addresses"].contains(&name);
    let tables = layout::tables(tx.sql())?;
    tables.iter().filter(|table| is_rewritten(&table.name)).try_for_each(|table| tx.check_rows(table))?;
    let sql =
        "SELECT sender, mailbox, device, lowest, highest, count FROM sequences WHERE length(sender) = 32";
    let met = tx.rows(sql, [], |found| Ok(<([u8; 32], _, _, i64, i64, i64)>::try_from(found)?))?;
    tx.sql().execute_batch(
        "CREATE TEMP TABLE a AS SELECT iif(length(name) = 16, blind(name), name) AS name, row FROM seen;
         CREATE TEMP TABLE b AS SELECT iif(length(key) = 32, blind(key), key) FROM plain_addresses;
         CREATE TEMP TABLE c AS
             SELECT outgoing, sender, mailbox, device, lowest, highest, count FROM sequences WHERE length(sender) != 32;
         DELETE FROM seen; DELETE FROM plain_addresses; DELETE FROM sequences;
         INSERT OR IGNORE INTO seen SELECT * FROM a ORDER BY name;
         INSERT OR IGNORE INTO plain_addresses SELECT * FROM b;
         INSERT INTO sequences SELECT * FROM c;
         DROP TABLE a; DROP TABLE b; DROP TABLE c",
    )?;
    for (sender, mailbox, device, lowest, highest, count) in met {
        let (source, device) = tx.seen().source(&PublicKey(sender), &mailbox_id(mailbox), device);
        tx.run("INSERT OR IGNORE INTO senders VALUES (blind(?))", [sender])?;
        let sql = "INSERT OR IGNORE INTO sequences VALUES (0, ?, x'', ?, ?, ?, ?)";
        tx.run(sql, (source, device, lowest, highest, count))?;
    }
    tx.erase_after_commit()
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use swarmpost_base::Random;

    use super::*;
    use crate::migrations::MIGRATIONS;
    use crate::{Database, Row, Vault};

    #[test]
    fn a_catch_up_that_was_cut_short_keeps_its_pages_and_the_rows_and_places_set_aside() {
        let (connection, mailbox) = (rusqlite::Connection::open_in_memory().unwrap(), mailbox_id([1; 32]));
        let database =
            Database::new(connection, Vault::new(&[0; 32]), &mut Random::seed_from_u64(1)).unwrap();
        let tx = database.write().unwrap();
        MIGRATIONS[1].to.create(tx.sql()).unwrap();
        // Item 19 has been shown in row 9, between two messages of the worker's.
        let values = (mailbox.as_bytes(), tx.seal("page"));
        tx.run("INSERT INTO pages_ahead VALUES (?, 20, 9, 10, ?)", values.clone()).unwrap();
        tx.run("INSERT INTO early VALUES (9, ?, ?)", values.clone()).unwrap();
        for row in [1, 9, 11] {
            let sql = "INSERT INTO messages VALUES (?3, ?1, ?3 != 9, x'', 0, NULL, ?3 * 65536, 0, 0, ?2, 0)";
            tx.run(sql, (values.0, &values.1, row)).unwrap();
        }
        tx.migrate().and_then(|()| tx.check_integrity()).unwrap();

        let page = tx
            .unseal_first::<String>("SELECT sealed FROM pages_ahead WHERE mailbox = ?", [mailbox.as_bytes()]);
        assert_eq!(page.unwrap().as_deref(), Some("page"));
        assert_eq!(tx.ahead().row_for(&mailbox, 18).unwrap(), Some(Row(8)));
        let [_, latest] = tx.ahead().times_around(&mailbox, Row(8)).unwrap();
        let shown: Vec<i64> = tx.column("SELECT display FROM messages ORDER BY row", []).unwrap();
        let now = tx.display().now(Default::default()).unwrap();
        let order = [shown[0], latest.unwrap().display(Row(8)), shown[1], shown[2], now.display(Row(12))];
        assert!(order.is_sorted_by(|one, next| one < next), "{order:?}");
    }
}
