//! A caller's end of the socket. It outlasts any number of owners.

use std::cmp::Ordering;
use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, Once, PoisonError, Weak};
use std::thread;
use std::time::{Duration, Instant};

use swarmpost_core::{Value, feed::Mark};
use tokio::sync::watch;

use super::callers::ROUTE_WAIT;
use super::dialling::Line;
use super::ownership::Notice;
use super::protocol::{self, Order, Purpose};
use super::serving::TRY_GAP;
use super::{Route, Wish, detached};
use crate::{Error, Home, Result};

/// Whoever has made an owner end gets this long to start the next.
const HEAD_START: Duration = Duration::from_millis(250);
/// An idle caller looks this often whether its owner is frozen.
const IDLE_LOOK_GAP: Duration = Duration::from_secs(15);
/// With gaps that grow, these take half a minute.
const CONNECT_TRIES: u32 = 75;
/// A store or an order that ends every owner is not tried for ever.
const DEATHS_MAX: u32 = 8;

pub(crate) struct Remote {
    home: Home,
    program: PathBuf,
    route: Route,
    state: Mutex<State>,
    changes: watch::Sender<()>,
    watching: Once,
}

struct State {
    line: Option<Line>,
    wish: Wish,
    /// Those that no answer has followed.
    marks: Vec<Mark>,
    has_left: bool,
    announced: Option<std::fs::File>,
    /// When an owner last heard `wish`.
    told_at: Instant,
}

