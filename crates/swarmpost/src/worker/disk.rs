//! The room that mail takes on the device: `delete` and `disk-budget`.

use clap::Args;
use indicatif::DecimalBytes;
use serde_json::json;
use swarmpost_client::social::{FileState, InputError};
use swarmpost_client::{Client, DiskBudget, Error, Row, Tx};

use super::{files, session::Session, words::count};

const MEGABYTE: u64 = 1_000_000;

#[derive(Args)]
pub struct Delete {
    /// The message's number, from `fetch` or `history`
    #[arg(required_unless_present = "conversation")]
    row: Option<i64>,
    /// Delete only its file, and keep its text
    #[arg(long)]
    file: bool,
    /// Delete every message with this person or group
    #[arg(long, value_name = "WHO", conflicts_with_all = ["row", "file"])]
    conversation: Option<String>,
}

#[derive(Args)]
pub struct Budget {
    /// The most that received files may take, in megabytes
    megabytes: Option<u32>,
    /// The most of that for files from strangers
    #[arg(long, value_name = "MEGABYTES")]
    strangers: Option<u32>,
}

pub fn delete(session: &Session, delete: Delete) -> anyhow::Result<()> {
    let client = session.offline()?;
    let conversation = delete.conversation.map(|who| client.read(|tx| tx.resolve(&who))).transpose()?;
    let rows = match (&conversation, delete.row) {
        (Some(key), _) => client.read(|tx| tx.rows_of(key))?,
        (None, row) => row.into_iter().map(Row).collect(),
    };
    // Mail that has yet to go is only ever given up by name.
    let unsent = client.read(|tx| tx.outbox_rows())?;
    if let Some(row) = unsent.into_iter().find(|row| rows.binary_search(row).is_ok()) {
        return Err(Error::from(InputError::StillInOutbox(row)).into());
    }
    // The copies go first: once the store has forgotten a file, nothing could tell which they are.
    rows.iter().try_for_each(|row| delete_copies(session, &client, *row))?;
    // Closing the gap that a file leaves takes up to its size in the store's log, so files go one at a time.
    for &row in rows.iter().filter(|_| conversation.is_some()) {
        if client.read(|tx| tx.entry(row)).is_ok_and(|entry| entry.parts > 0) {
            client.write(|tx| tx.delete(row))?;
        }
    }
    client.write(|tx: &Tx| match conversation {
        Some(key) => tx.delete_conversation(&key).map(drop),
        None if delete.file => tx.delete_file(rows[0]),
        None => tx.delete(rows[0]),
    })?;
    let (messages, what) = match delete.file {
        true => (0, format!("the file of #{}", rows[0])),
        false => (rows.len(), count(rows.len() as u64, "message")),
    };
    let text = format!(
        "Deleted {what} from this device. The swarm keeps received mail until it expires, or you `swarmpost drop` it."
    );
    session.output.result("deleted", &json!({ "messages": messages }), text)
}

/// Removes what `fetch` or `save` wrote of a message's file in the home.
fn delete_copies(session: &Session, client: &Client, row: Row) -> anyhow::Result<()> {
    let found = client.read(|tx| {
        let file = tx.line(tx.entry(row)?)?.file.filter(|file| file.state == FileState::Here);
        file.map(|file| Ok((file.name, tx.content(row)?.data))).transpose()
    });
    match found {
        Ok(Some((name, data))) => files::remove_copies(&files::default_folder(session), &name, &data),
        // A damaged message can still be deleted.
        Ok(None) | Err(Error::Damaged(_) | Error::Unpack) => Ok(()),
        Err(error) => Err(error.into()),
    }
}

pub fn budget(session: &Session, wanted: Budget) -> anyhow::Result<()> {
    let bytes =
        |megabytes: Option<u32>, old| megabytes.map_or(old, |megabytes| u64::from(megabytes) * MEGABYTE);
    let (budget, used) = session.offline()?.write(|tx| {
        let old = tx.disk_budget()?;
        let new = DiskBudget {
            bytes: bytes(wanted.megabytes, old.bytes),
            stranger_bytes: bytes(wanted.strangers, old.stranger_bytes),
        };
        if new != old {
            tx.set_disk_budget(new)?;
        }
        Ok::<_, Error>((new, tx.summary()?.file_bytes))
    })?;
    let fields =
        json!({ "bytes": budget.bytes, "stranger_bytes": budget.stranger_bytes, "used_bytes": used });
    let [used, all, strangers] =
        [used, budget.bytes, budget.stranger_bytes.min(budget.bytes)].map(DecimalBytes);
    let text = format!(
        "Received files take {used} of {all}, of which strangers' may take {strangers}. Past that, files stay in the swarm until you `swarmpost save` them."
    );
    session.output.result("disk_budget", &fields, text)
}
