//! Fills mailboxes before a run, with what other devices of their correspondents would have sent.
//!
//! Mail arrives as it really does: one message to an onion, with the mailboxes in random order, and each device's
//! messages one after another. Every process takes about as many round trips over it, whatever its share.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex},
};

use anyhow::{Context as _, Result};
use data_encoding::HEXLOWER;
use futures_util::{StreamExt, TryStreamExt, future::try_join_all, stream};
use rand::RngExt;
use swarmpost_base::{MailboxId, MessageId, PublicKey, SigningKey, WallTime};
use swarmpost_envelope::{Destination, GroupKeys, Identity, Stamp, seal_head};
use swarmpost_history::{
    Record,
    record::{self, SendResult},
};
use swarmpost_wire::{
    mail::{Fetch, Item, ItemKind, Op, Reply, Request},
    record::Known,
};

use super::{
    Site,
    courier::{Courier, Depot},
    device::send_line,
};
use crate::{
    corpus::Corpus,
    lock,
    plan::{Mailbox, PlannedSend},
    run::Clock,
};

/// A sender has as many devices as it takes for none to send more than this to one mailbox.
const ROUNDS: usize = 40;
const AT_ONCE_MAX: usize = 512;
/// The history's clock is this fine.
const TICK_SECONDS: f64 = 1e-6;

/// One mailbox that is being filled.
struct Target {
    to: Destination,
    conversation: PublicKey,
    read_key: SigningKey,
    /// For a group, its record and its posting key.
    posting: Option<(Known, SigningKey)>,
    saved: Mutex<HashMap<MessageId, record::Send>>,
}

/// One device, as it writes to one mailbox.
struct Writer {
    name: String,
    identity: Identity,
    /// Held from one message's sealing to its acknowledgment.
    last: tokio::sync::Mutex<Stamp>,
}

pub async fn load(site: &Site, depot: &Depot, mailboxes: &[Mailbox]) -> Result<()> {
    let (plan, clock, wall_at_zero) = (&site.context.plan, site.context.clock, site.context.brief.start);
    let random = &mut plan.seed.random("backlog order", site.process);
    let (mut targets, mut sends) = (Vec::new(), Vec::new());
    for &mailbox in mailboxes {
        let (senders, count) =
            (site.correspondence.backlog_senders(plan, mailbox), plan.backlog(mailbox).len());
        if count == 0 {
            continue;
        }
        let target = Arc::new(Target::new(site, mailbox)?);
        let devices = senders.iter().cycle().take(senders.len() * count.div_ceil(senders.len() * ROUNDS));
        let writers = Vec::from_iter(devices.map(|&sender| {
            let stamp = Stamp { device: random.random(), has_checked_address: true, ..Stamp::default() };
            let (name, identity) = (plan.population.name(sender), plan.population.identity(sender));
            Arc::new(Writer { name, identity, last: stamp.into() })
        }));
        for (place, send) in plan.backlog(mailbox).enumerate() {
            // Each backlog is spread evenly over the whole load, however short it is.
            let turn = (place as f64 + random.random::<f64>()) / count as f64;
            sends.push((turn, target.clone(), writers[place % writers.len()].clone(), send));
        }
        targets.push(target);
    }
    sends.sort_by(|a, b| a.0.total_cmp(&b.0));

    let at_once = sends.len().div_ceil(ROUNDS / 2).clamp(1, AT_ONCE_MAX);
    let send = |(_, target, writer, send): (f64, Arc<Target>, Arc<Writer>, PlannedSend)| {
        let corpus = site.corpus.clone();
        depot.run(move |courier| async move {
            let mut stamp = writer.last.lock().await;
            stamp.sequence += 1;
            stamp.written_at = WallTime((wall_at_zero + clock.now()) as u64 * 1000);
            target.send(&courier, &corpus, clock, &writer, *stamp, &send).await
        })
    };
    stream::iter(sends).map(send).buffer_unordered(at_once).try_collect::<()>().await?;
    let lines = |target: Arc<Target>| depot.run(move |courier| async move { target.lines(&courier).await });
    let mut lines = stream::iter(targets).map(lines).buffer_unordered(AT_ONCE_MAX);
    while let Some(lines) = lines.try_next().await? {
        lines.into_iter().for_each(|line| site.feed.record(&Record::Send(line)));
    }
    Ok(())
}

