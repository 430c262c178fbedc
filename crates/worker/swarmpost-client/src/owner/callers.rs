//! What an owner's callers want of the links, and whose turn it is to print.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use swarmpost_base::Moment;

use super::Route;
use crate::Receive;

/// How long a caller puts up with another's proxy that does not work. It is short enough for a plain `send`.
pub(super) const ROUTE_WAIT: Duration = Duration::from_millis(2500);
/// A turn that is not asked for again lapses, since its holder may be suspended.
const TURN_LASTS: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct CallerId(u64);

impl CallerId {
    /// The program that the core runs in; or the one that has started a detached owner, until it connects.
    pub(crate) const FIRST: Self = Self(0);
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Wish {
    /// By the clock that the machine's processes share.
    pub online_since: Option<u64>,
    pub receive: Receive,
}

impl Wish {
    pub(crate) fn new(online: bool, receive: Receive) -> Self {
        let mut wish = Self { online_since: None, receive };
        wish.set_online(online);
        wish
    }

    pub(crate) fn set_online(&mut self, online: bool) {
        self.online_since = online.then(|| self.online_since.unwrap_or(crate::driver::moment().0));
    }
}

pub(crate) struct Callers {
    /// The owner's.
    route: Route,
    is_detached: bool,
    /// Set once other processes can call.
    pub(super) home: Option<PathBuf>,
    all: BTreeMap<CallerId, (Route, Wish)>,
    last_id: u64,
    unable_since: Option<Moment>,
    turn: Option<(CallerId, Moment)>,
}

impl Callers {
    pub(crate) fn new(route: Route, wish: Wish, is_detached: bool) -> Self {
        let all = BTreeMap::from([(CallerId::FIRST, (route.clone(), wish))]);
        Self { route, is_detached, home: None, all, last_id: 0, unable_since: None, turn: None }
    }

    pub(crate) fn add(&mut self, route: Route, wish: Wish) -> CallerId {
        self.last_id += 1;
        self.all.insert(CallerId(self.last_id), (route, wish));
        CallerId(self.last_id)
    }

    /// What is left when a program takes its home back. The others have gone to another owner.
    pub(crate) fn of_program_alone(&self) -> Option<Self> {
        let (_, wish) = self.all.get(&CallerId::FIRST).filter(|_| !self.is_detached)?;
        Some(Self {
            home: self.home.clone(),
            last_id: self.last_id,
            ..Self::new(self.route.clone(), *wish, false)
        })
    }

    pub(crate) fn has(&self, caller: CallerId) -> bool {
        self.all.contains_key(&caller)
    }

    pub(crate) fn remove(&mut self, caller: CallerId) {
        self.all.remove(&caller);
        self.end_turn(caller);
    }

    pub(crate) fn change_wish(&mut self, caller: CallerId, change: impl FnOnce(&mut Wish)) {
        if let Some((_, wish)) = self.all.get_mut(&caller) {
            change(wish);
        }
    }

    fn online(&self) -> impl Iterator<Item = &(Route, Wish)> {
        self.all.values().filter(|(route, wish)| wish.online_since.is_some() && !self.bars(route))
    }

    /// A program cannot be replaced by an owner with another route.
    fn bars(&self, route: &Route) -> bool {
        !self.is_detached && self.route.goes_round(route)
    }

    /// Whether a caller wants links that this owner cannot give it.
    pub(crate) fn is_barred(&self, caller: CallerId) -> bool {
        self.all.get(&caller).is_some_and(|(route, wish)| wish.online_since.is_some() && self.bars(route))
    }

    /// False if what a caller queues could leave round its proxy, at once or when that caller has gone.
    pub(crate) fn may_queue(&self, caller: CallerId) -> bool {
        let is_gone_round = |own: &Route| self.home.as_ref().is_some_and(|home| own.is_gone_round(home));
        self.all.get(&caller).is_some_and(|(own, _)| !self.bars(own) && !is_gone_round(own))
    }

