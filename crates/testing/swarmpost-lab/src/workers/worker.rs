//! One worker's life: it comes and goes, sends and crashes by its schedule, whatever the network does.

use std::{collections::BTreeMap, rc::Rc, sync::Arc, time::Duration};

use anyhow::Result;
use swarmpost_client::{Home, Row, requests};
use swarmpost_history::{Record, record};
use swarmpost_link::Dialer;
use swarmpost_radio::Link;
use tokio::{
    sync::watch,
    task::{JoinHandle, spawn_local},
    time::timeout,
};

use super::{
    Countdown, Site,
    device::{Device, Setup, Storage, add_contacts},
    mime::{Changes, Mime},
    witness::{Pending, STALL_SECONDS, Witness, hex},
};
use crate::{
    link::RealSockets,
    plan::{Mailbox, PlannedSend},
    scenario::Receive,
};

/// A first connection's last packets have passed this long after its first answers.
const SETTLE_SECONDS: f64 = 5.0;
/// How much longer than its bytes alone a message may take, among others and with loss.
const SLOW_TRANSFER_TIMES: f64 = 4.0;

pub struct Worker {
    index: usize,
    site: Rc<Site>,
    setup: Setup,
    device: Device,
    link: Link,
    miming: Miming,
    sends: Vec<PlannedSend>,
    /// By time in microseconds, and then in the order planned.
    agenda: BTreeMap<(u64, usize), Step>,
    steps_total: usize,
    spell: Option<Spell>,
}

/// Whether a [`Mime`] makes the worker's reads. Its client then connects only once it has something to send.
enum Miming {
    No,
    Asleep(Box<Mime>),
    Awake(JoinHandle<()>, watch::Receiver<bool>, Changes),
}

enum Step {
    Online,
    Offline,
    Crash,
    Send(PlannedSend),
    Resend(Row, Box<Pending>),
    /// Notes the bytes that the first connection of the spell that began then has taken.
    Settle(f64),
}

struct Spell {
    start: f64,
    bytes_before: [u64; 2],
    packets_before: [u64; 2],
    is_settling: bool,
    settled: Option<(f64, u64)>,
}

impl Worker {
    /// Opens the client offline, with a cached map.
    pub fn open(site: Rc<Site>, index: usize, sends: Vec<PlannedSend>) -> Result<Self> {
        let (plan, name) = (&site.context.plan, site.context.plan.population.name(index));
        let (class, identity, random) = (
            plan.population.class(index),
            plan.population.identity(index),
            &mut plan.seed.random("device", index),
        );
        let address = site.source_address(index);
        let link = Link::new(class.link, class.udp, plan.seed.random("link", index));
        site.feed.record(&Record::Worker(record::Worker {
            client: name.clone(),
            class: class.name.clone(),
            mailbox: hex(&plan.population.mailbox_id(Mailbox::Worker(index))),
            address: address.to_string(),
            rtt: link.rtt(),
            up_kbit: class.link.up_kbit,
            down_kbit: class.link.down_kbit,
            polls: class.receive != Receive::Push,
            thin_of: class.thin_of.clone(),
            steady: class.link.is_steady() && class.crash_every.is_none(),
        }));
        if !class.udp {
            site.feed.note(format!("{} uses TCP, which is modelled", class.name));
        }
        let mut setup = Setup {
            storage: match class.crash_every {
                Some(_) => Storage::Files(Home::create(
                    site.context.brief.out.join("workers").join(&name),
                    identity,
                    &site.invite,
                    None,
                )?),
                None => Storage::Memory(identity),
            },
            dialer: Dialer::new(link.before(RealSockets(address))),
            receive: match class.receive {
                Receive::Push => swarmpost_client::Receive::Push,
                Receive::Poll(period) => {
                    swarmpost_client::Receive::Poll(Duration::from_secs_f64(period.draw(random)))
                }
                Receive::None => swarmpost_client::Receive::Manual,
            },
            clock_skew: class.clock_skew.draw(random),
            runtime: site.threads.of(class).clone(),
        };
        let mimed = class.mimes.then(|| {
            let (borrowing, borrowers) = setup.dialer.borrowing();
            let dialer = std::mem::replace(&mut setup.dialer, borrowing);
            (std::mem::replace(&mut setup.receive, swarmpost_client::Receive::Manual), (dialer, borrowers))
        });
        let device = Device::open(site.clone(), name, &setup, |tx| {
            add_contacts(tx, &site, index)?;
            let people = &plan.population;
            match &site.staff {
                Some(staff) => staff.hand_over(tx, people, index, &site.groups),
                None => {
                    site.groups.hand_over(tx, &people.identity(index), &people.workers[index].groups, &[])
                }
            }
        })?;
        let miming = match mimed {
            Some((swarmpost_client::Receive::Poll(gap), links)) => Miming::Asleep(
                Mime::new(site.clone(), index, &device.client, links, gap, !sends.is_empty())?.into(),
            ),
            _ => Miming::No,
        };
        Ok(Self {
            miming,
            index,
            site,
            setup,
            device,
            link,
            sends,
            agenda: BTreeMap::new(),
            steps_total: 0,
            spell: None,
        })
    }

