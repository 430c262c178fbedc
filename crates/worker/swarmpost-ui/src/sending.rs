//! From the page to the store. A message is on disk before the page hears that it was taken.

use std::time::Duration;

use axum::http::StatusCode;
use swarmpost_base::PublicKey;
use swarmpost_client::social::Preparation;
use swarmpost_client::{Address, Client, Error, Message, PHOTO_FILE_BYTES_MAX, Packed, Tx};

use crate::api::Failure;

const UNQUEUED_MESSAGES_MAX: usize = 100;
const UNQUEUED_BYTES_MAX: u64 = 3 * PHOTO_FILE_BYTES_MAX as u64;
/// Room on a full disk comes with no signal.
const RETRY: Duration = Duration::from_secs(2);

/// What the page's form holds.
pub(crate) struct Written {
    pub conversation: PublicKey,
    pub message: Message,
    pub preparation: Preparation,
    /// The unqueued message that it was edited from.
    pub replaces: Option<u64>,
}

/// Queues a text at once, unless that would overtake a file. Anything else is stored, and queued in its turn.
pub(crate) fn accept(client: &Client, written: Written) -> Result<(), Failure> {
    let Written { conversation, message, preparation, replaces } = written;
    let text = message.file_name.is_none().then(|| Packed::new(&message)).transpose().map_err(Error::from)?;
    client.write(|tx| {
        check_joined(tx, &conversation)?;
        replaces.map(|id| tx.remove_unqueued(id)).transpose()?;
        let waiting = tx.unqueued()?;
        let is_behind = waiting.iter().any(|one| one.conversation == conversation && one.problem.is_none());
        if let Some(text) = text.filter(|_| !is_behind) {
            return Ok(tx.post_packed(&conversation, text, None).map(drop)?);
        }
        let bytes = (message.text.len() + message.data.len()) as u64;
        if waiting.len() >= UNQUEUED_MESSAGES_MAX
            || waiting.iter().map(|one| one.bytes).sum::<u64>() + bytes > UNQUEUED_BYTES_MAX
        {
            let why = "Not sent: too much is being prepared. Wait a little, or discard what was not sent.";
            return Err(Failure(StatusCode::TOO_MANY_REQUESTS, why.to_owned()));
        }
        Ok(tx.keep_unqueued(&conversation, &message, preparation)?)
    })
}

/// Takes a conversation only if the commands would take its name, so nothing goes unasked to a stranger's group.
fn check_joined(tx: &Tx, conversation: &PublicKey) -> Result<(), Error> {
    tx.name_of(&Address(*conversation))?.map(|name| tx.resolve(&name)).transpose().map(drop)
}

/// Queues what waits, from this run or an earlier one, for as long as the client lasts.
pub(crate) async fn keep_queueing(client: Client) {
    let mut changes = client.changes();
    loop {
        let client = client.clone();
        // A store that fails says so on the page, and what waits is tried again.
        let _ = tokio::task::spawn_blocking(move || client.queue_unqueued()).await;
        if let Ok(Err(_)) = tokio::time::timeout(RETRY, changes.changed()).await {
            return;
        }
    }
}
