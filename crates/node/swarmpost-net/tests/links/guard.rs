//! A stand-in for the relay. An onion's first four bytes say how many to answer with, and credit paces the answer.

use std::collections::HashMap;

use swarmpost_base::NodeId;
use swarmpost_base::limits::{CIRCUIT_WINDOW_BYTES, REPLY_FRAME_BYTES_MAX};
use swarmpost_link::{Dialer, GuardEvent, GuardLink};
use swarmpost_map::{Contact, Duty, Pass};
use swarmpost_net::WorkerLinks;
use swarmpost_service::{Event, LinkAction, LinkEvent};
use swarmpost_wire::link::{Down, Hello, LinkId, Notice, Onion, Priority, Route, StreamId, TWICE_BYTES_MAX};
use tokio::sync::mpsc;

use crate::next;

pub const PASS: Pass = Pass([1; 16]);

/// Returns the cancellations and closes that it sees, and the `Drained` that accounts for each stream's last byte.
pub fn serve(links: WorkerLinks, mut events: mpsc::Receiver<Event>) -> mpsc::Receiver<LinkEvent> {
    let (endings, ended) = mpsc::channel(1024);
    tokio::spawn(async move {
        let mut owed = HashMap::<(LinkId, StreamId), (usize, i64)>::new();
        while let Some(Event::Link(link, event)) = events.recv().await {
            match event {
                LinkEvent::Opened(hello) if hello.pass == PASS => {
                    links.act(link, LinkAction::Notice(Notice::Welcome { map_version: 1 }));
                }
                LinkEvent::Opened(_) => {
                    links.act(link, LinkAction::Notice(Notice::BadPass));
                    links.act(link, LinkAction::Close);
                }
                LinkEvent::Onion(stream, onion) => {
                    let bytes = u32::from_le_bytes(*onion.payload.first_chunk().unwrap());
                    owed.insert((link, stream), (bytes as usize, CIRCUIT_WINDOW_BYTES.into()));
                }
                LinkEvent::Drained(stream, bytes) => {
                    let (left, credit) = owed.get_mut(&(link, stream)).unwrap();
                    *credit += i64::from(bytes);
                    if (*left, *credit) == (0, CIRCUIT_WINDOW_BYTES.into()) {
                        owed.remove(&(link, stream));
                        endings.try_send(LinkEvent::Drained(stream, bytes)).ok();
                    }
                }
                LinkEvent::Lagging(_) => {}
                ending => drop(endings.try_send(ending)),
            }
            for (&(link, stream), (left, credit)) in &mut owed {
                while *left > 0 && *credit > 0 {
                    let len = REPLY_FRAME_BYTES_MAX.min(*left);
                    (*left, *credit) = (*left - len, *credit - len as i64);
                    let reply = Down::Reply { route: 0, sealed: vec![9; len].into(), last: *left == 0 };
                    links.act(link, LinkAction::Down(stream, reply));
                }
            }
        }
    });
    ended
}

pub struct Worker {
    pub link: GuardLink,
    pub twice: bool,
    pub takes_receipts: bool,
    pub events: mpsc::Receiver<(LinkId, GuardEvent)>,
    /// Reply bytes so far, and whether that is all, by stream.
    pub replies: Vec<(usize, bool)>,
}

impl Worker {
    pub fn dial(dialer: &Dialer, guard: Contact, pass: Pass) -> Self {
        Self::dial_for(Duty::Read, false, dialer, guard, pass)
    }

    pub fn dial_for(duty: Duty, twice: bool, dialer: &Dialer, guard: Contact, pass: Pass) -> Self {
        let (sender, events) = mpsc::channel(16);
        let hello = Hello { pass, duty, map_version: Some(0), is_returning: false };
        Self {
            link: dialer.dial_with(LinkId(1), guard.into(), hello, twice, sender),
            twice,
            takes_receipts: false,
            events,
            replies: vec![],
        }
    }

    pub fn ask(&mut self, up_bytes: usize, down_bytes: u32, bulk: bool) -> usize {
        let mut payload = down_bytes.to_le_bytes().to_vec();
        payload.resize(up_bytes, 0);
        let routes = vec![Route { middle: NodeId(1), header: vec![0; 135].into() }];
        let priority = if bulk { Priority::Part } else { Priority::Newest };
        let onion = Onion {
            priority,
            twice: self.twice && up_bytes <= TWICE_BYTES_MAX,
            routes,
            payload: payload.into(),
        };
        self.link.open(StreamId(self.replies.len() as u64), onion);
        self.replies.push((0, false));
        self.replies.len() - 1
    }

    /// Waits for a stream's last reply, and returns how many bytes came.
    pub async fn answer(&mut self, stream: usize) -> usize {
        while !self.replies[stream].1 {
            self.take_event().await;
        }
        self.replies[stream].0
    }

    pub async fn take_event(&mut self) {
        match next(&mut self.events).await.1 {
            GuardEvent::Down(StreamId(stream), Down::Reply { sealed, last, .. }) => {
                self.replies[stream as usize] = (self.replies[stream as usize].0 + sealed.len(), last);
            }
            GuardEvent::Down(_, Down::Taken { .. }) if self.takes_receipts => {}
            event @ (GuardEvent::Down(..) | GuardEvent::Closed(_)) => {
                panic!("{event:?}")
            }
            _ => {}
        }
    }
}
