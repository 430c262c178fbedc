//! Sending and fetching in one call each, for tests that read as stories.

use std::{collections::BTreeMap, time::Duration};

use rand::{Rng, RngExt};
use swarmpost_base::{MailboxId, MessageId, NodeId, ShardId, SigningKey, padding::padded_len};
use swarmpost_map::NodeRole;
use swarmpost_wire::mail::{Cursor, Fetch, Item, ItemKind, NotSaved, Op, Refusal, Reply, Request};

use crate::{Exchange, World, copies::Image};

/// How long [`World::save`] and [`World::read`] keep trying.
const PATIENCE: Duration = Duration::from_secs(60);
const RETRY_GAP: Duration = Duration::from_millis(200);

/// A mailbox and the key that reads it.
#[derive(Clone, Debug)]
pub struct Mailbox {
    /// Its name.
    pub id: MailboxId,
    /// Its owner's key.
    pub key: SigningKey,
}

/// How one attempt to send ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Sent {
    /// Every item is saved.
    Saved,
    /// The last item is certainly not stored.
    Refused(Refusal),
    /// The member said so, or never answered.
    Unknown,
}

/// What one fetch brought.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Fetched {
    /// The messages, in order.
    pub ids: Vec<MessageId>,
    /// How many were passed over as expired or dropped.
    pub expired: u64,
    /// The cursor number to go on from.
    pub next: u64,
    /// Whether the member said that this is the end.
    pub end: bool,
    /// Why the member stopped, if it said.
    pub refusal: Option<Refusal>,
}

impl World {
    /// A new mailbox. [`World::heal`] reads it through every member.
    pub fn mailbox(&mut self) -> Mailbox {
        let key = SigningKey::generate(&mut self.random);
        let mailbox = Mailbox { id: MailboxId(key.public()), key };
        self.ledger.account(mailbox.id).key = Some(mailbox.key.clone());
        mailbox
    }

    /// A new mailbox in `shard`.
    pub fn mailbox_in(&mut self, shard: ShardId) -> Mailbox {
        loop {
            let mailbox = self.mailbox();
            if self.shard_of(&mailbox) == shard {
                return mailbox;
            }
            self.ledger.mailboxes.remove(&mailbox.id);
        }
    }

    /// A small message with a new ID and at least `bytes` random bytes.
    pub fn item(&mut self, bytes: usize) -> Item {
        let mut body = vec![0; padded_len(bytes)];
        self.random.fill_bytes(&mut body);
        Item { id: MessageId(self.random.random()), kind: ItemKind::Head { parts: 0 }, body: body.into() }
    }

    /// Of the cursors that fetches have brought, the last that is not past message `number`.
    pub fn cursor(&self, mailbox: &Mailbox, number: u64) -> Cursor {
        self.ledger.mailboxes[&mailbox.id].cursor(number)
    }

    /// The shard that holds `mailbox`.
    pub fn shard_of(&self, mailbox: &Mailbox) -> ShardId {
        self.network.map.shard_of(&mailbox.id)
    }

    /// The swarm that the newest map gives `mailbox`.
    pub fn members(&self, mailbox: &Mailbox) -> Vec<NodeId> {
        self.network.map.members(self.shard_of(mailbox)).to_vec()
    }

    /// The running member that claims to lead `shard` in the highest term.
    pub fn leader(&self, shard: ShardId) -> Option<NodeId> {
        let claim = |node| {
            Some((self.report(node).shards.iter().find(|copy| copy.shard == shard)?.leads_in_term?, node))
        };
        self.nodes(NodeRole::Storage).into_iter().filter_map(claim).max().map(|(_, node)| node)
    }

    /// The nodes whose logs would hold `id` after a power cut now.
    pub fn holders(&self, id: MessageId) -> Vec<NodeId> {
        let holds = |node: &NodeId| {
            let image = Image::of(self.disk(*node));
            (0..self.layout.shards).any(|shard| image.holds(ShardId(shard), id, 1, usize::MAX))
        };
        self.nodes(NodeRole::Storage).into_iter().filter(holds).collect()
    }

    /// Starts one attempt to send through `member`. No time passes.
    pub fn begin_send(&mut self, member: NodeId, mailbox: &Mailbox, items: &[Item]) -> Exchange {
        self.ask(member, Request { mailbox: mailbox.id, op: Op::Send(items.to_vec()) }, None)
    }

    /// Waits for the end of a send.
    pub fn finish_send(&mut self, exchange: Exchange) -> Sent {
        match self.finish(exchange).pop() {
            Some(Reply::Sent { rest: None, .. }) => Sent::Saved,
            Some(Reply::Sent { rest: Some(NotSaved::Refused(why)), .. } | Reply::Declined(why)) => {
                Sent::Refused(why)
            }
            _ => Sent::Unknown,
        }
    }

