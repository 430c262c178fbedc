//! What the device owes besides messages: sending it, showing it, and asking about what is held.

use swarmpost_base::{MailboxId, PublicKey};
use swarmpost_client::social::{Owed, OwedKind};
use swarmpost_client::{Client, Error, Tx};

use crate::output::Output;

pub fn describe(owed: &Owed) -> String {
    match (&owed.group, owed.held) {
        (Some(group), true) => {
            format!("{group}: {}. Answer with `swarmpost group confirm` or `group cancel`", owed.text)
        }
        (Some(group), false) if owed.refused => format!("{group}: {}", owed.text),
        (Some(group), false) => format!("{group}: {}  (queued)", owed.text),
        (None, _) => format!("{}  (queued)", owed.text),
    }
}

/// Puts every question that waits.
pub fn ask(client: &Client, output: Output) -> Result<(), Error> {
    if client.read(|tx| tx.owed_counts())?[1] > 0 {
        for owed in client.read(|tx| tx.owed(None))?.iter().filter(|owed| owed.held) {
            output.notice("owed", owed, format!("{}.", describe(owed)));
        }
    }
    Ok(())
}

/// [`Client::flush`], but it ends as soon as nothing waits for this group, whatever others wait for.
pub async fn flush(client: &Client, key: &PublicKey) -> Result<(), Error> {
    let is_waiting = |tx: &Tx| {
        let has_work = tx.unfinished_changes(key)? != [0; 3] || tx.outgoing().has_mail(&MailboxId(*key))?;
        Ok::<_, Error>(
            has_work || !tx.is_group_checked(key)? || tx.owed(Some(key))?.iter().any(|owed| !owed.held),
        )
    };
    let group_done = async {
        if client.read(|tx| tx.groups().awaits_reading(key))? {
            client.fetch().await?;
        }
        let mut changes = client.changes();
        while client.read(is_waiting)? && changes.changed().await.is_ok() {}
        Ok(())
    };
    tokio::select! {
        flushed = client.flush() => flushed,
        done = group_done => done,
    }
}

/// The addresses of those whose invitation is not saved.
pub fn uninvited(owed: &[Owed]) -> Vec<&String> {
    owed.iter().filter(|one| one.kind == OwedKind::Invitations).flat_map(|one| &one.people).collect()
}

pub fn warn_of_invitations(output: Output, owed: &[Owed]) {
    for one in owed.iter().filter(|one| one.kind == OwedKind::Invitations) {
        let text = format!(
            "warning: this device is still {}, who cannot read the group until that is saved; it is tried whenever you connect",
            one.text
        );
        output.notice("owed", one, text);
    }
}
