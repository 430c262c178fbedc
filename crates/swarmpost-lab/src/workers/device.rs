//! One real client, with a witness beside it.

use std::{rc::Rc, sync::Arc};

use anyhow::Result;
use data_encoding::HEXLOWER;
use swarmpost_base::{MessageId, WallTime};
use swarmpost_client::{Client, Draft, Home, Options, Receive, StoreMode};
use swarmpost_envelope::{Identity, MailboxKeys, Message};
use swarmpost_history::record;
use swarmpost_net::Dialer;

use super::{
    Site,
    witness::{Pending, STALL_SECONDS, Witness, hex, short},
};
use crate::{
    corpus::Content,
    plan::{Mailbox, PlannedSend},
};

pub struct Device {
    pub client: Client,
    pub witness: Arc<Witness>,
    site: Rc<Site>,
    written: u64,
}

/// Where a client keeps its mail.
pub enum Storage {
    Memory(Identity),
    /// For a client that is to be dropped and reopened.
    Files(Home),
}

/// All that a client is opened with.
pub struct Setup {
    pub storage: Storage,
    pub dialer: Dialer,
    pub receive: Receive,
    /// How far its wall clock is off, in seconds.
    pub clock_skew: f64,
}

impl Setup {
    /// A client on no emulated link, that only does as it is told.
    pub fn plain(identity: Identity) -> Self {
        Self {
            storage: Storage::Memory(identity),
            dialer: Dialer::default(),
            receive: Receive::Manual,
            clock_skew: 0.0,
        }
    }

    fn open(&self, site: &Site, witness: Arc<Witness>, online: bool) -> Result<Client> {
        let (clock, wall_at_zero) = (site.context.clock, site.context.brief.start + self.clock_skew);
        let options = Options {
            receive: self.receive,
            online,
            store_mode: StoreMode::Scratch,
            dialer: self.dialer.clone(),
            observer: Some(Arc::new(move |event| witness.observe(event))),
            map: Some(site.map.clone()),
            map_memo: site.map_memo.clone(),
            wall_clock: Arc::new(move || WallTime(((wall_at_zero + clock.now()) * 1000.0) as u64)),
        };
        Ok(match &self.storage {
            Storage::Memory(identity) => Client::in_memory(identity.clone(), &site.invite, options)?,
            Storage::Files(home) => Client::open(home, options)?,
        })
    }
}

impl Device {
    pub fn open(site: Rc<Site>, name: String, setup: &Setup, online: bool) -> Result<Self> {
        let random = site.context.plan.seed.random(&name, 0);
        let witness = Arc::new(Witness::new(name, site.feed.clone(), site.context.clock, random));
        Ok(Self { client: setup.open(&site, witness.clone(), online)?, witness, site, written: 0 })
    }

    /// Drops the client without warning, and opens it again from its files.
    pub async fn crash(self, setup: &Setup, online: bool) -> Result<Self> {
        let Self { client, witness, site, written } = self;
        drop(client);
        // Its links end when their tasks are next scheduled.
        tokio::task::yield_now().await;
        Ok(Self { client: setup.open(&site, witness.clone(), online)?, witness, site, written })
    }

    pub fn read_group(&self, group: usize) -> Result<()> {
        let keys = MailboxKeys::Group(self.site.context.plan.population.group_keys(group));
        Ok(self.client.write(|tx| tx.start_reading(&keys))?)
    }

    /// Makes a contact of everyone who writes to `worker`.
    pub fn add_contacts(&self, worker: usize) -> Result<()> {
        let (site, plan) = (&self.site, &self.site.context.plan);
        let loaders =
            (0..site.correspondence.loaders(plan, Mailbox::Worker(worker))).map(|number| site.loader(number));
        let senders =
            site.correspondence.senders[worker].iter().map(|&sender| plan.population.identity(sender));
        Ok(self.client.write(|tx| {
            let mut numbered = senders.chain(loaders).enumerate();
            numbered.try_for_each(|(number, sender)| {
                tx.add_contact(&format!("contact {number}"), &sender.address())
            })
        })?)
    }

    /// Queues a message that fell due at `due`, or that will when the client is next online.
    pub fn send(&mut self, send: &PlannedSend, due: Option<f64>, backlog: bool) -> Result<()> {
        let context = &self.site.context;
        let (to, id, now) =
            (context.plan.population.destination(send.to), MessageId(send.tag), context.clock.now());
        let message = match self.site.corpus.content(send, self.witness.name()) {
            Content::Random(bytes) => Message { data: bytes.into(), ..Message::default() },
            Content::Text(text) => Message::text(text),
            Content::File(file) | Content::Photo(file) => Message::file(&file.name, file.data.clone()),
        };
        let body = if message.data.is_empty() { message.text.as_bytes() } else { &message.data };
        self.written += 1;
        let line = record::Send {
            client: self.witness.name().into(),
            mailbox: hex(&to.mailbox()),
            id: HEXLOWER.encode(&id.0),
            digest: short(blake3::hash(body).as_bytes()),
            bytes: body.len() as u64,
            body: Some(send.body.to_string()),
            sent_bytes: Some(body.len() as u64),
            due: due.unwrap_or(now),
            start: now,
            backlog,
            written: Some(self.written),
            ..Default::default()
        };
        self.witness.expect(Pending { id, line, deferred: due.is_none(), resend_after: send.resend_after });
        self.client.send(&Draft::new(to, message).with_id(id))?;
        Ok(())
    }

    /// Reads every mailbox that the client follows to its end, attachments included.
    pub async fn drain(&self) {
        self.client.set_receive(Receive::Manual);
        self.witness.begin_drain();
        match self.witness.unless_stuck(STALL_SECONDS, self.client.fetch()).await {
            Some(Ok(_)) => {}
            Some(Err(error)) => {
                self.site.feed.problem(format!("{}'s final drain failed: {error}", self.witness.name()))
            }
            None => self.site.feed.problem(format!("{}'s final drain is stuck", self.witness.name())),
        }
    }
}

/// Reads a mailbox from its start, with a new client.
pub async fn read_afresh(site: &Rc<Site>, mailbox: Mailbox) -> Result<()> {
    let plan = &site.context.plan;
    let (name, identity) = match mailbox {
        Mailbox::Worker(worker) => (format!("fresh-w{worker}"), plan.population.identity(worker)),
        Mailbox::Group(group) => {
            (format!("fresh-g{group}"), Identity::from_seed(plan.seed.bytes("group reader", group)))
        }
    };
    let device = Device::open(site.clone(), name, &Setup::plain(identity), true)?;
    match mailbox {
        Mailbox::Worker(worker) => device.add_contacts(worker)?,
        Mailbox::Group(group) => device.read_group(group)?,
    }
    device.drain().await;
    Ok(())
}
