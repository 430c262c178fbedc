//! Workers that run the real core and its engine, and the checks on what they report.

mod resuming;
mod spending;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use swarmpost_base::{MailboxId, MessageId, Moment, Now, Random, WallTime, limits::PART_BYTES_MAX};
use swarmpost_client::engine::{Engine, Input, Output};
use swarmpost_client::{Address, Draft, Error, Event, Identity, Message, PageSeen, Receive, State, Store};
use swarmpost_core::{Call, Core, Request, decode, encode};
use swarmpost_map::Pass;
use swarmpost_wire::link::LinkId;

use self::spending::Spending;
use crate::ledger::{Reading, Verdict, ensure};
use crate::{World, copies::Witness, radio::Radio};

const STEP_DELAY: Duration = Duration::from_micros(30);

/// Names a worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Worker(pub(crate) usize);

pub(crate) struct Device {
    /// Absent only in the middle of a crash.
    core: Option<Core>,
    online: bool,
    receive: Receive,
    next_step: Option<Duration>,
    /// While the engine is stalled, what its links have brought.
    backlog: Option<Vec<(LinkId, Input, Option<Witness>)>>,
    /// For each of the engine's links, the world's name for it once the handshake is done.
    pub links: BTreeMap<LinkId, Option<LinkId>>,
    pub crashes: u64,
    pub awaits_word_of_loss: bool,
    /// Without one, the link is quick and loses nothing.
    pub radio: Option<Radio>,
    /// What its wall clock is ahead of 1970 by when the world begins.
    clock: Duration,
    pub spending: Spending,
    /// For each of [`Engine::held_pages`], the reply that brought it.
    held: Vec<((MailboxId, u64), Witness)>,
    events: Vec<Event>,
    letters: BTreeMap<MessageId, Letter>,
    last_texts: BTreeMap<MailboxId, MessageId>,
    shown: BTreeSet<MessageId>,
    delivered: BTreeSet<MessageId>,
}

/// A message that a worker has queued.
struct Letter {
    to: MailboxId,
    queued: Duration,
    /// The last text that was queued before it for the same mailbox, which must arrive first.
    follows: Option<MessageId>,
    is_text: bool,
    was_unknown: bool,
    is_saved: bool,
    /// When its sender last heard of it.
    settled_at: Duration,
    /// Whether it was saved before a loss, which may have left a later one in place.
    is_given_up: bool,
}

impl World {
    /// Adds a worker with a new identity and a fresh invite. It is online, and takes mail by push.
    pub fn add_worker(&mut self) -> Worker {
        let identity = Identity::generate(&mut self.random);
        self.add_worker_as(identity)
    }

    /// The same with a given identity, as when a key is restored onto an empty device.
    pub fn add_worker_as(&mut self, identity: Identity) -> Worker {
        let invite = self.network.invite(self.pass());
        let store = Store::in_memory(identity, &invite, &mut self.random).expect("a store in memory opens");
        self.devices.push(Device {
            core: None,
            online: true,
            receive: Receive::Push,
            next_step: None,
            backlog: None,
            held: Vec::new(),
            links: BTreeMap::new(),
            crashes: 0,
            awaits_word_of_loss: false,
            radio: None,
            clock: Duration::ZERO,
            spending: Spending::default(),
            events: Vec::new(),
            letters: BTreeMap::new(),
            last_texts: BTreeMap::new(),
            shown: BTreeSet::new(),
            delivered: BTreeSet::new(),
        });
        let worker = Worker(self.devices.len() - 1);
        self.start_engine(worker, store);
        worker
    }

    /// The worker's engine, to look at.
    pub fn engine(&self, worker: Worker) -> &Engine {
        &self.devices[worker.0].core.as_ref().expect("a crash ends with a new core").engine
    }

    /// Lends the worker's engine, with its clocks, and then lets it act. No time passes.
    pub fn with_engine<T>(&mut self, worker: Worker, act: impl FnOnce(&mut Engine, Now) -> T) -> T {
        self.devices[worker.0].spending.forgive();
        self.lend_core(worker, |core, now| act(&mut core.engine, now))
    }