impl Remote {
    pub(crate) fn connect(home: &Home, program: PathBuf, wish: Wish) -> Result<Arc<Self>> {
        let remote = Self {
            home: home.with_whole_path()?,
            program,
            route: Route::of_environment(),
            state: Mutex::new(State {
                line: None,
                wish,
                marks: Vec::new(),
                has_left: false,
                announced: None,
                told_at: Instant::now(),
            }),
            changes: watch::Sender::new(()),
            watching: Once::new(),
        };
        let line = remote.find_owner(wish)?;
        remote.state().line = Some(line);
        // Whatever stops this fails the next order too.
        remote.order(Order::renewing(home)).ok();
        Ok(Arc::new(remote))
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Starts one if there is none, or if that is of an earlier release.
    fn find_owner(&self, wish: Wish) -> Result<Line> {
        let (folder, mut started, mut deaths) = (|| self.home.path().to_owned(), None, 0);
        for tries in 0..CONNECT_TRIES {
            let purpose =
                Purpose::Call { route: self.route.clone(), wish, has_started_it: started.is_some() };
            match Line::dial(&self.home).map(|line| (line.release().cmp(&protocol::release()), line)) {
                Ok((Ordering::Equal, line)) if line.begin(&purpose).is_ok() => return Ok(line),
                Ok((Ordering::Less, line)) if line.begin(&Purpose::TakeOver).is_ok() => {
                    return Err(Error::OlderProgram(folder()));
                }
                Ok((Ordering::Greater, _)) => return Err(Error::NewerProgram(folder())),
                Err(error) if error.kind() == ErrorKind::TimedOut => return Err(Error::Frozen(folder())),
                _ => {}
            }
            started = match detached::start(&self.program, &self.home, &self.route, wish) {
                Err(Error::Closed) if deaths == DEATHS_MAX => return Err(keeps_ending()),
                Err(Error::Closed) => {
                    deaths += 1;
                    None
                }
                started => started?,
            };
            if started.is_none() {
                thread::sleep(tries * TRY_GAP);
            }
        }
        Err(Error::HomeInUse(folder()))
    }

    /// Gives an order to one owner after another, until one answers. Each order is safe to repeat.
    pub(crate) fn order(&self, order: Order) -> Result<Value> {
        let state = &mut *self.state();
        if state.has_left {
            return Err(Error::Closed);
        }
        for _ in 0..DEATHS_MAX {
            let is_new = state.line.is_none();
            let line = state.line.take().map_or_else(|| self.find_owner(state.wish), Ok)?;
            if is_new || matches!(order, Order::Wish(_)) {
                state.told_at = Instant::now();
            }
            match exchange(&line, if is_new { &state.marks } else { &[] }, &order) {
                Ok(answer) => {
                    match order {
                        Order::Printed(mark) => state.marks.push(mark),
                        _ => state.marks.clear(),
                    }
                    state.line = Some(line);
                    return answer;
                }
                Err(error) if error.kind() == ErrorKind::TimedOut => {
                    return Err(Error::Frozen(self.home.path().into()));
                }
                Err(_) if matches!(order, Order::Wish(Wish { online_since: Some(_), .. })) => {}
                // The next owner hears of that when this caller needs one.
                Err(_) if matches!(order, Order::Wish(_)) => return Ok(Value::Null),
                Err(_) => self.give_head_start(state.told_at),
            }
        }
        Err(keeps_ending())
    }

    /// An owner whose proxy has stopped working ends for a caller that has none. If a caller with the proxy started the
    /// next, that one would have to wait all over again. One that has only just spoken may itself be why the owner ended.
    fn give_head_start(&self, told_at: Instant) {
        let (home, lost_at) = (self.home.path(), Instant::now());
        thread::sleep(HEAD_START);
        while lost_at - told_at >= ROUTE_WAIT
            && lost_at.elapsed() < ROUTE_WAIT
            && self.route.is_gone_round(home)
            && Notice::of(home).has_stepped_down(home)
        {
            thread::sleep(HEAD_START);
        }
    }

    pub(crate) fn change_wish(&self, change: impl FnOnce(&mut Wish)) -> Result<Value> {
        let mut state = self.state();
        change(&mut state.wish);
        let wish = state.wish;
        let announced =
            wish.online_since.filter(|_| !state.has_left).and_then(|_| self.route.announce(self.home.path()));
        let _until_hung_up = std::mem::replace(&mut state.announced, announced);
        drop(state);
        self.order(Order::Wish(wish))
    }

    /// If this is the last caller, it returns once the store is closed.
    pub(crate) fn leave(&self) {
        let mut state = self.state();
        state.has_left = true;
        if let Some(line) = state.line.take() {
            exchange(&line, &[], &Order::Leave).ok();
        }
        state.announced = None;
    }

    pub(crate) fn changes(self: &Arc<Self>) -> watch::Receiver<()> {
        let changes = self.changes.subscribe();
        self.watching.call_once(|| {
            let (remote, home, changes) = (Arc::downgrade(self), self.home.clone(), self.changes.clone());
            thread::spawn(move || watch_owners(&remote, &home, &changes));
        });
        changes
    }
}

impl Drop for Remote {
    fn drop(&mut self) {
        self.leave();
    }
}

fn keeps_ending() -> Error {
    Error::Stalled("the process that owns this home keeps ending, perhaps for lack of memory".into())
}

fn exchange(line: &Line, marks: &[Mark], order: &Order) -> io::Result<Result<Value>> {
    marks.iter().try_for_each(|mark| line.send(&Order::Printed(*mark)))?;
    line.send(order)?;
    if matches!(order, Order::Printed(_)) { Ok(Ok(Value::Null)) } else { line.receive() }
}

/// Signals each change, and each new owner. It sees that there is one, so that an idle caller's mail keeps moving.
fn watch_owners(remote: &Weak<Remote>, home: &Home, changes: &watch::Sender<()>) {
    let watch = || {
        let line = Line::dial(home)?;
        line.begin(&Purpose::Watch).and_then(|()| line.look_every(IDLE_LOOK_GAP))?;
        while remote.strong_count() > 0 {
            changes.send_replace(());
            line.send(&()).and_then(|()| line.receive::<()>())?;
        }
        io::Result::Ok(())
    };
    loop {
        watch().ok();
        changes.send_replace(());
        thread::sleep(HEAD_START);
        if matches!(
            remote.upgrade().map(|remote| remote.order(Order::Ping)),
            None | Some(Err(Error::Closed | Error::Replaced))
        ) {
            return;
        }
    }
}
