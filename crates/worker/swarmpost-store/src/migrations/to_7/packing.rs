//! Messages that wait to be packed move out of the settings.

use swarmpost_base::PublicKey;

use super::Step;
use crate::{Result, Setting, Transaction};

pub(crate) const STEP: Step = Step { schema: include_str!("packing.sql"), tallied: &["originals"], convert };

type Listed = (u64, PublicKey, String, Option<String>, bool, u64, u32, u8, Option<(String, bool)>);

/// The last place that was used, and each message.
const LIST: Setting<(u64, Vec<Listed>)> = Setting::new("unqueued");

fn convert(tx: &Transaction) -> Result<()> {
    for listed in tx.setting(LIST)?.unwrap_or_default().1 {
        tx.run("INSERT OR IGNORE INTO packing VALUES (?, ?)", (listed.0 as i64, tx.seal(&listed)))?;
    }
    Ok(tx.sql().execute_batch(
        "INSERT OR IGNORE INTO originals SELECT CAST(substr(name, 10) AS INTEGER), sealed FROM settings WHERE name LIKE 'unqueued %';
         DELETE FROM settings WHERE name LIKE 'unqueued%' OR name = 'resent files';
         DELETE FROM tally WHERE name = 'unqueued'",
    )?)
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use rand::SeedableRng;
    use swarmpost_base::Random;

    use super::*;
    use crate::migrations::MIGRATIONS;
    use crate::{Database, Preparation, Problem, Unqueued, Vault};

    #[test]
    fn a_photo_that_waited_for_an_answer_still_does_after_the_upgrade() {
        let connection = rusqlite::Connection::open_in_memory().unwrap();
        let database =
            Database::new(connection, Vault::new(&[0; 32]), &mut Random::seed_from_u64(1)).unwrap();
        let written = Unqueued {
            id: 12,
            conversation: PublicKey([1; 32]),
            text: "The well".into(),
            file_name: Some("well.jpg".into()),
            urgent: true,
            bytes: 300,
            preparation: Preparation::Original,
            tries: 0,
            problem: None,
        };
        let problem = Some(Problem { text: "it has a location".into(), is_location: true });
        let listed = Unqueued { tries: 1, problem, ..written.clone() };
        let original = (written, "The well".to_owned(), Bytes::from(vec![7; 292]));
        let tx = database.write().unwrap();
        MIGRATIONS[4].to.create(tx.sql()).unwrap();
        tx.set_setting(Setting::new("unqueued"), &(12u64, vec![&listed])).unwrap();
        tx.set_setting(Setting::new("unqueued 12"), &original).and_then(|()| tx.commit()).unwrap();

        database.migrate().unwrap();

        let tx = database.read().unwrap();
        tx.check_integrity().unwrap();
        assert_eq!(tx.packing().list().unwrap(), [listed]);
        assert_eq!(
            tx.packing().original(12).unwrap(),
            Some((original.0, original.1, original.2, Default::default()))
        );
    }
}