    pub fn witness(&self) -> Arc<Witness> {
        self.device.witness.clone()
    }

    /// Follows the schedule, whose zero is `zero`, and then catches up and empties the outbox in step with the others.
    pub async fn live(mut self, zero: f64, caught_up: Countdown, flushed: Countdown) -> Result<Self> {
        let (site, witness) = (self.site.clone(), self.witness());
        let (clock, end) = (site.context.clock, zero + site.context.plan.duration);
        self.plan_steps(zero);
        loop {
            self.follow_progress();
            let due = self.agenda.keys().next().map_or(end, |&(due, _)| due as f64 / 1e6).min(end);
            tokio::select! {
                () = witness.progress() => continue,
                () = clock.wait_until(due) => {}
            }
            let Some((_, step)) = (due < end).then(|| self.agenda.pop_first()).flatten() else { break };
            site.lateness.borrow_mut().push(clock.now() - due);
            self = self.take(step, due).await?;
        }

        if self.spell.is_none() {
            self.come_online();
        }
        self.await_mime().await;
        self.catch_up().await?;
        caught_up.arrive_and_wait().await;

        self.link.become_lan();
        // Resends that were still to come go now, and so do those of messages that are only acknowledged now.
        while witness.wait_for_outbox(0).await {
            self.follow_progress();
            let steps = std::mem::take(&mut self.agenda).into_values();
            for step in steps.filter(|step| matches!(step, Step::Resend(..))) {
                self = self.take(step, clock.now()).await?;
            }
            if witness.unacknowledged() == 0 {
                break;
            }
        }
        witness.give_up_on_outbox();
        flushed.arrive_and_wait().await;
        self.end_spell();
        if let Miming::Awake(task, ..) = &self.miming {
            task.abort();
        }
        Ok(self)
    }

    pub async fn drain(self) -> Result<()> {
        self.device.client.set_online(true);
        self.device.drain().await;
        if !super::staff::has_changes(&self.device.client, &self.site.context.plan.population, self.index)? {
            self.site.feed.problem(format!("{}'s book lacks a change", self.device.witness.name()));
        }
        Ok(())
    }

    fn plan_steps(&mut self, zero: f64) {
        let site = self.site.clone();
        let plan = &site.context.plan;
        for spell in plan.population.spells(self.index) {
            self.schedule(zero + spell.start, Step::Online);
            self.schedule(zero + spell.end, Step::Offline);
        }
        plan.population.crashes(self.index).into_iter().for_each(|at| self.schedule(zero + at, Step::Crash));
        for send in std::mem::take(&mut self.sends) {
            self.schedule(zero + send.due, Step::Send(send));
        }
    }

    fn schedule(&mut self, at: f64, step: Step) {
        self.steps_total += 1;
        self.agenda.insert(((at * 1e6) as u64, self.steps_total), step);
    }

    /// Schedules what follows from acknowledgments and pages.
    fn follow_progress(&mut self) {
        for (row, saved) in self.device.witness.take_saved() {
            if let Some(wait) = saved.resend_after {
                self.schedule(saved.line.end + wait, Step::Resend(row, Box::new(saved)));
            }
        }
        let has_read_all = self.has_read_all();
        if let Some(spell) = self.spell.as_mut().filter(|spell| has_read_all && !spell.is_settling) {
            spell.is_settling = true;
            let step = Step::Settle(spell.start);
            self.schedule(self.site.context.clock.now() + SETTLE_SECONDS, step);
        }
    }

