//! One dial: each way to a guard in turn, until one is up.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use p256::elliptic_curve::sec1::ToSec1Point;
use swarmpost_base::{Moment, WallTime};
use swarmpost_map::WebKey;
use swarmpost_streams::certificate::{Point, TIMELESS_DAY, certificate, day_at, days_valid_on};
use swarmpost_wire::link::Hello;

use crate::line::{LineId, Order, Orders, Way};

/// Between a relay's addresses.
const ADDRESS_GAP: Duration = Duration::from_secs(1);
/// A page cannot see whether a handshake is being answered. This is longer than most take on a thin link.
const WEB_RTC_AFTER: Duration = Duration::from_secs(3);
/// The same, once WebTransport has been seen to work.
const WEB_RTC_AFTER_SUCCESS: Duration = Duration::from_secs(8);
/// Longer than WebRTC's six round trips on the worst link.
const SILENCE_MAX: Duration = Duration::from_secs(30);

pub(crate) struct Dial {
    pub hello: Hello,
    pub map_start: Bytes,
    key: Point,
    /// The ways that have not begun, each with its wait after the one before.
    waiting: VecDeque<(Duration, Way, SocketAddr)>,
    began_last: Moment,
    pub tries: Vec<Try>,
}

pub(crate) struct Try {
    pub line: LineId,
    pub way: Way,
    pub began: Moment,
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
            let waits = [first].into_iter().chain(std::iter::repeat(ADDRESS_GAP));
            waits.zip(addresses).map(move |(wait, &address)| (wait, way, address))
        };
        let head_start = match last {
            None => WEB_RTC_AFTER,
            Some(Way::WebTransport) => WEB_RTC_AFTER_SUCCESS,
            // WebTransport needs a third of the round trips, so it still wins once it works again.
            Some(Way::WebRtc) => Duration::ZERO,
        };
        let waiting = ways(Way::WebTransport, Duration::ZERO).chain(ways(Way::WebRtc, head_start)).collect();
        Some(Self { hello, map_start, key, waiting, began_last: now, tries: Vec::new() })
    }

    /// Begins the ways that are due, and returns when to look again. `None` once none is left to hope for.
    pub fn advance(
        &mut self,
        now: Moment,
        wall: WallTime,
        heard_at: Moment,
        orders: &mut Orders,
    ) -> Option<Moment> {
        while let Some((_, way, address)) =
            self.waiting.pop_front_if(|(wait, ..)| self.tries.is_empty() || now >= self.began_last + *wait)
        {
            let days = match way {
                Way::WebTransport => days_valid_on(day_at(wall.0 / 1000)),
                Way::WebRtc => TIMELESS_DAY..=TIMELESS_DAY,
            };
            let certificates = days.map(|day| certificate(&self.key, day)).collect();
            let line = orders.begin(Order::Connect { way, address, certificates });
            self.tries.push(Try { line, way, began: now });
            self.began_last = now;
        }
        let next = match self.waiting.front() {
            Some(&(wait, ..)) => self.began_last + wait,
            None => self.began_last.max(heard_at) + SILENCE_MAX,
        };
        Some(next).filter(|&next| next > now && !self.tries.is_empty())
    }
}
