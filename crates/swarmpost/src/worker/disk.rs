//! The room that mail takes on the device: `delete` and `disk-budget`.

use std::time::{Duration, Instant};

use clap::Args;
use indicatif::DecimalBytes;
use serde_json::json;
use swarmpost_client::social::InputError;
use swarmpost_client::{Client, DiskBudget, Entry, Error, Row, Tx};

use super::{session::Session, words::count};

const MEGABYTE: u64 = 1_000_000;
const ERASE_WAIT: Duration = Duration::from_secs(2);
const ERASE_LOOK_GAP: Duration = Duration::from_millis(20);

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
    let conversation = delete.conversation.map(|who| client.read(|tx| tx.look_up(&who))).transpose()?;
    let rows = match (&conversation, delete.row) {
        (Some(key), _) => client.read(|tx| tx.rows_of(key))?,
        (None, row) => row.into_iter().map(Row).collect(),
    };
    // Mail that has yet to go is only ever given up by name.
    let unsent = client.read(|tx| tx.outbox_rows())?;
    if let Some(row) = unsent.into_iter().find(|row| rows.binary_search(row).is_ok()) {
        return Err(Error::from(InputError::StillInOutbox(row)).into());
    }
    // `drop` reaches neither a group's mailbox nor a recipient's.
    let is_received = |entry: Entry| !entry.outgoing && entry.mailbox == client.identity().mailbox();
    let is_in_own_mailbox = rows.iter().any(|row| client.read(|tx| tx.entry(*row)).is_ok_and(is_received));
    client.remove_copies(&rows)?;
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
    let erased = is_erased(&client)?;
    if !erased {
        session.output.note("Another program is reading the store, or the disk is full. What you deleted is overwritten as soon as that ends.");
    }
    let (messages, what) = match delete.file {
        true => (0, format!("the file of #{}", rows[0])),
        false => (rows.len(), count(rows.len() as u64, "message")),
    };
    let expiry = match is_in_own_mailbox {
        true => " The swarm keeps received mail until it expires, or you `swarmpost drop` it.",
        false => " The swarm keeps what it has saved until that expires.",
    };
    let text = format!("Deleted {what} from this device.{expiry}");
    session.output.result("deleted", &json!({ "messages": messages, "erased": erased }), text)
}

/// Whether what was deleted has left the store's files, after a wait that others' usual transactions fit into.
fn is_erased(client: &Client) -> Result<bool, Error> {
    let started = Instant::now();
    while !client.read(|tx| tx.is_erased())? {
        if started.elapsed() > ERASE_WAIT {
            return Ok(false);
        }
        std::thread::sleep(ERASE_LOOK_GAP);
    }
    Ok(true)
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
        // Setting the same again fetches what fits now that room has been made.
        if wanted.megabytes.or(wanted.strangers).is_some() {
            tx.set_disk_budget(new)?;
        }
        Ok::<_, Error>((new, tx.disk_budget_used()?))
    })?;
    let fields =
        json!({ "bytes": budget.bytes, "stranger_bytes": budget.stranger_bytes, "used_bytes": used });
    let [used, all, strangers] =
        [used, budget.bytes, budget.stranger_bytes.min(budget.bytes)].map(DecimalBytes);
    let text = format!(
        "Received files and their copies in the home take {used} of {all}, of which strangers' may take {strangers}. Past that, files stay in the swarm until you `swarmpost save` them."
    );
    session.output.result("disk_budget", &fields, text)
}
