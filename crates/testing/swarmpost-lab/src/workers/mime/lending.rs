//! Lets a mime's client use the mime's read link. With one of its own it would take a second turn in a guard's line.

use std::{collections::HashMap, future::pending};

use swarmpost_link::{Borrower, Command, GuardEvent, GuardLink};
use swarmpost_wire::link::{LinkId, Notice, Obstacle, StreamId};
use tokio::{sync::mpsc, task::spawn_local};

pub struct Lending {
    borrowers: mpsc::UnboundedReceiver<Borrower>,
    loan: Option<Loan>,
    /// What the guard has said on this link, which a client that comes later is told too.
    words: Vec<GuardEvent>,
    /// The updates to the map that no loan has brought the client.
    updates: Vec<GuardEvent>,
}

/// Dropping it ends the client's link.
struct Loan {
    commands: mpsc::UnboundedReceiver<Command>,
    events: mpsc::UnboundedSender<GuardEvent>,
    /// The client's name for each of its streams, by the link's.
    streams: HashMap<StreamId, StreamId>,
}

impl Lending {
    pub fn new(borrowers: mpsc::UnboundedReceiver<Borrower>) -> Self {
        Self { borrowers, loan: None, words: Vec::new(), updates: Vec::new() }
    }

    /// Does the next thing that the client wants. It is safe to cancel.
    pub async fn carry(&mut self, link: &GuardLink, streams_total: &mut u64) {
        let next_command = async {
            let Some(loan) = &mut self.loan else { return pending().await };
            loan.commands.recv().await
        };
        let command = tokio::select! {
            Some(borrower) = self.borrowers.recv() => return self.lend(borrower),
            command = next_command => command,
        };
        let Some((command, loan)) = command.zip(self.loan.as_mut()) else { return self.loan = None };
        match command {
            Command::Open(stream, onion) => {
                *streams_total += 1;
                loan.streams.insert(StreamId(*streams_total), stream);
                link.open(StreamId(*streams_total), onion);
            }
            Command::Cancel(stream) => {
                loan.streams.extract_if(|_, it| *it == stream).for_each(|(own, _)| link.cancel(own));
            }
            Command::Probe => link.probe(),
        }
    }

    /// Takes an event that is not for the mime alone.
    pub fn hear(&mut self, event: GuardEvent) {
        let clients = |stream| self.loan.as_ref()?.streams.get(&stream).copied();
        let event = match event {
            GuardEvent::Delivered(stream) => clients(stream).map(GuardEvent::Delivered),
            GuardEvent::Down(stream, down) => clients(stream).map(|stream| GuardEvent::Down(stream, down)),
            GuardEvent::Notice(Notice::Map(_)) if self.loan.is_none() => return self.updates.push(event),
            GuardEvent::Notice(Notice::Map(_)) | GuardEvent::Echo => Some(event),
            GuardEvent::Up { .. } | GuardEvent::Notice(_) => {
                // Only the last word of the line counts.
                self.words.retain(|word| !matches!(word, GuardEvent::Notice(Notice::InLine { .. })));
                self.words.push(event.clone());
                Some(event)
            }
            GuardEvent::MapStart(_) | GuardEvent::Closed(_) => None,
        };
        if let Some((loan, event)) = self.loan.as_ref().zip(event) {
            loan.events.send(event).ok();
        }
    }

    /// The mime's link has ended.
    pub fn note_end(&mut self) {
        self.loan = None;
        self.words.clear();
    }

    fn lend(&mut self, Borrower { id, events: client, commands }: Borrower) {
        let (events, unsent) = mpsc::unbounded_channel();
        self.words.iter().cloned().chain(self.updates.drain(..)).for_each(|event| _ = events.send(event));
        spawn_local(pass_on(unsent, id, client));
        self.loan = Some(Loan { commands, events, streams: HashMap::new() });
    }
}

/// A client that is busy must not hold its mime up.
async fn pass_on(
    mut unsent: mpsc::UnboundedReceiver<GuardEvent>,
    id: LinkId,
    client: mpsc::Sender<(LinkId, GuardEvent)>,
) {
    while let Some(event) = unsent.recv().await {
        client.send((id, event)).await.ok();
    }
    client.send((id, GuardEvent::Closed(Obstacle::HungUp))).await.ok();
}
