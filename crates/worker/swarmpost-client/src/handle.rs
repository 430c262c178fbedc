//! The handle that programs use. All that it does is a request of the home's core.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use swarmpost_core::{Call, Context, Key, Kind, Request, Ticket, Value, decode, encode, feed::Mark};
use swarmpost_map::Duty;
use swarmpost_wire::link::Obstacle;
use tokio::sync::watch;
use tokio::time::timeout;

use crate::host::Host;
use crate::owner::{CallerId, Order, Remote, Wish};
use crate::requests::{self, Step, Who};
use crate::social::Line;
use crate::{
    Address, Downloads, Dropped, Error, Home, Identity, LinkReport, Message, Packed, Receive, Result, Row,
    State,
};

/// How long past its timeout [`Handle::wait_saved`] waits for an attempt that is under way.
const LAST_ANSWER_WAIT: Duration = Duration::from_secs(1);
const LINES_AT_ONCE: usize = 256;

/// One caller of a home's core. Clones count as the same caller.
///
/// Stopping at any moment is safe: what was queued stays queued, and nothing is skipped or delivered twice.
/// Calls that are not `async` do not wait for the network, and block while the store works.
#[derive(Clone)]
pub struct Handle {
    carrier: Arc<Carrier>,
    address: Address,
    home: Option<PathBuf>,
}

pub(crate) enum Carrier {
    Own(Arc<Host>),
    Remote(Arc<Remote>),
}

impl Carrier {
    fn leave(&self) {
        match self {
            Self::Own(host) => host.close(),
            Self::Remote(remote) => remote.leave(),
        }
    }
}

impl Drop for Carrier {
    fn drop(&mut self) {
        self.leave();
    }
}

impl swarmpost_core::Caller for Handle {
    fn call<R: Request>(&self, request: R) -> Result<R::Answer> {
        Handle::call(self, request)
    }
}

impl Handle {
    /// Calls the home's owner. If there is none, it starts `swarmpost` from the `PATH` as one. It begins offline.
    pub fn connect(home: &Home) -> Result<Self> {
        Self::connect_with(home, "swarmpost")
    }

    /// The same, with another `program`. Given the argument `owner`, that must call [`crate::serve_as_owner`].
    pub fn connect_with(home: &Home, program: impl Into<PathBuf>) -> Result<Self> {
        let remote = Remote::connect(home, program.into(), Wish::new(false, Receive::Manual))?;
        Ok(Self::new(Carrier::Remote(remote), home.identity(), Some(home)))
    }

    pub(crate) fn new(carrier: Carrier, identity: &Identity, home: Option<&Home>) -> Self {
        Self {
            carrier: Arc::new(carrier),
            address: identity.address(),
            home: home.map(|home| home.path().into()),
        }
    }

    /// Makes any of the [`requests`]. A command takes effect once, even if the owner is killed meanwhile.
    pub fn call<R: Request>(&self, request: R) -> Result<R::Answer> {
        let may_repeat = R::KIND == Kind::Command && matches!(*self.carrier, Carrier::Remote(_));
        self.call_under(may_repeat.then(|| Key(rand::random())), request)
    }

    /// The same under a key of the caller's own, so that the caller may be killed and repeat it too.
    pub fn call_under<R: Request>(&self, key: Option<Key>, request: R) -> Result<R::Answer> {
        match &*self.carrier {
            Carrier::Remote(remote) => decode(&remote.order(Order::Call(Call {
                name: R::NAME.into(),
                with: encode(&request)?,
                key,
            }))?),
            Carrier::Own(host) => {
                let work = |driver: &mut crate::driver::Driver| {
                    let may_queue = R::KIND != Kind::Command || driver.callers.may_queue(CallerId::FIRST);
                    driver.with_core(|core, now| request.carry_out(core, &Context { now, key, may_queue }))
                };
                if R::KIND == Kind::Query { host.look(work)? } else { host.with_driver(work)? }
            }
        }
    }

    /// Makes a request by its name, for a caller in another language. What the worker wrote before it goes first, if it must.
    pub fn call_by_name(&self, mut call: Call) -> Result<Value> {
        if call.is_command() {
            if self.call(requests::FollowsUnqueued { call: call.clone() })? {
                self.queue_unqueued()?;
            }
            call.key.get_or_insert_with(|| Key(rand::random()));
        }
        self.order(Order::Call(call))
    }

    fn order(&self, order: Order) -> Result<Value> {
        match &*self.carrier {
            Carrier::Own(host) => host.obey(CallerId::FIRST, order),
            Carrier::Remote(remote) => remote.order(order),
        }
    }

