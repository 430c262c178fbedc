//! The room that mail takes on the device: `delete` and `disk-budget`.

use std::time::{Duration, Instant};

use clap::Args;
use indicatif::DecimalBytes;
use serde_json::json;

use swarmpost_client::requests as ask;
use swarmpost_client::social::InputError;
use swarmpost_client::{Downloads, Error, Handle, Home, Row};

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
    let conversation =
        delete.conversation.map(|who| client.call(ask::LookUpCurrent { name: who })).transpose()?;
    let ask::Deletion { files, texts, is_in_own_mailbox } =
        client.call(ask::PlanDeletion { conversation, row: delete.row.map(Row) })?;
    let rows = [&files[..], &texts].concat();
    if client.call(ask::ListUnqueued {})?.iter().any(|one| Some(one.conversation) == conversation) {
        let why =
            "that conversation has a message that was not sent; send or discard it in `swarmpost ui` first";
        return Err(crate::exit::Exit::BadInput.because(why));
    }
    let mut staying = Downloads::of(&session.folder).remove_copies(&client, Some(&rows))?;
    // Nothing goes that has been queued, or has come, since the plan was made.
    let delete_rows = |rows: &[Row]| client.call(ask::Delete { rows: rows.to_vec(), conversation });
    let messages = match conversation {
        Some(_) => files.chunks(1).chain([&texts[..]]).map(delete_rows).sum::<Result<_, _>>()?,
        None if delete.file => client.call(ask::DeleteFile { row: rows[0] }).map(|()| 0)?,
        None if delete_rows(&rows)? == 1 => 1,
        None => return Err(Error::from(InputError::StillInOutbox(rows[0])).into()),
    };
    let is_overwritten = is_erased(&client)?;
    if !is_overwritten {
        session.output.note("Another program is reading the store, or the disk is full. What you deleted is overwritten as soon as that ends.");
    }
    for path in &staying {
        session.output.note(format!(
            "{} has the same contents, and stays: it is your own, or the copy of a message that you have kept.",
            path.display()
        ));
    }
    for path in Home::set_aside(&session.folder) {
        session.output.note(format!(
            "{}, from a repair, may still hold what you deleted. Remove it once you need nothing that the repair lost.",
            path.display()
        ));
        staying.push(path);
    }
    let what = match delete.file {
        true => format!("the file of #{}", rows[0]),
        false => count(messages, "message"),
    };
    let expiry = match is_in_own_mailbox {
        true => " The swarm keeps received mail until it expires, or you `swarmpost drop` it.",
        false => " The swarm keeps what it has saved until that expires.",
    };
    let text = format!("Deleted {what} from this device.{expiry}");
    let erased = is_overwritten && staying.is_empty();
    let staying = Vec::from_iter(staying.iter().map(|path| path.to_string_lossy()));
    session.output.result(
        "deleted",
        &json!({ "messages": messages, "erased": erased, "staying": staying }),
        text,
    )
}

/// Whether what was deleted has left the store's files, after a wait that others' usual transactions fit into.
fn is_erased(client: &Handle) -> Result<bool, Error> {
    let started = Instant::now();
    while !client.call(ask::IsErased {})? {
        if started.elapsed() > ERASE_WAIT {
            return Ok(false);
        }
        std::thread::sleep(ERASE_LOOK_GAP);
    }
    Ok(true)
}

pub fn budget(session: &Session, wanted: Budget) -> anyhow::Result<()> {
    let [bytes, stranger_bytes] =
        [wanted.megabytes, wanted.strangers].map(|megabytes| Some(u64::from(megabytes?) * MEGABYTE));
    let (budget, used) = session.offline()?.call(ask::SetDiskBudget { bytes, stranger_bytes })?;
    let fields =
        json!({ "bytes": budget.bytes, "stranger_bytes": budget.stranger_bytes, "used_bytes": used });
    let [used, all, strangers] =
        [used, budget.bytes, budget.stranger_bytes.min(budget.bytes)].map(DecimalBytes);
    let text = format!(
        "Received files and their copies in the home take {used} of {all}, of which strangers' may take {strangers}. Past that, files stay in the swarm until you `swarmpost save` them."
    );
    session.output.result("disk_budget", &fields, text)
}

#[cfg(test)]
mod tests {
    use swarmpost_client::{Draft, Identity, Message, Options};
    use swarmpost_map::testing::TestNetwork;

    use super::*;

    #[tokio::test]
    async fn mail_that_is_queued_after_a_conversation_was_listed_is_not_deleted_with_it() {
        let (invite, to) = (TestNetwork::new(4, 1, 5, 1).invite, Identity::from_seed([2; 32]).address());
        let offline = Options { online: false, ..Options::default() };
        let client =
            swarmpost_client::Client::in_memory(Identity::from_seed([1; 32]), &invite, offline).unwrap();
        let queue = || client.send(&Draft::to(to, Message::text("text"))).unwrap();
        let listed = [queue(), queue()];
        client.write(|tx| listed.iter().try_for_each(|row| tx.cancel(*row).map(drop))).unwrap();

        client.write(|tx| tx.resend(listed[1])).unwrap();
        let later = queue();
        assert_eq!(client.call(ask::Delete { rows: listed.to_vec(), conversation: Some(to.0) }).unwrap(), 1);
        assert_eq!(client.read(|tx| tx.outbox_rows()).unwrap(), [listed[1], later]);
    }
}