impl Target {
    fn new(site: &Site, mailbox: Mailbox) -> Result<Self> {
        let people = &site.context.plan.population;
        let (to, read_key, posting) = match mailbox {
            Mailbox::Worker(worker) => {
                (people.destination(mailbox), people.identity(worker).signing_key().clone(), None)
            }
            Mailbox::Group(group) => {
                let group = site.groups.get(group);
                let ((epoch, key), post_key) =
                    group.seal_keys().pop().zip(group.post_key()).context("a group takes no posts")?;
                let keys = GroupKeys::of_record(group.mailbox, group.read_key(), epoch, key);
                let known = Known { id: group.held.id(), shelves: group.shelves() };
                (Destination::Group(keys), group.read_key(), Some((known, post_key)))
            }
        };
        let conversation = people.destination(mailbox).mailbox().0;
        Ok(Self { to, conversation, read_key, posting, saved: Mutex::default() })
    }

    fn mailbox(&self) -> MailboxId {
        self.to.mailbox()
    }

    async fn send(
        &self,
        courier: &Courier,
        corpus: &Corpus,
        clock: Clock,
        writer: &Writer,
        stamp: Stamp,
        send: &PlannedSend,
    ) -> Result<()> {
        let (id, (bytes, packed)) = (MessageId(send.tag), corpus.message(send, &writer.name)?);
        let line = send_line(&writer.name, &self.mailbox(), send, bytes, &packed, clock.now());
        let (content, parts) = packed.seal_parts(&writer.identity, &self.conversation, id);
        let parts = (0..).zip(parts).map(|(index, body)| Item { id, kind: ItemKind::Part { index }, body });
        let attempts = try_join_all(parts.map(|part| self.store(courier, part))).await?;
        let head = self.store(courier, seal_head(&writer.identity, &self.to, id, stamp, &content)?).await?;
        let attempts = attempts.into_iter().fold(head, u32::max);
        let line =
            record::Send { backlog: true, end: clock.now(), result: SendResult::Acked, attempts, ..line };
        lock(&self.saved).insert(id, line);
        Ok(())
    }

    /// Returns how many onions it took.
    async fn store(&self, courier: &Courier, item: Item) -> Result<u32> {
        let (op, key) = match &self.posting {
            Some((known, key)) => (
                Op::PostIn {
                    era: Default::default(),
                    is_exact: true,
                    books: None,
                    record: known.id,
                    items: vec![item],
                },
                Some(key),
            ),
            None => (Op::Send(vec![item]), None),
        };
        Ok(courier.ask(&Request { mailbox: self.mailbox(), op }, key).await?.1)
    }

    /// The history's lines. Answers come back by many paths, so each counts only once those before it in the swarm's
    /// order have come: "the newest 50" go by them.
    async fn lines(&self, courier: &Courier) -> Result<Vec<record::Send>> {
        let op =
            Op::Fetch(Fetch { record: self.posting.as_ref().map(|(known, _)| *known), ..Fetch::default() });
        let (replies, _) =
            courier.ask(&Request { mailbox: self.mailbox(), op }, Some(&self.read_key)).await?;
        let (mut saved, mut latest) = (lock(&self.saved), f64::MIN);
        for reply in replies {
            let Reply::Page(page) = reply else { continue };
            for item in page.items {
                let line = saved.get_mut(&item.id);
                let line = line.with_context(|| format!("nobody sent {}", HEXLOWER.encode(&item.id.0)))?;
                latest = line.end.max(((latest + TICK_SECONDS) / TICK_SECONDS).round() * TICK_SECONDS);
                line.end = latest;
            }
        }
        Ok(std::mem::take(&mut *saved).into_values().collect())
    }
}