    async fn take(mut self, step: Step, due: f64) -> Result<Self> {
        let (online, now) = (self.spell.is_some(), self.site.context.clock.now());
        match step {
            Step::Online => self.come_online(),
            Step::Offline => {
                self.link.set_plugged(false);
                self.device.client.set_online(false);
                self.end_spell();
            }
            Step::Crash => {
                // A crashed program says no goodbye, so nothing that the dropped client sends may leave.
                self.link.set_plugged(false);
                self.device = self.device.crash(&self.setup, online).await?;
                self.link.set_plugged(online);
            }
            Step::Send(send) => {
                if let (Miming::Awake(.., changes), Mailbox::Group(_)) = (&self.miming, send.to) {
                    changes.hand_over(&self.device.client)?;
                }
                self.device.send(&send, online.then_some(due))?;
                if matches!(self.miming, Miming::Awake(..)) {
                    self.device.client.set_online(true);
                }
            }
            Step::Resend(row, first) => {
                let line = record::Send {
                    due,
                    start: now,
                    attempts: 0,
                    resend: true,
                    written: None,
                    result: Default::default(),
                    ..first.line
                };
                self.device.witness.expect(Pending {
                    id: first.id,
                    line,
                    deferred: !online,
                    resend_after: None,
                });
                self.device.client.write(|tx| tx.resend(row))?;
            }
            Step::Settle(start) => {
                let carried: u64 = self.link.carried_bytes().iter().sum();
                if let Some(spell) = self.spell.as_mut().filter(|spell| spell.start == start) {
                    spell.settled = Some((now, carried - spell.bytes_before.iter().sum::<u64>()));
                }
            }
        }
        Ok(self)
    }

    fn come_online(&mut self) {
        let start = self.site.context.clock.now();
        let (bytes_before, packets_before) = (self.link.carried_bytes(), self.link.carried_packets());
        self.spell = Some(Spell { start, bytes_before, packets_before, is_settling: false, settled: None });
        self.device.witness.came_online(start);
        self.link.set_plugged(true);
        if let Miming::Asleep(mime) = std::mem::replace(&mut self.miming, Miming::No) {
            let (idleness, changes) = (mime.idleness(), mime.changes());
            self.miming = Miming::Awake(spawn_local(mime.run()), idleness, changes);
            return self.device.client.set_online(self.device.witness.unacknowledged() > 0);
        }
        self.device.client.set_online(true);
        if self.site.context.plan.population.class(self.index).syncs
            && let Err(error) = self.device.client.call(requests::Fetch { ticket: None })
        {
            self.site.feed.problem(format!("{} cannot sync: {error}", self.device.witness.name()));
        }
    }

    async fn await_mime(&mut self) {
        let Miming::Awake(_, idleness, _) = &mut self.miming else { return };
        let idle = timeout(Duration::from_secs_f64(STALL_SECONDS), idleness.wait_for(|is_idle| *is_idle));
        if !idle.await.is_ok_and(|idle| idle.is_ok()) {
            self.site.feed.problem(format!("{}'s mime is stuck", self.device.witness.name()));
        }
    }

    fn end_spell(&mut self) {
        let Some(Spell { start, bytes_before, packets_before, settled, .. }) = self.spell.take() else {
            return;
        };
        let ([up, down], witness) = (self.link.carried_bytes(), &self.device.witness);
        witness.went_offline();
        self.site.feed.record(&Record::Online(record::Online {
            client: witness.name().into(),
            start,
            end: self.site.context.clock.now(),
            up_bytes: up - bytes_before[0],
            down_bytes: down - bytes_before[1],
            packets: Some([0, 1].map(|way| self.link.carried_packets()[way] - packets_before[way])),
            settled,
        }));
    }

    fn has_read_all(&self) -> bool {
        let population = &self.site.context.plan.population;
        population.class(self.index).receive == Receive::None
            || population.class(self.index).mimes
            || self.device.witness.mailboxes_ended() > population.workers[self.index].groups.len()
    }

    /// Lets the outbox, first reads and downloads that are under way end on the worker's own link.
    async fn catch_up(&self) -> Result<()> {
        let (client, witness) = (&self.device.client, &self.device.witness);
        let plan = &self.site.context.plan;
        let class = plan.population.class(self.index);
        let caught_up = async {
            while witness.unacknowledged() > 0
                || !self.has_read_all()
                || !client.read(|tx| tx.downloads(1))?.is_empty()
            {
                // An attachment that has expired ends its download without an event.
                let _ = timeout(Duration::from_secs(1), witness.progress()).await;
            }
            Ok(())
        };
        // Only whole messages show as progress, and on a slow link one may take minutes.
        let patience =
            STALL_SECONDS + SLOW_TRANSFER_TIMES * class.link.seconds_for(plan.scenario.largest_message());
        witness.unless_stuck(patience, caught_up).await.unwrap_or_else(|| {
            self.site.feed.note(format!(
                "a catch-up in {} stood still for {patience:.0} s, so it ended on `lan`",
                class.name
            ));
            Ok(())
        })
    }
}
