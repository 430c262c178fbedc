//! Messages between the page and the outbox. Packing a photo takes seconds, and goes on whatever the page does.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use axum::body::Bytes;
use axum::http::StatusCode;
use serde::Serialize;
use swarmpost_client::social::parse_key;
use swarmpost_client::{Client, Error, Message, PHOTO_FILE_BYTES_MAX, Packed};
use tokio::sync::watch;

use crate::api::Failure;

const HELD_MESSAGES_MAX: usize = 100;
const HELD_BYTES_MAX: usize = 3 * PHOTO_FILE_BYTES_MAX;

/// A message that is being packed, waits behind one, or could not be queued.
#[derive(Clone, Default, Serialize)]
pub(crate) struct Unqueued {
    pub id: u64,
    /// Its conversation.
    pub key: String,
    pub text: String,
    pub file_name: Option<String>,
    pub urgent: bool,
    /// Why it was not queued. It then stays until the worker takes it back or discards it.
    pub problem: Option<String>,
    #[serde(skip)]
    pub data: Bytes,
    pub is_photo: bool,
}

pub(crate) struct Packing {
    client: Client,
    held: Mutex<Vec<Unqueued>>,
    /// Raised whenever the list changes.
    change: watch::Sender<u64>,
}

impl Packing {
    pub(crate) fn new(client: Client, change: watch::Sender<u64>) -> Arc<Self> {
        Arc::new(Self { client, held: Mutex::default(), change })
    }

    /// In the order written.
    pub(crate) fn list(&self) -> Vec<Unqueued> {
        self.held().clone()
    }

    /// Queues a text at once, unless that would overtake a file. Anything else is held, and queued in its turn.
    pub(crate) fn accept(self: &Arc<Self>, mut message: Unqueued) -> Result<(), Failure> {
        let mut held = self.held();
        let is_busy = next(&held, &message.key).is_some();
        if !is_busy && message.file_name.is_none() {
            drop(held);
            return self.queue(&message);
        }
        let bytes: usize = held.iter().chain([&message]).map(|one| one.text.len() + one.data.len()).sum();
        if held.len() >= HELD_MESSAGES_MAX || bytes > HELD_BYTES_MAX {
            let why = "Not sent: too much is being prepared. Wait a little, or discard what was not sent.";
            return Err(Failure(StatusCode::TOO_MANY_REQUESTS, why.to_owned()));
        }
        message.id = self.changed();
        held.push(message.clone());
        if !is_busy {
            let this = self.clone();
            tokio::task::spawn_blocking(move || this.work_from(message));
        }
        Ok(())
    }

    /// Forgets a message that could not be queued.
    pub(crate) fn discard(&self, id: u64) {
        self.held().retain(|one| one.id != id || one.problem.is_none());
        self.changed();
    }

    /// Works through one conversation's messages.
    fn work_from(&self, first: Unqueued) {
        let mut turn = Some(first);
        while let Some(message) = turn {
            let queued = self.queue(&message);
            let mut held = self.held();
            let place =
                held.iter().position(|one| one.id == message.id).expect("only a failed one is discarded");
            match queued {
                Ok(()) => drop(held.remove(place)),
                Err(Failure(_, why)) => held[place].problem = Some(why),
            }
            turn = next(&held, &message.key).cloned();
            self.changed();
        }
    }

    fn queue(&self, held: &Unqueued) -> Result<(), Failure> {
        let (file_name, data) = (held.file_name.clone(), held.data.clone());
        let file = match held.is_photo {
            true => Message::photo(&file_name.unwrap_or_default(), &data).map_err(|error| {
                Failure(StatusCode::BAD_REQUEST, format!("{error}. “Original” sends it as it is."))
            })?,
            false => Message { file_name, data, ..Message::default() },
        };
        let message = Message { text: held.text.clone(), urgent: held.urgent, ..file };
        let packed = Packed::new(&message).map_err(Error::from)?;
        Ok(self.client.write(|tx| tx.post_packed(&parse_key(&held.key)?, packed, None).map(drop))?)
    }

    /// Returns a number that it has not returned before.
    fn changed(&self) -> u64 {
        let mut raised = 0;
        self.change.send_modify(|count| (*count, raised) = (*count + 1, *count + 1));
        raised
    }

    fn held(&self) -> MutexGuard<'_, Vec<Unqueued>> {
        self.held.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn next<'a>(held: &'a [Unqueued], key: &str) -> Option<&'a Unqueued> {
    held.iter().find(|one| one.key == key && one.problem.is_none())
}