    /// Makes one attempt to send through `member`.
    pub fn send(&mut self, member: NodeId, mailbox: &Mailbox, items: &[Item]) -> Sent {
        let exchange = self.begin_send(member, mailbox, items);
        self.finish_send(exchange)
    }

    /// Sends through any running member until `item` is saved. A minute without that is a failure.
    pub fn save(&mut self, mailbox: &Mailbox, item: &Item) {
        self.keep_trying("a send to be saved", |world| {
            let awake: Vec<_> =
                world.members(mailbox).into_iter().filter(|member| world.is_awake(*member)).collect();
            let sent =
                world.pick(&awake).map(|member| world.send(member, mailbox, std::slice::from_ref(item)));
            if sent == Some(Sent::Saved) { Ok(()) } else { Err(format!("{sent:?}")) }
        });
    }

    /// Saves `count` new messages, one after another, and returns their IDs.
    pub fn save_many(&mut self, mailbox: &Mailbox, count: usize) -> Vec<MessageId> {
        let items: Vec<_> = (0..count).map(|_| self.item(200)).collect();
        items.iter().for_each(|item| self.save(mailbox, item));
        items.iter().map(|item| item.id).collect()
    }

    /// Starts one fetch of the main lane through `member`. No time passes.
    pub fn begin_fetch(
        &mut self,
        member: NodeId,
        mailbox: &Mailbox,
        cursor: Cursor,
        limit: Option<u32>,
        follow: bool,
    ) -> Exchange {
        let op = Op::Fetch(Fetch { cursor, limit, follow, ..Fetch::default() });
        self.ask(member, Request { mailbox: mailbox.id, op }, Some(&mailbox.key))
    }

    /// What a fetch has brought so far.
    pub fn fetched(&self, exchange: Exchange) -> Fetched {
        let mut fetched = Fetched::default();
        for reply in self.replies(exchange) {
            match reply {
                Reply::Page(page) => {
                    fetched.ids.extend(page.items.iter().map(|item| item.id));
                    fetched.expired += page.gone();
                    (fetched.next, fetched.end) = (page.next(), page.end);
                }
                Reply::Declined(why) => fetched.refusal = Some(why.clone()),
                _ => {}
            }
        }
        fetched
    }

    /// Makes one fetch through `member`.
    pub fn fetch(
        &mut self,
        member: NodeId,
        mailbox: &Mailbox,
        cursor: Cursor,
        limit: Option<u32>,
    ) -> Fetched {
        let exchange = self.begin_fetch(member, mailbox, cursor, limit, false);
        self.finish(exchange);
        let fetched = self.fetched(exchange);
        Fetched { next: fetched.next.max(cursor.number), ..fetched }
    }

    /// Fetches from the start through `member` until one fetch reaches the end. A minute without that is a failure.
    pub fn read(&mut self, member: NodeId, mailbox: &Mailbox) -> Fetched {
        self.keep_trying(&format!("{member} to serve a whole mailbox"), |world| {
            let fetched = world.fetch(member, mailbox, Cursor::default(), None);
            if fetched.end { Ok(fetched) } else { Err(format!("{:?}", fetched.refusal)) }
        })
    }

    /// Reads the whole mailbox through every member of its swarm, which the planner may change meanwhile.
    pub fn read_everywhere(&mut self, mailbox: &Mailbox) -> Vec<Fetched> {
        let mut done = BTreeMap::new();
        self.keep_trying("every member to serve a whole mailbox", |world| {
            while let Some(member) =
                world.members(mailbox).into_iter().find(|member| !done.contains_key(member))
            {
                let fetched = world.fetch(member, mailbox, Cursor::default(), None);
                if !fetched.end {
                    return Err(format!("{:?} from {member}", fetched.refusal));
                }
                done.insert(member, fetched);
            }
            Ok(())
        });
        done.into_values().collect()
    }

    pub(crate) fn keep_trying<T: Default>(
        &mut self,
        what: &str,
        mut attempt: impl FnMut(&mut Self) -> Result<T, String>,
    ) -> T {
        let deadline = self.elapsed + PATIENCE;
        while self.failure.is_none() {
            match attempt(self) {
                Ok(value) => return value,
                Err(last) if self.elapsed > deadline => {
                    self.fail(format!(
                        "waited {PATIENCE:?} for {what}; the last answer was {last}\n{}",
                        self.describe()
                    ));
                }
                Err(_) => self.run(RETRY_GAP),
            }
        }
        T::default()
    }
}
