//! Knocks, which ask whether a relay is there without a link.

use std::net::SocketAddr;
use std::time::Duration;

use swarmpost_base::Moment;
use swarmpost_wire::link::LinkId;

use crate::dial::next_turn;
use crate::line::{LineId, Order, Orders, Way};

/// Two round trips, with their queues.
const KNOCK_WAIT: Duration = Duration::from_secs(8);

#[derive(Default)]
pub(crate) struct Knocks(Vec<Knock>);

pub(crate) struct Knock {
    /// The name of its answer, if the engine has asked for it.
    pub id: Option<LinkId>,
    pub address: SocketAddr,
    pub tcp: bool,
    /// One by TCP may have to wait for its turn.
    line: Option<LineId>,
    since: Moment,
}

impl Knocks {
    /// One that repeats another takes its answer over, so that an outage piles up no connections.
    pub fn add(&mut self, now: Moment, id: Option<LinkId>, address: SocketAddr, tcp: bool) {
        match self.0.iter_mut().find(|knock| (knock.address, knock.tcp) == (address, tcp)) {
            Some(knock) => knock.id = id.or(knock.id),
            None => self.0.push(Knock { id, address, tcp, line: None, since: now }),
        }
    }

    /// Ends the knock on `line`, if that has one.
    pub fn take(&mut self, line: LineId) -> Option<Knock> {
        self.0.extract_if(.., |knock| knock.line == Some(line)).next()
    }

    /// Begins and ends those that are due, and returns when to look again. `dials` are WebRTC's that are unanswered.
    pub fn advance(&mut self, now: Moment, dials: &[Moment], orders: &mut Orders) -> Option<Moment> {
        let ended = self.0.extract_if(.., |knock| now >= knock.since + KNOCK_WAIT);
        ended.filter_map(|knock| knock.line).for_each(|line| orders.give(line, Order::Close));
        let mut next = None;
        for place in 0..self.0.len() {
            let begun =
                self.0.iter().filter(|knock| knock.tcp && knock.line.is_some()).map(|knock| knock.since);
            // One may be at a dead guard, which must not hold up the knocks that find the live one.
            let turn = next_turn(Way::WebRtc, begun.skip(1).chain(dials.iter().copied()));
            match &mut self.0[place] {
                Knock { line: None, tcp: true, .. } if now < turn => next = Some(turn),
                Knock { line: line @ None, address, tcp, since, .. } => {
                    (*line, *since) =
                        (Some(orders.begin(Order::Knock { address: *address, tcp: *tcp })), now);
                }
                _ => {}
            }
        }
        self.0.iter().map(|knock| knock.since + KNOCK_WAIT).chain(next).min()
    }
}
