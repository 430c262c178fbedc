//! What workers do during a storm: send, send again, ask, page and follow, through any node.

use std::time::Duration;

use rand::RngExt;
use swarmpost_base::NodeId;
use swarmpost_client::{Message, Receive};
use swarmpost_map::NodeRole;
use swarmpost_wire::mail::{Item, ItemKind, Op, PartRange, Request};

use crate::{Exchange, Mailbox, Worker, World};

pub struct Traffic {
    pub mailboxes: Vec<Mailbox>,
    /// Each batch that has been sent, with its mailbox.
    batches: Vec<(Mailbox, Vec<Item>)>,
    /// The messages that have parts.
    split: Vec<(Mailbox, PartRange)>,
    /// Whether owners drop what they have read. Few do, since that excuses what would otherwise be a loss.
    pub drops: bool,
    pub only_sends: bool,
    exchanges: Vec<Exchange>,
    workers: Vec<Worker>,
    pub away: Option<Worker>,
}

impl Traffic {
    pub fn new(world: &mut World) -> Self {
        let mailboxes = (0..world.layout.shards.min(3)).map(|_| world.mailbox()).collect();
        let count = world.pick(&[0, 1, 2, 2]).unwrap_or_default();
        let workers = (0..count).map(|_| world.add_worker()).collect();
        let drops = world.random.random_bool(0.15);
        Self {
            away: None,
            workers,
            mailboxes,
            drops,
            only_sends: false,
            split: Vec::new(),
            batches: Vec::new(),
            exchanges: Vec::new(),
        }
    }

    /// Makes `count` requests, with pauses.
    pub fn work_for(&mut self, world: &mut World, count: usize) {
        let gap = world.draw(Duration::from_millis(20)..Duration::from_millis(400));
        for _ in 0..count {
            self.act(world);
            world.run(gap);
        }
    }

    /// Takes a worker offline until the network has healed. Others go on writing to it.
    pub fn send_a_worker_away(&mut self, world: &mut World) {
        self.away = world.pick(&self.workers);
        self.away.into_iter().for_each(|worker| world.set_online(worker, false));
    }

    /// Starts one request.
    pub fn act(&mut self, world: &mut World) {
        match world.pick(&self.workers).filter(|_| world.random.random_bool(0.35)) {
            Some(worker) => self.work(world, worker),
            None => self.probe(world),
        }
    }

    fn work(&self, world: &mut World, worker: Worker) {
        let to = world.pick(&self.workers).unwrap_or(worker);
        let message = match world.random.random_range(0..40) {
            _ if self.away == Some(worker) => return,
            0..3 => return world.crash_worker(worker),
            3..5 => return world.set_online(worker, false),
            5..11 => return world.set_online(worker, true),
            11 if !self.only_sends => {
                return world.set_receive(worker, Receive::Poll(Duration::from_secs(2)));
            }
            12 => Message::file("photo", vec![7; world.pick(&[9_000, 40_000]).unwrap_or_default()]),
            _ => Message::text("Back on Tuesday."),
        };
        world.queue(worker, world.address(to), message);
    }

    fn probe(&mut self, world: &mut World) {
        let mailbox = world.pick(&self.mailboxes).expect("there are some");
        let recent = &self.batches[self.batches.len().saturating_sub(8)..];
        let exchange = match (world.random.random_range(0..20), world.pick(recent)) {
            (0..3, Some((mailbox, items))) => {
                let member = choose_member(world, &mailbox);
                world.begin_send(member, &mailbox, &items)
            }
            (3, Some((mailbox, items))) => {
                let (member, op) =
                    (choose_member(world, &mailbox), Op::Probe(items.iter().map(Item::item_id).collect()));
                world.ask(member, Request { mailbox: mailbox.id, op }, None)
            }
            (4..10, _) if self.only_sends => return,
            (4, _) if !self.split.is_empty() => {
                let (mailbox, range) = world.pick(&self.split).expect("there are some");
                let (member, op) = (choose_member(world, &mailbox), Op::Parts(vec![range]));
                world.ask(member, Request { mailbox: mailbox.id, op }, Some(&mailbox.key))
            }
            (5, _) if self.drops => {
                let (member, cursor) = (choose_member(world, &mailbox), world.cursor(&mailbox, u64::MAX));
                let op = Op::Drop { through: world.random.random_range(0..=cursor.number), cursor };
                world.ask(member, Request { mailbox: mailbox.id, op }, Some(&mailbox.key))
            }
            (4..10, _) => {
                let (member, known) =
                    (choose_member(world, &mailbox), world.ledger.account(mailbox.id).highest_number);
                let back = world.pick(&[0, 0, 2, u64::MAX]).unwrap_or_default();
                let limit = world.pick(&[None, None, Some(1), Some(4)]).flatten();
                let follows = limit.is_none() && world.random.random_bool(0.15);
                world.begin_fetch(
                    member,
                    &mailbox,
                    world.cursor(&mailbox, known.saturating_sub(back)),
                    limit,
                    follows,
                )
            }
            _ => {
                let (member, items) = (choose_member(world, &mailbox), new_batch(world));
                let exchange = world.begin_send(member, &mailbox, &items);
                if let Some(&Item { id, kind: ItemKind::Head { parts: count @ 1.. }, .. }) = items.last() {
                    self.split.push((mailbox.clone(), PartRange { id, first: 0, count, skip_bytes: 0 }));
                }
                self.batches.push((mailbox, items));
                exchange
            }
        };
        self.exchanges.push(exchange);
    }

    /// Gives up on whatever is still unanswered.
    pub fn hang_up(&mut self, world: &mut World) {
        self.exchanges.drain(..).for_each(|exchange| world.abandon(exchange));
    }
}

/// Now and then a node outside the swarm, as a worker with an old map would choose.
fn choose_member(world: &mut World, mailbox: &Mailbox) -> NodeId {
    let choices =
        if world.random.random_bool(0.85) { world.members(mailbox) } else { world.nodes(NodeRole::Storage) };
    world.pick(&choices).expect("a shard always has a swarm")
}

/// One message, a few, or one with parts.
fn new_batch(world: &mut World) -> Vec<Item> {
    let (count, bytes) =
        (world.pick(&[1, 1, 1, 3]).unwrap_or(1), world.pick(&[100, 100, 300, 1500]).unwrap_or(0));
    let mut items: Vec<_> = (0..count).map(|_| world.item(bytes)).collect();
    if world.random.random_bool(0.3) {
        let (id, parts) = (items[0].id, count - 1);
        for (item, index) in items.iter_mut().zip(0..) {
            (item.id, item.kind) =
                (id, if index < parts { ItemKind::Part { index } } else { ItemKind::Head { parts } });
        }
    }
    items
}