    /// Makes a request of the worker's core, encoded as those of the command line and the page are. No time passes.
    pub fn request<R: Request>(&mut self, worker: Worker, request: R) -> Result<R::Answer, Error> {
        let call = Call { name: R::NAME.into(), with: encode(&request)?, key: None };
        self.devices[worker.0].spending.forgive();
        decode(&self.lend_core(worker, |core, now| core.call(now, true, call))?)
    }

    fn lend_core<T>(&mut self, worker: Worker, act: impl FnOnce(&mut Core, Now) -> T) -> T {
        let now = self.device_now(worker);
        self.schedule_worker(worker, STEP_DELAY);
        act(self.devices[worker.0].core.as_mut().expect("a crash ends with a new core"), now)
    }

    /// Where the worker's mail goes.
    pub fn address(&self, worker: Worker) -> Address {
        self.engine(worker).store().identity().address()
    }

    /// Everything that the worker's engines have reported.
    pub fn events(&self, worker: Worker) -> &[Event] {
        &self.devices[worker.0].events
    }

    /// Puts a message in the worker's outbox.
    pub fn queue(&mut self, worker: Worker, to: Address, message: Message) -> MessageId {
        let (id, queued, mailbox) = (MessageId(self.random.random()), self.time(), to.mailbox());
        let parts = message.data.len() / PART_BYTES_MAX;
        self.ledger.attempt(mailbox, id, parts + 1, None, queued);
        let Device { letters, last_texts, .. } = &mut self.devices[worker.0];
        let is_text = message.data.is_empty() && message.text.len() < 4_000;
        let follows = if is_text { last_texts.insert(mailbox, id) } else { None };
        letters.insert(
            id,
            Letter {
                to: mailbox,
                queued,
                follows,
                is_text,
                was_unknown: false,
                is_saved: false,
                settled_at: queued,
                is_given_up: false,
            },
        );
        // Tests make their messages of one repeated byte, and count on their sizes.
        let draft = Draft::to(to, message).with_id(id).uncompressed();
        self.with_engine(worker, |engine, now| engine.write(now.wall, |tx| tx.queue(&draft)))
            .expect("the outbox takes it");
        id
    }

    /// Connects or hangs up.
    pub fn set_online(&mut self, worker: Worker, online: bool) {
        self.note(format_args!("{worker:?} online: {online}"));
        self.devices[worker.0].online = online;
        self.devices[worker.0].spending.forgive();
        self.lend_core(worker, |core, now| core.set_online(now.moment, online));
    }

    /// Chooses when the worker fetches.
    pub fn set_receive(&mut self, worker: Worker, receive: Receive) {
        self.devices[worker.0].receive = receive;
        self.with_engine(worker, |engine, _| engine.set_receive(receive));
    }

    /// Sets the device's wall clock. Until then it says 1970, which must make no difference.
    pub fn set_device_clock(&mut self, worker: Worker, wall: WallTime) {
        self.devices[worker.0].clock = (wall - WallTime(0)).saturating_sub(self.time());
    }

    /// Runs for `time` with the worker's engine held up, as by a slow disk. Its transport carries on.
    pub fn stall_worker(&mut self, worker: Worker, time: Duration) {
        self.devices[worker.0].backlog = Some(Vec::new());
        self.run(time);
        for (link, input, witness) in self.devices[worker.0].backlog.take().unwrap_or_default() {
            self.tell_worker(worker, link, input, witness);
        }
        self.step_worker(worker, None);
    }

    /// Kills the worker's process, and starts another on what it had committed.
    pub fn crash_worker(&mut self, worker: Worker) {
        self.note(format_args!("crash {worker:?}"));
        let device = &mut self.devices[worker.0];
        let store = device.core.take().expect("a crash ends with a new core").engine.into_store();
        device.crashes += 1;
        std::mem::take(&mut device.links).into_values().flatten().for_each(|link| self.silence_link(link));
        self.restart_radio(worker);
        self.start_engine(worker, store);
    }