    /// Signals whenever the store or the link has changed, whoever changed it.
    pub fn changes(&self) -> watch::Receiver<()> {
        match &*self.carrier {
            Carrier::Own(host) => host.changes.subscribe(),
            Carrier::Remote(remote) => remote.changes(),
        }
    }

    /// Connects, or hangs up. While no caller is online, nothing is sent and messages wait in the outbox.
    pub fn set_online(&self, online: bool) {
        self.change_wish(|wish| wish.set_online(online));
        if online {
            // Whoever watches an owner also replaces it.
            self.changes();
        }
    }

    /// Chooses when to fetch. The core fetches as often as any caller that is online has asked.
    pub fn set_receive(&self, receive: Receive) {
        self.change_wish(|wish| wish.receive = receive);
    }

    /// Whatever stops this fails the next call too.
    fn change_wish(&self, change: impl FnOnce(&mut Wish)) {
        match &*self.carrier {
            Carrier::Own(host) => {
                drop(host.with_callers(|callers| callers.change_wish(CallerId::FIRST, change)))
            }
            Carrier::Remote(remote) => drop(remote.change_wish(change)),
        }
    }

    /// Takes the turn to hand on new mail, so that no other caller does so too. It is false if another has it.
    ///
    /// Ask again each second: it lapses after three, so that a suspended caller holds up no other.
    pub fn take_turn(&self) -> Result<bool> {
        decode(&self.order(Order::TakeTurn)?)
    }

    /// Gives that turn back.
    pub fn end_turn(&self) -> Result<()> {
        self.order(Order::EndTurn).map(drop)
    }

    /// Has the owner hold the phrase or forget it, as `home` does. Call it after writing the key anew.
    pub fn renew_identity(&self, home: &Home) -> Result<()> {
        self.order(Order::renewing(home)).map(drop)
    }

    /// Notes that a message of the feed has been handed on, and is new to nobody from now on. It waits for no commit.
    pub fn note_printed(&self, mark: Mark) -> Result<()> {
        self.order(Order::Printed(mark)).map(drop)
    }

    /// Ends this caller and its clones, as dropping them all does. If it is the last, the store is closed on return.
    pub fn leave(&self) {
        self.carrier.leave();
    }

    /// Hangs up and records the data used.
    pub async fn close(self) {
        self.set_online(false);
        // Lets the link's last packet leave, so that the guard need not wait for a timeout.
        tokio::task::yield_now().await;
    }

    /// What others need in order to write to this worker.
    pub fn address(&self) -> Address {
        self.address
    }

    pub(crate) fn home(&self) -> Option<&Path> {
        self.home.as_deref()
    }

    /// Puts a message in the outbox, durably, for an address or the name of a contact or group.
    ///
    /// However often a message is posted under one [`Message::label`], it is shown once.
    pub fn post(&self, to: &str, mut message: Message) -> Result<Row> {
        let (label, to) = (message.label.take(), Who::Named(to.to_owned()));
        Ok(self.call(requests::Post { to, packed: Packed::new(&message)?, label })?.0)
    }

    /// A whole message, with its file. The link and the store go on while that is unpacked.
    pub fn content(&self, row: Row) -> Result<Message> {
        let (state, packed) = self.call(requests::GetContent { row })?;
        let unpacked = packed.unpack();
        if matches!((state, &unpacked), (State::Delivered, Err(Error::Unpack)) | (State::Lost, Ok(_))) {
            self.call(requests::NoteUnpacking { row, worked: unpacked.is_ok() })?;
        }
        unpacked
    }

    /// A picture as a JPEG of 640 pixels, from its [`crate::Event::Legible`] on.
    pub fn sketch(&self, row: Row) -> Result<Vec<u8>> {
        swarmpost_envelope::unpack_sketch(&self.call(requests::GetSketch { row })?).ok_or(Error::Unpack)
    }

    /// Passes each of these messages to `take`, unless it has been deleted. Only a few are in memory at once.
    pub fn each_line<E: From<Error>>(
        &self,
        mut rows: &[Row],
        mut take: impl FnMut(Line) -> Result<(), E>,
    ) -> Result<(), E> {
        while let Some(next) = rows.chunks(LINES_AT_ONCE).next() {
            let lines = self.call(requests::GetLines { rows: next.to_vec() })?;
            rows = &rows[lines.len()..];
            lines.into_iter().flatten().try_for_each(&mut take)?;
        }
        Ok(())
    }

    /// Overwrites and removes the copies of these messages' files that the program wrote in the home's [`Downloads`].
    /// One that has been edited or renamed stays, and so does one that serves another message too.
    ///
    /// Do it before deleting them: once the store has forgotten a file, nothing can tell which its copies are.
    pub fn remove_copies(&self, rows: &[Row]) -> Result<()> {
        self.home().map_or(Ok(()), |home| Downloads::of(home).remove_copies(self, Some(rows)).map(drop))
    }

