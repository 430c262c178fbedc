//! Asking members through onions, and the mail that the tests send.

use std::collections::BTreeMap;

use swarmpost_base::{MailboxId, MessageId, NodeId, SigningKey};
use swarmpost_map::Duty;
use swarmpost_onion::{Hop, Keyring, MiddleCircuit, Path, PeelError, Peeled, ReplyReader};
use swarmpost_service::Event;
use swarmpost_wire::link::duty_of;
use swarmpost_wire::mail::{
    Cursor, Fetch, Item, ItemKind, NotSaved, Op, Page, PartRange, Refusal, Reply, Request,
};
use swarmpost_wire::peer::{Back, CircuitId, Forward, PeerFrame};

use crate::fleet::{Fleet, MIDDLE};

/// The far ends of all circuits.
pub struct Streams {
    middle: Keyring,
    open: BTreeMap<CircuitId, Stream>,
    /// Whether the worker's link takes nothing, so that no credit is given.
    pub stalled: bool,
}

pub struct Stream {
    pub replies: Vec<Reply>,
    pub frame_bytes: Vec<usize>,
    pub ended: bool,
    /// Whether the member has told it to wait, and whether it has turned it away unopened.
    pub is_queued: bool,
    pub is_turned_away: bool,
    /// The onion, as the member got it.
    pub opening: Forward,
    member: NodeId,
    middle: MiddleCircuit,
    reader: ReplyReader,
}

impl Streams {
    pub fn new(middle: Keyring) -> Self {
        Self { middle, open: BTreeMap::new(), stalled: false }
    }

    /// Returns the credit to give for it.
    pub fn receive(&mut self, circuit: CircuitId, back: Back) -> Option<Forward> {
        let stream = self.open.get_mut(&circuit).unwrap();
        let Back::Reply { sealed, last } = back else {
            stream.is_queued |= back == Back::Queued;
            stream.is_turned_away = back == Back::Busy;
            stream.ended = back != Back::Queued;
            return None;
        };
        let frame = stream.middle.wrap(&sealed);
        stream.replies.extend(stream.reader.read(0, &frame).unwrap());
        stream.frame_bytes.push(frame.len());
        stream.ended = last;
        (!last && !self.stalled).then_some(Forward::Credit(frame.len() as u32))
    }

    pub fn member_lost(&mut self, member: NodeId) {
        self.open
            .values_mut()
            .filter(|stream| stream.member == member)
            .for_each(|stream| stream.ended = true);
    }
}

/// A mailbox's owner.
#[derive(Clone)]
pub struct Owner(pub SigningKey);

impl Owner {
    pub fn new(seed: u8) -> Self {
        Self(SigningKey::from_seed([seed; 32]))
    }

    pub fn mailbox(&self) -> MailboxId {
        MailboxId(self.0.public())
    }

    /// Reads the main lane from its start.
    pub fn fetch(&self) -> Fetch {
        Fetch::default()
    }
}

pub fn id(number: u32) -> MessageId {
    MessageId(u128::from(number).to_be_bytes())
}

pub fn sized(number: u32, kind: ItemKind, bytes: usize) -> Item {
    Item { id: id(number), kind, body: number.to_be_bytes().repeat(bytes / 4).into() }
}

pub fn text(number: u32) -> Item {
    head(number, 0)
}

pub fn texts(numbers: std::ops::RangeInclusive<u32>) -> Vec<Item> {
    numbers.map(text).collect()
}

pub fn head(number: u32, parts: u16) -> Item {
    sized(number, ItemKind::Head { parts }, 256)
}

pub fn part(number: u32, index: u16) -> Item {
    sized(number, ItemKind::Part { index }, 4096)
}

pub fn saved(count: u16) -> Reply {
    Reply::Sent { saved: count, rest: None }
}

pub fn refused_after(saved: u16, refusal: Refusal) -> Reply {
    Reply::Sent { saved, rest: Some(NotSaved::Refused(refusal)) }
}

/// What a whole fetch brought.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Mail {
    pub expired: u64,
    pub items: Vec<Item>,
}

impl Mail {
    pub fn of(items: Vec<Item>) -> Result<Self, Refusal> {
        Self::after_expired(0, items)
    }

    pub fn after_expired(expired: u64, items: Vec<Item>) -> Result<Self, Refusal> {
        Ok(Self { expired, items })
    }
}

/// The pages among `replies`, which must follow one another from `after`, or the refusal that ended them.
pub fn pages(replies: &[Reply], mut after: u64) -> Result<Vec<Page>, Refusal> {
    let page = |reply: &Reply| match reply {
        Reply::Page(page) => {
            assert_eq!(std::mem::replace(&mut after, page.next()), page.after);
            Ok(page.clone())
        }
        Reply::Declined(refusal) => Err(refusal.clone()),
        other => panic!("a fetch was answered with {other:?}"),
    };
    replies.iter().map(page).collect()
}

impl Fleet {
    pub fn open(&mut self, member: NodeId, mailbox: MailboxId, signer: &Owner, op: Op) -> CircuitId {
        let path = self.path_to(member);
        let is_signed = op.is_owner_only() || matches!(op, Op::PostIn { .. } | Op::PutRecord(_));
        let signer = is_signed.then_some(&signer.0);
        let duty = duty_of(&op);
        let request = Request { mailbox, op };
        let (peeled, reader) = loop {
            let (onion, reader) =
                swarmpost_onion::seal(&request, signer, &[path], false, &mut self.random).unwrap();
            match self.streams.middle.peel_middle(&onion.routes[0].header, onion.payload, &mut self.random) {
                // The replay filter's false alarm, after which a worker seals afresh too.
                Err(PeelError::Replayed) => {}
                peeled => break (peeled.unwrap(), reader),
            }
        };
        self.deliver(member, duty, peeled, reader)
    }

