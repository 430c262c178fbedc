//! What the device owes besides messages: sending it, showing it, and asking about what is held.

use swarmpost_base::PublicKey;
use swarmpost_client::requests as ask;
use swarmpost_client::social::{Owed, OwedKind};
use swarmpost_client::{Error, Handle};

use crate::output::Output;

pub fn describe(owed: &Owed) -> String {
    match (&owed.group, owed.held) {
        (Some(group), true) => {
            format!("{group}: {}. Answer with `swarmpost group confirm` or `group cancel`", owed.text)
        }
        (Some(group), false) if owed.refused => format!("{group}: {}", owed.text),
        (Some(group), false) => format!("{group}: {}  (queued)", owed.text),
        (None, true) => owed.text.clone(),
        (None, false) => format!("{}  (queued)", owed.text),
    }
}

/// Puts every question that waits.
pub fn ask(client: &Handle, output: Output) -> Result<(), Error> {
    for owed in client.call(ask::Questions {})? {
        output.notice("owed", &owed, format!("{}.", describe(&owed)));
    }
    Ok(())
}

/// [`Handle::flush`], but it ends as soon as nothing waits for this group, whatever others wait for.
pub async fn flush(client: &Handle, key: &PublicKey) -> Result<(), Error> {
    let key = *key;
    let group_done = async {
        if client.call(ask::GroupAwaitsFetch { key })? {
            client.fetch().await?;
        }
        client.until(|| Ok((!client.call(ask::IsGroupWaiting { key })?).then_some(()))).await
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