    pub(crate) fn pass(&self) -> Pass {
        Pass::derive(&self.operator.key, self.network.roster.passes.last().map_or(1, |pass| pass.epoch))
    }

    pub(crate) fn workers(&self) -> impl Iterator<Item = Worker> + use<> {
        (0..self.devices.len()).map(Worker)
    }

    /// What is not yet saved, or not yet delivered to a worker that reads its mailbox, unless it may have expired.
    /// No loss excuses a letter, since its sender is back.
    pub(crate) fn overdue_letter(&self) -> Option<MessageId> {
        let reader_of = |letter: &Letter| {
            self.workers().filter(|worker| self.address(*worker).mailbox() == letter.to).last()
        };
        let is_overdue = |(id, letter): &(&MessageId, &Letter)| {
            let is_awaited =
                reader_of(letter).is_some_and(|reader| !self.devices[reader.0].delivered.contains(id));
            !letter.is_saved || (is_awaited && !self.may_have_expired(letter))
        };
        self.devices.iter().flat_map(|device| &device.letters).find(is_overdue).map(|(id, _)| *id)
    }

    pub(crate) fn give_up_letters(&mut self, mailbox: MailboxId) {
        let letters = self.devices.iter_mut().flat_map(|device| device.letters.values_mut());
        letters.filter(|letter| letter.to == mailbox).for_each(|letter| letter.is_given_up = letter.is_saved);
    }

    pub(crate) fn tell_worker(
        &mut self,
        worker: Worker,
        link: LinkId,
        input: Input,
        witness: Option<Witness>,
    ) {
        if let Some(backlog) = &mut self.devices[worker.0].backlog {
            return backlog.push((link, input, witness));
        }
        let span = tracing::info_span!("at", s = self.elapsed.as_secs_f64(), ?worker);
        span.in_scope(|| self.lend_core(worker, |core, now| core.engine.handle(now.moment, link, input)));
        // At once, so that what the engine reports can be put down to this reply.
        if witness.is_some() {
            self.step_worker(worker, witness);
        }
    }

    pub(crate) fn schedule_worker(&mut self, worker: Worker, delay: Duration) {
        let at = self.elapsed + delay;
        if self.devices[worker.0].next_step.is_none_or(|next| next > at) {
            self.devices[worker.0].next_step = Some(at);
            self.after(delay, move |world| {
                if world.devices[worker.0].next_step == Some(at) {
                    world.step_worker(worker, None);
                }
            });
        }
    }

    fn device_now(&self, worker: Worker) -> Now {
        Now::new(Moment(0) + self.time(), WallTime(0) + self.devices[worker.0].clock + self.time())
    }

    fn may_have_expired(&self, letter: &Letter) -> bool {
        letter.queued + self.ledger.retention <= self.time()
    }

    fn start_engine(&mut self, worker: Worker, store: Store) {
        let engine = Engine::new(store, Random::from_rng(&mut self.random)).expect("its own store loads");
        let device = &mut self.devices[worker.0];
        // A core draws only its name, which must differ from that of the one before it.
        device.core = Some(Core::new(engine, &mut Random::seed_from_u64(device.crashes)));
        let (online, receive) = (device.online, device.receive);
        self.set_receive(worker, receive);
        self.set_online(worker, online);
    }