    fn path_to(&self, member: NodeId) -> Path {
        Path {
            middle: Hop { node: MIDDLE, key: self.streams.middle.newest() },
            member: Hop { node: member, key: self.nodes[&member].keyring.newest() },
        }
    }

    fn deliver(&mut self, member: NodeId, duty: Duty, peeled: Peeled, reader: ReplyReader) -> CircuitId {
        let circuit = CircuitId(self.streams.open.len() as u64);
        let (replies, frame_bytes, is_queued, is_turned_away) = Default::default();
        let opening = match duty {
            Duty::Send => Forward::OpenSend { header: peeled.header, payload: peeled.payload },
            _ => Forward::Open { header: peeled.header, payload: peeled.payload, is_hedge: false },
        };
        let stream = Stream {
            replies,
            frame_bytes,
            is_queued,
            is_turned_away,
            ended: false,
            opening,
            member,
            middle: peeled.circuit,
            reader,
        };
        self.streams.open.insert(circuit, stream);
        self.forward(circuit, self.stream(circuit).opening.clone());
        circuit
    }

    pub fn forward(&mut self, circuit: CircuitId, forward: Forward) {
        self.post(self.stream(circuit).member, Event::Peer(MIDDLE, PeerFrame::Forward(circuit, forward)));
    }

    pub fn begin(&mut self, member: NodeId, owner: &Owner, op: Op) -> CircuitId {
        self.open(member, owner.mailbox(), owner, op)
    }

    pub fn stream(&self, circuit: CircuitId) -> &Stream {
        &self.streams.open[&circuit]
    }

    #[track_caller]
    pub fn replies(&mut self, circuit: CircuitId) -> Vec<Reply> {
        self.run_until("the stream ends", |fleet| fleet.stream(circuit).ended);
        self.stream(circuit).replies.clone()
    }

    #[track_caller]
    pub fn ask(&mut self, member: NodeId, owner: &Owner, op: Op) -> Reply {
        let circuit = self.begin(member, owner, op);
        let [reply] = self.replies(circuit).try_into().unwrap();
        reply
    }

    #[track_caller]
    pub fn send(&mut self, member: NodeId, to: &Owner, items: Vec<Item>) -> Reply {
        self.ask(member, to, Op::Send(items))
    }

    /// Sends `items` in batches, all of which must be saved, and lets the followers hear of it.
    #[track_caller]
    pub fn store(&mut self, member: NodeId, to: &Owner, items: &[Item]) {
        for batch in items.chunks(16) {
            assert_eq!(self.send(member, to, batch.to_vec()), saved(batch.len() as u16));
        }
        self.run_for(crate::fleet::SECOND / 2);
    }

    #[track_caller]
    pub fn pages(&mut self, member: NodeId, owner: &Owner, fetch: Fetch) -> Result<Vec<Page>, Refusal> {
        let circuit = self.begin(member, owner, Op::Fetch(fetch));
        pages(&self.replies(circuit), fetch.cursor.number)
    }

    /// The cursor after item `number`, as the leader gives it. It has no tag if the item is gone, or yet to come.
    pub fn cursor(&mut self, owner: &Owner, number: u64) -> Cursor {
        let leads = |id: &NodeId| self.copy(*id).is_some_and(|copy| copy.leads_in_term.is_some());
        let leader = self.nodes.keys().copied().filter(|id| !self.isolated.contains(id)).find(leads);
        let mut cursor = Cursor::default();
        while cursor.number < number {
            let limit = Some(if cursor.number == 0 { 1 } else { (number - cursor.number) as u32 });
            let pages = self.pages(leader.unwrap(), owner, Fetch { cursor, limit, ..owner.fetch() }).unwrap();
            let page = pages.last().unwrap();
            if page.items.is_empty() || page.next() > number {
                return Cursor::untagged(number);
            }
            cursor = page.cursor();
        }
        cursor
    }

    #[track_caller]
    pub fn drop(&mut self, member: NodeId, owner: &Owner, through: u64) -> Reply {
        let cursor = self.cursor(owner, through);
        self.ask(member, owner, Op::Drop { through, cursor })
    }

    /// Fetches to the end.
    #[track_caller]
    pub fn read(&mut self, member: NodeId, owner: &Owner, after: u64) -> Result<Mail, Refusal> {
        let cursor = self.cursor(owner, after);
        let pages = self.pages(member, owner, Fetch { cursor, ..owner.fetch() })?;
        assert!(pages.last().unwrap().end);
        let expired = pages.iter().map(Page::gone).sum();
        Ok(Mail { expired, items: pages.into_iter().flat_map(|page| page.items).collect() })
    }

    /// For each of a message's first `count` parts, whether it is served, and then with the right bytes.
    #[track_caller]
    pub fn has_parts(&mut self, member: NodeId, owner: &Owner, number: u32, count: u16) -> Vec<bool> {
        let circuit = self.begin(
            member,
            owner,
            Op::Parts(vec![PartRange { id: id(number), first: 0, count, skip_bytes: 0 }]),
        );
        let served = |(reply, wanted)| match reply {
            Reply::Part { id: of, index, body } if (of, index) == (id(number), wanted) => {
                body.inspect(|body| assert_eq!(*body, part(number, index).body)).is_some()
            }
            other => panic!("part {wanted} was answered with {other:?}"),
        };
        self.replies(circuit).into_iter().zip(0..).map(served).collect()
    }
}
