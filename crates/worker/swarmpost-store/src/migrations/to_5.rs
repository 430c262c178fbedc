//! From version 4, which release 0.3.0 wrote.
//!
//! A repair comes this way too, so any row may be missing. It does so even for a later store, if it finds no row of a
//! table that is new or changed.

use super::{TALLIED_IN_3_AND_4, VERSION_5};
use crate::{Result, Transaction};

pub(super) fn convert(tx: &Transaction) -> Result<()> {
    // A table that has been set aside is counted as it is copied back.
    for table in VERSION_5.tallied.iter().filter(|table| !TALLIED_IN_3_AND_4.contains(table)) {
        tx.run(&format!("UPDATE tally SET count = (SELECT count(*) FROM {table}) WHERE name = ?"), [table])?;
    }
    // Version 4 did not list the files that it wrote out.
    tx.run("INSERT INTO copies VALUES (?, x'')", [tx.messages().last_row()?])
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use swarmpost_base::{MessageId, PublicKey, Random, WallTime};

    use crate::mailboxes::mailbox_id;
    use crate::migrations::MIGRATIONS;
    use crate::{Body, Database, Record, Row, Setting, Stage, To, Vault};

    #[test]
    fn queued_mail_and_settings_outlive_the_upgrade() {
        upgrade_from(4);
        upgrade_from(5);
        upgrade_from(6);
    }

    fn upgrade_from(version: u32) {
        let connection = rusqlite::Connection::open_in_memory().unwrap();
        let database =
            Database::new(connection, Vault::new(&[0; 32]), &mut Random::seed_from_u64(1)).unwrap();
        let record = Record {
            mailbox: mailbox_id([1; 32]),
            id: MessageId([2; 16]),
            from: PublicKey([3; 32]),
            device: 4,
            sequence: 5,
            written_at: WallTime(6),
            stored_at: WallTime(6),
            saved_at: None,
            endorsers: Vec::new(),
            purpose: Default::default(),
            body: Body::Group("event".into()),
            to: Some(To::Person),
        };
        let tx = database.write().unwrap();
        MIGRATIONS[version as usize - 2].to.create(tx.sql()).unwrap();
        let values = ([1; 32], tx.seal(&record));
        tx.run("INSERT INTO messages VALUES (7, ?, 1, x'', 0, NULL, 0, 0, 0, ?, 0)", values.clone()).unwrap();
        tx.run("INSERT INTO outbox VALUES (1, 7, ?1, 0, 0, 1, NULL, 0, 0, 0, ?2, ?1, 0)", values).unwrap();
        assert_eq!(tx.version().unwrap(), version);
        tx.set_setting(Setting::new("name"), &"Ada").and_then(|()| tx.commit()).unwrap();

        database.migrate().unwrap();

        let tx = database.read().unwrap();
        tx.check_integrity().unwrap();
        assert_eq!(tx.version().unwrap(), Database::VERSION);
        assert_eq!(tx.messages().get(Row(7)).unwrap().unwrap().record.id, record.id);
        assert_eq!(tx.outbox().get(Row(7)).unwrap().unwrap().stage, Stage::Unknown);
        assert_eq!(tx.messages().next_row().unwrap(), Row(8));
        assert_eq!([7, 8].map(|row| tx.copies().is_unlisted(Row(row)).unwrap()), [version == 4, false]);
        assert_eq!(tx.setting::<String>(Setting::new("name")).unwrap().as_deref(), Some("Ada"));
    }
}
