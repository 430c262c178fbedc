//! One dial: each way to a guard in turn, until one is up.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use p256::elliptic_curve::sec1::ToSec1Point;
use swarmpost_base::{Moment, WallTime};
use swarmpost_map::{Duty, WebKey};
use swarmpost_streams::certificate::{Point, TIMELESS_DAY, certificate, day_at, days_valid_on};
use swarmpost_wire::link::Hello;

use crate::line::{LineId, Order, Orders, Way};
use crate::risks::Risks;

/// A page cannot see whether a handshake is being answered. This is longer than most take on a thin link.
const WEB_RTC_AFTER: Duration = Duration::from_secs(3);
/// The same, once WebTransport has been seen to work.
const WEB_RTC_AFTER_SUCCESS: Duration = Duration::from_secs(8);
/// The same for a returning reader. By WebTransport it waits behind a crowd's handshakes, since it can say nothing first.
const WEB_RTC_AFTER_RETURN: Duration = Duration::from_millis(500);
const WEB_TRANSPORT_TURN: Duration = Duration::from_secs(2);
const WEB_RTC_TURN: Duration = Duration::from_secs(3);
/// Longer than WebRTC's six round trips on the worst link.
const SILENCE_MAX: Duration = Duration::from_secs(30);

pub(crate) struct Dial {
    pub hello: Hello,
    pub map_start: Bytes,
    key: Point,
    /// The ways that have not begun, each with its wait after the one before.
    waiting: VecDeque<(Duration, Way, SocketAddr)>,
    began_last: Moment,
    /// Where WebTransport is tried as soon as a knock is answered.
    pub unheard: Vec<SocketAddr>,
    pub tries: Vec<Try>,
}

pub(crate) struct Try {
    pub line: LineId,
    pub way: Way,
    pub began: Moment,
    pub is_heard: bool,
    /// Its address, if it is by WebTransport and no knock there had been answered.
    pub blindly_at: Option<SocketAddr>,
}

/// When another handshake may begin, given when those began that are still unanswered.
///
/// A page cannot see one being answered, and Chromium sends 2 kB a second on each of WebRTC's until it is. A few at once
/// fill a thin link, and then none ends.
pub(crate) fn next_turn(way: Way, unanswered: impl Iterator<Item = Moment>) -> Moment {
    let gap = if way == Way::WebRtc { WEB_RTC_TURN } else { WEB_TRANSPORT_TURN };
    let (count, last) =
        unanswered.fold((0, Moment::default()), |(count, last), began| (count + 1, began.max(last)));
    last + count * gap
}

impl Dial {
    /// `last` is the way by which the last link came up. `None` if `key` is no point of the curve.
    pub fn new(
        now: Moment,
        (key, addresses): (WebKey, &[SocketAddr]),
        last: Option<Way>,
        (hello, map_start): (Hello, Bytes),
    ) -> Option<Self> {
        let key = p256::PublicKey::from_sec1_bytes(&[&[key.tag][..], &key.x].concat()).ok()?;
        let key = key.to_sec1_point(false).as_bytes().try_into().ok()?;
        let ways = |way, first| {
            let waits = [first].into_iter().chain(std::iter::repeat(Duration::ZERO));
            waits.zip(addresses).map(move |(wait, &address)| (wait, way, address))
        };
        let head_start = match last {
            // WebTransport needs a third of the round trips, so it still wins once it works again.
            Some(Way::WebRtc) => Duration::ZERO,
            _ if hello.is_returning => WEB_RTC_AFTER_RETURN,
            Some(Way::WebTransport) => WEB_RTC_AFTER_SUCCESS,
            None => WEB_RTC_AFTER,
        };
        let waiting = ways(Way::WebTransport, Duration::ZERO).chain(ways(Way::WebRtc, head_start)).collect();
        Some(Self { hello, map_start, key, waiting, began_last: now, unheard: Vec::new(), tries: Vec::new() })
    }

    /// When those of its tries by `way` began that have heard nothing.
    pub fn unanswered(&self, way: Way) -> impl Iterator<Item = Moment> {
        self.tries.iter().filter(move |it| it.way == way && !it.is_heard).map(|it| it.began)
    }

    /// The way that begins next, and when it may as far as this dial goes.
    pub fn next(&self) -> Option<(Way, Moment)> {
        let &(wait, way, _) = self.waiting.front()?;
        Some((way, if self.tries.is_empty() { self.began_last } else { self.began_last + wait }))
    }

    /// A knock by UDP has been answered.
    pub fn note_answer(&mut self, address: SocketAddr) {
        for address in self.unheard.extract_if(.., |it| *it == address) {
            self.waiting.push_front((Duration::ZERO, Way::WebTransport, address));
        }
    }

    /// Returns where to knock, if that must come first.
    pub fn begin_next(
        &mut self,
        now: Moment,
        wall: WallTime,
        risks: &mut Risks,
        orders: &mut Orders,
    ) -> Option<SocketAddr> {
        let (_, way, address) = self.waiting.pop_front()?;
        let is_blind = way == Way::WebTransport && !risks.has_answered(now, address);
        if is_blind && !risks.may_try_blindly(now) {
            self.unheard.push(address);
            return Some(address);
        }
        let days = match way {
            Way::WebTransport => days_valid_on(day_at(wall.0 / 1000)),
            Way::WebRtc => TIMELESS_DAY..=TIMELESS_DAY,
        };
        let certificates = days.map(|day| certificate(&self.key, day)).collect();
        let (is_returning, is_reading) = (self.hello.is_returning, self.hello.duty == Duty::Read);
        let line = orders.begin(Order::Connect { way, address, certificates, is_returning, is_reading });
        self.tries.push(Try {
            line,
            way,
            began: now,
            is_heard: false,
            blindly_at: is_blind.then_some(address),
        });
        self.began_last = now;
        if way == Way::WebTransport {
            risks.note_try(now, line);
        }
        None
    }

    /// When it is given up, once every way has begun.
    pub fn ends_at(&self, heard_at: Moment) -> Option<Moment> {
        let end =
            if self.tries.is_empty() { self.began_last } else { self.began_last.max(heard_at) + SILENCE_MAX };
        self.waiting.is_empty().then_some(end)
    }
}