    fn step_worker(&mut self, worker: Worker, witness: Option<Witness>) {
        if self.devices[worker.0].backlog.is_some() {
            return;
        }
        let _span = tracing::info_span!("at", s = self.elapsed.as_secs_f64(), ?worker).entered();
        let (mut outputs, statuses) = (Vec::new(), self.link_statuses(worker));
        let now = self.device_now(worker);
        let device = &mut self.devices[worker.0];
        let Some(Core { engine, .. }) = &mut device.core else { return };
        statuses.into_iter().for_each(|(link, status)| engine.handle(now.moment, link, status));
        let wake = engine.flush(now, &mut outputs);
        let held = std::mem::take(&mut device.held);
        let witness_of = |page| held.iter().find(|(of, _)| *of == page).map(|(_, witness)| witness);
        device.held.extend(
            engine
                .held_pages()
                .filter_map(|page| Some((page, witness_of(page).or(witness.as_ref())?.clone()))),
        );
        device.next_step = None;
        if let Some(wake) = wake {
            self.schedule_worker(worker, (wake - now.moment).max(STEP_DELAY));
        }
        for output in outputs {
            self.check_spending(worker, &output);
            let Output::Event(event) = output else {
                self.worker_acts(worker, output);
                continue;
            };
            tracing::debug!(?event);
            self.devices[worker.0].core.iter_mut().for_each(|core| core.hear(&event));
            let earlier = match &event {
                // One that was kept ahead is passed on the word of the page before it.
                Event::Page(page) => witness_of((page.mailbox, page.cursor))
                    .or_else(|| Some(&held.iter().rfind(|((of, _), _)| *of == page.mailbox)?.1)),
                _ => None,
            };
            let verdict = self.judge_event(worker, &event, earlier.or(witness.as_ref()));
            self.check(verdict);
            self.devices[worker.0].events.push(event);
        }
    }

    fn judge_event(&mut self, worker: Worker, event: &Event, witness: Option<&Witness>) -> Verdict {
        let unprompted = || format!("{worker:?} reported {event:?} without a member's reply");
        match event {
            Event::Outcome { mailbox, id, state, .. } => {
                let now = self.time();
                let Some(letter) = self.devices[worker.0].letters.get_mut(id) else { return Ok(()) };
                letter.settled_at = now;
                letter.was_unknown |= *state == State::Unknown;
                letter.is_saved |= *state == State::Saved;
                match state {
                    State::Saved => self.ledger.saved(*mailbox, *id, witness.ok_or_else(unprompted)?),
                    State::Refused(_) if letter.was_unknown => {
                        Err(format!("honest: {id:?} was unknown, and is now refused"))
                    }
                    State::Refused(_) => {
                        self.ledger.refused(*mailbox, *id)?;
                        // It stays in the outbox.
                        self.ledger.attempt(*mailbox, *id, 1, None, self.time());
                        Ok(())
                    }
                    _ => Ok(()),
                }
            }
            Event::Page(page)
                if witness.is_some_and(|it| it.is_from_before_loss(&page.mailbox, page.end)) =>
            {
                Ok(())
            }
            &Event::Page(PageSeen { mailbox, cursor, expired, end, ref messages, .. }) => {
                let messages: Vec<_> = messages.iter().map(|(id, _)| (*id, None)).collect();
                let time = witness.ok_or_else(unprompted)?.time;
                self.ledger.page(mailbox, &Reading { after: cursor, expired, messages: &messages, end, time })
            }
            Event::Shown { id, .. } => {
                let device = &mut self.devices[worker.0];
                let is_new = device.shown.insert(*id) && !device.delivered.contains(id);
                ensure(is_new, || format!("once: {id:?} was shown twice"))
            }
            Event::Delivered { id, .. } => {
                if !self.devices[worker.0].delivered.insert(*id) {
                    return Err(format!("once: {id:?} was delivered twice"));
                }
                let letter = |id| self.devices.iter().find_map(|device| device.letters.get(id));
                let earlier =
                    letter(id).filter(|letter| letter.is_text).and_then(|letter| letter.follows.as_ref());
                let overtaken = earlier.filter(|earlier| {
                    !self.devices[worker.0].delivered.contains(earlier)
                        && letter(earlier)
                            .is_some_and(|letter| !letter.is_given_up && !self.may_have_expired(letter))
                });
                overtaken.map_or(Ok(()), |earlier| {
                    Err(format!("ordered: {id:?} overtook {earlier:?} from the same outbox"))
                })
            }
            Event::Loss { .. } => {
                self.devices[worker.0].awaits_word_of_loss = false;
                Ok(())
            }
            Event::Trouble(what) => Err(format!("{worker:?} has trouble with a sound store: {what}")),
            _ => Ok(()),
        }
    }
}