    /// Waits until a message has left the outbox, or for `limit`, and returns the state of its latest delivery then.
    ///
    /// Refusals are retried meanwhile. An attempt that is still unanswered a second later makes the state unknown.
    pub async fn wait_saved(&self, row: Row, limit: Duration) -> Result<State> {
        let state = || self.call(requests::GetOutcome { row });
        let ended = || {
            Ok(Some(state()?).filter(|state| {
                matches!(state, State::Saved | State::Cancelled | State::Abandoned | State::Failed)
            }))
        };
        if let Ok(state) = timeout(limit, self.until(ended)).await {
            return state;
        }
        let answered = || Ok(Some(state()?).filter(|state| *state != State::Sending));
        match timeout(LAST_ANSWER_WAIT, self.until(answered)).await {
            Ok(state) => state,
            Err(_) => self.call(requests::Doubt { row }).and_then(|()| state()),
        }
    }

    /// Reads every mailbox to its end, with all wanted attachments.
    ///
    /// It keeps trying for as long as it is awaited, so give it a timeout. Progress is kept if it is given up.
    pub async fn fetch(&self) -> Result<()> {
        self.see_through(|ticket| self.call(requests::Fetch { ticket })).await?;
        self.until_true(requests::IsDownloaded {}).await
    }

    /// Tries all in the outbox and every change to a group, and waits until each is saved or has been refused anew.
    ///
    /// Like [`Handle::fetch`], it needs a timeout.
    pub async fn flush(&self) -> Result<()> {
        self.call(requests::SendReplies { unless_staying: false })?;
        self.call(requests::Retry {})?;
        self.until_true(requests::IsFlushed {}).await
    }

    /// [`Handle::fetch`] and [`Handle::flush`] together, including whatever the fetched mail causes to be sent.
    pub async fn sync(&self) -> Result<()> {
        self.call(requests::Retry {})?;
        self.fetch().await?;
        self.call(requests::SendReplies { unless_staying: false })?;
        self.until_true(requests::IsFlushed {}).await
    }

    /// Asks the swarm to drop what this device has fetched from its own mailbox, which frees its quota.
    ///
    /// It stops short of the first attachment that is not yet here, and says so. It fails if it has had to stop short of mail that
    /// needs a later release. It first waits until the worker's list has what the mail told this device, and fails if a swarm
    /// refuses that. Like [`Handle::fetch`], it needs a timeout.
    pub async fn drop_fetched(&self) -> Result<Dropped> {
        self.see_through(|ticket| self.call(requests::DropFetched { ticket })).await
    }

    /// Waits until a guard has let this device in and there is a map. Like [`Handle::fetch`], it needs a timeout.
    pub async fn connected(&self) -> Result<LinkReport> {
        self.until(|| self.check_health().map(|()| self.link())).await
    }

    /// The read link, or else the send link, if there is one.
    pub fn link(&self) -> Option<LinkReport> {
        self.call(requests::GetLink { duty: None }).ok()?
    }

    /// One of the two links.
    pub fn link_for(&self, duty: Duty) -> Option<LinkReport> {
        self.call(requests::GetLink { duty: Some(duty) }).ok()?
    }

    /// Fails while something that waiting for a link will not mend keeps mail from moving, such as a full disk.
    pub fn check_health(&self) -> Result<()> {
        self.call(requests::CheckHealth {})
    }

    /// Why dials have failed since a guard last let this device in.
    pub fn obstacle(&self) -> Option<Obstacle> {
        self.call(requests::GetObstacle {}).ok()?
    }

    /// Runs `check` now and after each change, until it gives a value.
    pub async fn until<T>(&self, mut check: impl FnMut() -> Result<Option<T>>) -> Result<T> {
        let mut changes = self.changes();
        loop {
            if let Some(value) = check()? {
                return Ok(value);
            }
            changes.changed().await.expect("this handle keeps the sender alive");
        }
    }

    async fn until_true(&self, request: impl Request<Answer = bool> + Clone) -> Result<()> {
        self.until(|| Ok(self.call(request.clone())?.then_some(()))).await
    }

    async fn see_through<T>(&self, ask: impl Fn(Option<Ticket>) -> Result<Step<T>>) -> Result<T> {
        let mut ticket = None;
        self.until(|| match ask(ticket)? {
            Step::Done(value) => Ok(Some(value)),
            Step::UnderWay(given) => {
                ticket = Some(given);
                Ok(None)
            }
        })
        .await
    }
}