    /// How to fetch so as to satisfy everybody, or `None` to be offline.
    pub(crate) fn receive(&self) -> Option<Receive> {
        self.online().map(|(_, wish)| wish.receive).min_by_key(|receive| match receive {
            Receive::Push => None,
            Receive::Poll(gap) => Some(*gap),
            Receive::Manual => Some(Duration::MAX),
        })
    }

    /// The route of the last caller to go online, if that is not the owner's.
    fn other_route(&self) -> Option<&Route> {
        let (latest, _) = self.online().max_by_key(|(_, wish)| wish.online_since)?;
        Some(latest).filter(|latest| self.is_detached && **latest != self.route)
    }

    /// Notes whether the owner's links work, if that matters.
    pub(crate) fn note_links(&mut self, now: Moment, do_work: impl FnOnce() -> bool) {
        let is_unable = self.other_route().is_some() && !do_work();
        self.unable_since = is_unable.then(|| self.unable_since.unwrap_or(now));
    }

    /// When the owner is to end: with its last caller, or so that one with another route can start its own.
    pub(crate) fn ends_at(&self) -> Option<Moment> {
        let is_wanted = self.online().any(|(route, _)| *route == self.route);
        match self.other_route() {
            None => self.all.is_empty().then(Moment::default),
            Some(other) if is_wanted && self.route.covers(other) => Some(self.unable_since? + ROUTE_WAIT),
            Some(_) => Some(Moment::default()),
        }
    }

    /// Takes the turn to print or renews it, unless another has it.
    pub(crate) fn take_turn(&mut self, caller: CallerId, now: Moment) -> bool {
        let is_free = self.turn.is_none_or(|(holder, since)| holder == caller || now - since > TURN_LASTS);
        if is_free {
            self.turn = Some((caller, now));
        }
        is_free
    }

    pub(crate) fn end_turn(&mut self, caller: CallerId) {
        self.turn.take_if(|(holder, _)| *holder == caller);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OFFLINE: Wish = Wish { online_since: None, receive: Receive::Manual };

    fn online(since: u64, receive: Receive) -> Wish {
        Wish { online_since: Some(since), receive }
    }

    fn proxied() -> Route {
        Route { proxy: Some("socks5://proxy".into()), ..Route::default() }
    }

    #[test]
    fn a_proxy_that_works_is_kept_for_a_caller_without_one() {
        let mut callers = Callers::new(proxied(), online(1, Receive::Push), true);
        callers.add(Route::default(), online(2, Receive::Manual));
        callers.note_links(Moment(5), || true);
        assert_eq!((callers.ends_at(), callers.receive()), (None, Some(Receive::Push)));
        [6, 7].into_iter().for_each(|now| callers.note_links(Moment(now), || false));
        assert_eq!(callers.ends_at(), Some(Moment(6) + ROUTE_WAIT));
    }

    #[test]
    fn no_caller_is_online_outside_its_proxy_or_its_namespace() {
        for route in [proxied(), Route { surroundings: "a tunnel".into(), ..Route::default() }] {
            let mut callers = Callers::new(Route::default(), online(1, Receive::Push), true);
            let caller = callers.add(route, OFFLINE);
            assert_eq!(callers.ends_at(), None);
            callers.change_wish(caller, |wish| *wish = online(2, Receive::Manual));
            assert_eq!(callers.ends_at(), Some(Moment::default()));
        }
    }

    #[test]
    fn a_program_without_a_proxy_neither_sends_nor_connects_for_a_caller_with_one() {
        let mut callers = Callers::new(Route::default(), OFFLINE, false);
        let caller = callers.add(proxied(), online(1, Receive::Manual));
        assert!(callers.is_barred(caller) && !callers.may_queue(caller));
        assert_eq!((callers.receive(), callers.ends_at()), (None, None));
    }
}
