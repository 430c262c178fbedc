//! One real client, with a witness beside it.

use std::{collections::BTreeSet, rc::Rc, sync::Arc};

use anyhow::Result;
use data_encoding::HEXLOWER;
use swarmpost_base::{MailboxId, MessageId, WallTime, system_random};
use swarmpost_client::{Client, DiskBudget, Draft, Home, Options, Receive, Store, StoreMode, Tx};
use swarmpost_envelope::{Identity, Packed};
use swarmpost_history::record;
use swarmpost_link::Dialer;
use tokio::runtime::Handle;

use super::{
    Site,
    witness::{Pending, STALL_SECONDS, Witness, hex, short},
};
use crate::plan::{Bystander, Mailbox, PlannedSend};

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
    pub runtime: Handle,
}

impl Setup {
    /// A client on no emulated link, that only does as it is told.
    pub fn plain(identity: Identity) -> Self {
        Self {
            storage: Storage::Memory(identity),
            dialer: Dialer::default(),
            receive: Receive::Manual,
            clock_skew: 0.0,
            runtime: Handle::current(),
        }
    }

    fn open(
        &self,
        site: &Site,
        witness: Arc<Witness>,
        online: bool,
        fill: impl FnOnce(&Tx) -> Result<()>,
    ) -> Result<Client> {
        let (clock, wall_at_zero) = (site.context.clock, site.context.brief.start + self.clock_skew);
        let observer = witness.clone();
        let options = Options {
            receive: self.receive,
            online,
            store_mode: StoreMode::Scratch,
            dialer: self.dialer.clone(),
            observer: Some(Arc::new(move |event| observer.observe(event))),
            map: Some(site.map.borrow().clone()),
            map_memo: site.map_memo.clone(),
            wall_clock: Arc::new(move || WallTime(((wall_at_zero + clock.now()) * 1000.0) as u64)),
        };
        let _runtime = self.runtime.enter();
        let client = match &self.storage {
            Storage::Memory(identity) => {
                // An engine that is running would fetch each group that it is given, even if told to fetch nothing.
                let store = Store::in_memory(identity.clone(), &site.invite, &mut system_random())?;
                store.write((options.wall_clock)(), fill)?;
                Client::on_store(store, identity.clone(), options)?
            }
            Storage::Files(home) => {
                let client = Client::open(home, options)?;
                client.write(fill).map(|()| client)?
            }
        };
        witness.follow(client.changes());
        // The checker expects every file, and to these devices most senders are strangers.
        client.write(|tx| tx.set_disk_budget(DiskBudget { bytes: u64::MAX, stranger_bytes: u64::MAX }))?;
        Ok(client)
    }
}

impl Device {
    /// Opens it offline, on a store that `fill` has prepared.
    pub fn open(
        site: Rc<Site>,
        name: String,
        setup: &Setup,
        fill: impl FnOnce(&Tx) -> Result<()>,
    ) -> Result<Self> {
        let random = site.context.plan.seed.random(&name, 0);
        let witness = Arc::new(Witness::new(name, site.feed.clone(), site.context.clock, random));
        Ok(Self { client: setup.open(&site, witness.clone(), false, fill)?, witness, site, written: 0 })
    }

    /// Drops the client without warning, and opens it again from its files.
    pub async fn crash(self, setup: &Setup, online: bool) -> Result<Self> {
        let Self { client, witness, site, written } = self;
        drop(client);
        // Its links end when their tasks are next scheduled.
        tokio::task::yield_now().await;
        Ok(Self { client: setup.open(&site, witness.clone(), online, |_| Ok(()))?, witness, site, written })
    }

    /// Queues a message that fell due at `due`, or that will when the client is next online.
    pub fn send(&mut self, send: &PlannedSend, due: Option<f64>) -> Result<()> {
        let (people, now) = (&self.site.context.plan.population, self.site.context.clock.now());
        let (to, id, name) = (people.destination(send.to), MessageId(send.tag), self.witness.name());
        let (bytes, packed) = self.site.corpus.message(send, name)?;
        let mailbox = match send.to {
            Mailbox::Worker(_) => to.mailbox(),
            Mailbox::Group(group) => {
                self.witness.expect_echo(id);
                self.site.groups.get(group).mailbox
            }
        };
        self.written += 1;
        let line = send_line(name, &mailbox, send, bytes, &packed, now);
        let line = record::Send { due: due.unwrap_or(now), written: Some(self.written), ..line };
        self.witness.expect(Pending { id, line, deferred: due.is_none(), resend_after: send.resend_after });
        let message = packed.message();
        self.client.write(|tx| tx.queue_packed(&Draft::new(to, message.clone()).with_id(id), &packed))?;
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
        // No step runs during a read of the store.
        let deliver = |_: &Tx| {
            self.witness.deliver_echoes();
            anyhow::Ok(())
        };
        if let Err(error) = self.client.read(deliver) {
            self.site.feed.problem(format!("{}'s store failed: {error}", self.witness.name()));
        }
    }
}

/// Makes a contact of everyone who writes to `worker`.
pub fn add_contacts(tx: &Tx, site: &Site, worker: usize) -> Result<()> {
    let plan = &site.context.plan;
    let earlier = site.correspondence.backlog_senders(plan, Mailbox::Worker(worker));
    for &sender in BTreeSet::from_iter(site.correspondence.senders[worker].iter().chain(&earlier)) {
        // A real device would have put them on its list long before the measured time.
        let address = plan.population.identity(sender).address();
        swarmpost_client::social::testing::add_unlisted_contact(tx, format!("contact {sender}"), &address)?;
    }
    Ok(())
}

/// The history's line for a message that is first sent `now`. `bytes` is the size of what the worker handed over.
pub fn send_line(
    client: &str,
    mailbox: &MailboxId,
    send: &PlannedSend,
    bytes: usize,
    packed: &Packed,
    now: f64,
) -> record::Send {
    let message = packed.message();
    let body = if message.data.is_empty() { message.text.as_bytes() } else { &message.data };
    record::Send {
        client: client.into(),
        mailbox: hex(mailbox),
        id: HEXLOWER.encode(&send.tag),
        digest: short(blake3::hash(body).as_bytes()),
        bytes: bytes as u64,
        body: Some(send.body.to_string()),
        sent_bytes: Some(body.len() as u64),
        urgent: send.is_urgent,
        due: now,
        start: now,
        ..Default::default()
    }
}

/// Reads a mailbox from its start, with a new client.
pub async fn read_afresh(site: &Rc<Site>, mailbox: Mailbox) -> Result<()> {
    let plan = &site.context.plan;
    let (name, identity) = match mailbox {
        Mailbox::Worker(worker) => (format!("fresh-w{worker}"), plan.population.identity(worker)),
        // A registrar's device would set about its own work.
        Mailbox::Group(group) if plan.population.groups[group].spec.role.is_some() => {
            (format!("fresh-g{group}"), plan.population.bystander(group, Bystander::Auditor))
        }
        Mailbox::Group(group) => (format!("fresh-g{group}"), plan.population.founder(group)),
    };
    let device = Device::open(site.clone(), name, &Setup::plain(identity.clone()), |tx| match mailbox {
        Mailbox::Worker(worker) => add_contacts(tx, site, worker),
        Mailbox::Group(group) => site.groups.hand_over(tx, &identity, &[group], &[]),
    })?;
    device.client.set_online(true);
    device.drain().await;
    Ok(())
}
