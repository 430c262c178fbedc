//! One engine's links, without I/O or a clock.

use std::collections::BTreeMap;
use std::time::Duration;

use swarmpost_base::{Moment, PublicKey, WallTime};
use swarmpost_engine::{Input, Output};
use swarmpost_mail::Event;
use swarmpost_map::WebKey;
use swarmpost_streams::{Command, GuardEvent, Session};
use swarmpost_wire::link::{BROWSER_PULSE_GAP, LinkId, Obstacle, Rates, Target};

use crate::dial::{Dial, Try, next_turn};
use crate::knocks::{Knock, Knocks};
use crate::line::{LineId, News, Order, Orders, Way};
use crate::pace::{Meter, Pace};
use crate::risks::Risks;
use crate::wire::Wire;

/// A line that fails sooner than this was refused, and did not time out.
const REFUSED_WITHIN: Duration = Duration::from_secs(3);

/// Turns an engine's outputs into [`Order`]s, and [`News`] into its inputs.
#[derive(Default)]
pub struct Links {
    /// That of the last long download.
    pub pace: Option<Pace>,
    open: BTreeMap<LinkId, Link>,
    knocks: Knocks,
    risks: Risks,
    last_way: Option<Way>,
    orders: Orders,
    inputs: Vec<(LinkId, Input)>,
    sent_bytes: u64,
    received_bytes: u64,
}

struct Link {
    state: State,
    heard_at: Moment,
    received_bytes: u64,
    meter: Meter,
    /// What to say if it ends now.
    obstacle: Obstacle,
}

enum State {
    Dialling(Dial),
    Up(Session<Wire>),
}

impl Link {
    fn lines(&self) -> Vec<LineId> {
        match &self.state {
            State::Dialling(dial) => dial.tries.iter().map(|it| it.line).collect(),
            State::Up(session) => vec![session.wire.line],
        }
    }
}

impl Links {
    /// Takes one of the engine's outputs, or gives it back if it is an event. `web_key` looks a guard up by its identity.
    pub fn act(
        &mut self,
        now: Moment,
        output: Output,
        web_key: impl FnOnce(PublicKey) -> Option<WebKey>,
    ) -> Option<Event> {
        match output {
            Output::Dial {
                link, target: Target::Relay { key, addresses }, hello, tcp, map_start, ..
            } => {
                let last = self.last_way.or(tcp.then_some(Way::WebRtc));
                match web_key(key).and_then(|key| Dial::new(now, (key, &addresses), last, (hello, map_start)))
                {
                    Some(dial) => {
                        let (state, obstacle) = (State::Dialling(dial), Obstacle::Silence);
                        let meter = Meter::default();
                        self.open
                            .insert(link, Link { state, heard_at: now, received_bytes: 0, meter, obstacle });
                    }
                    None => self.inputs.push((link, Input::Closed(Obstacle::HungUp))),
                }
            }
            // A browser talks only to a key that it knows beforehand.
            Output::Dial { link, .. } => self.inputs.push((link, Input::Closed(Obstacle::NoRoute))),
            Output::Knock { link, target: Target::Relay { addresses, .. }, tcp } => {
                addresses.into_iter().for_each(|address| self.knocks.add(now, Some(link), address, tcp));
            }
            Output::Ring { link, target: Target::Relay { addresses, .. } } => {
                addresses.into_iter().for_each(|address| self.knocks.add(now, Some(link), address, true));
            }
            Output::Knock { .. } | Output::Ring { .. } => {}
            Output::Open { link, stream, onion } => self.obey(link, Command::Open(stream, onion)),
            Output::Cancel { link, stream } => self.obey(link, Command::Cancel(stream)),
            Output::Probe { link } => self.obey(link, Command::Probe),
            Output::Close { link } => drop(self.hang_up(link)),
            Output::Event(event) => return Some(event),
        }
        None
    }

    /// Takes what the browser says of a line.
    pub fn hear(&mut self, now: Moment, line: LineId, news: News) {
        if let Some(knock) = self.knocks.take(line) {
            if news == News::Heard {
                self.hear_knock(now, &knock);
            }
            return self.orders.give(line, Order::Close);
        }
        let Some((&id, link)) = self.open.iter_mut().find(|(_, link)| link.lines().contains(&line)) else {
            return;
        };
        if !matches!(news, News::Room | News::Closed) {
            let bytes = if let News::Data(_, bytes) = &news { bytes.len() as u64 } else { 1 };
            (link.heard_at, link.received_bytes) = (now, link.received_bytes + bytes);
            self.received_bytes += bytes;
        }
        match &mut link.state {
            State::Dialling(dial) if matches!(news, News::Up | News::Closed) => {
                let place = dial.tries.iter().position(|it| it.line == line).expect("the link has this line");
                let Try { way, began, blindly_at, .. } = dial.tries.remove(place);
                if news == News::Closed {
                    dial.unheard.extend(blindly_at);
                    if way == Way::WebRtc && now - began < REFUSED_WITHIN {
                        link.obstacle = Obstacle::HungUp;
                    }
                    return self.orders.give(line, Order::Close);
                }
                self.risks.note_success(line);
                dial.tries.iter().for_each(|loser| self.orders.give(loser.line, Order::Close));
                let wire = Wire::new(now, line, way, now - began);
                let rate = self.pace.filter(|_| !wire.is_tcp()).and_then(|pace| pace.rate_at(wire.rtt()));
                rate.into_iter().for_each(|rate| self.orders.give(line, Order::Rate(rate)));
                self.inputs.push((id, input(GuardEvent::Up { rtt: wire.rtt(), is_all_clear: false })));
                link.state = State::Up(Session::new(wire, dial.hello.clone(), dial.map_start.clone()));
                (link.obstacle, self.last_way) = (Obstacle::HungUp, Some(way));
            }
            State::Dialling(dial) => {
                for it in dial.tries.iter_mut().filter(|it| it.line == line) {
                    it.is_heard = true;
                    if let News::Took(time) = news {
                        it.began = Moment(now.0.saturating_sub(time.as_micros() as u64));
                    }
                }
            }
            State::Up(session) => {
                if let (News::Data(_, bytes), Some(rtt)) = (&news, session.wire.least_rtt()) {
                    self.pace = link.meter.note(now, bytes.len(), rtt).or(self.pace);
                }
                let (mut events, mut told) = (Vec::new(), Vec::new());
                let taken = session.wire.take(now, news, &mut events);
                let handled = events.into_iter().try_for_each(|event| session.handle(event, &mut told));
                self.inputs.extend(told.into_iter().map(|event| (id, input(event))));
                if taken.and(handled).is_err() {
                    self.fail(id);
                }
            }
        }
    }

    /// Returns all that the browser should do now, and when to call this again.
    pub fn orders(&mut self, now: Moment, wall: WallTime) -> (Vec<(LineId, Order)>, Option<Moment>) {
        let mut times = Vec::new();
        for id in Vec::from_iter(self.open.keys().copied()) {
            times.extend(self.begin_ways(now, wall, id));
        }
        let dials = Vec::from_iter(self.dials().flat_map(|dial| dial.unanswered(Way::WebRtc)));
        times.extend(self.knocks.advance(now, &dials, &mut self.orders));
        let mut failed = Vec::new();
        for (&id, link) in &mut self.open {
            let next = match &mut link.state {
                State::Dialling(dial) => {
                    Some(dial.ends_at(link.heard_at)).filter(|end| end.is_none_or(|end| now < end))
                }
                State::Up(session) => session.wire.send(now, &mut self.orders).ok(),
            };
            match next {
                Some(next) => times.extend(next),
                None => failed.push(id),
            }
        }
        failed.into_iter().for_each(|id| self.fail(id));
        let orders = std::mem::take(&mut self.orders.all);
        for (_, order) in &orders {
            self.sent_bytes += if let Order::Write { bytes, .. } = order { bytes.len() as u64 } else { 0 };
        }
        (orders, times.into_iter().min())
    }

    /// Whether anything has happened that the engine has not been told.
    pub fn has_inputs(&self) -> bool {
        !self.inputs.is_empty()
    }

    /// What has happened, and then how each link stands.
    pub fn inputs(&mut self, now: Moment) -> Vec<(LinkId, Input)> {
        let mut inputs = std::mem::take(&mut self.inputs);
        for (&id, &Link { ref state, heard_at, received_bytes, .. }) in &self.open {
            let wire = if let State::Up(session) = state { Some(&session.wire) } else { None };
            let (rtt, tcp) = (wire.map(Wire::rtt), wire.is_some_and(Wire::is_tcp));
            let (silent_for, rates) = (now - heard_at, Rates::default());
            inputs.push((id, Input::Status { rtt, silent_for, received_bytes, tcp, rates }));
        }
        inputs
    }

    /// Hangs up on every link, and returns which there were.
    pub fn close_all(&mut self) -> Vec<LinkId> {
        let ids = Vec::from_iter(self.open.keys().copied());
        ids.iter().for_each(|&id| drop(self.hang_up(id)));
        ids
    }

    /// Bytes sent and received on streams. A page sees no headers, handshakes or retransmissions.
    pub fn bytes(&self) -> (u64, u64) {
        (self.sent_bytes, self.received_bytes)
    }

    fn hear_knock(&mut self, now: Moment, knock: &Knock) {
        self.inputs.extend(knock.id.map(|id| (id, Input::Echo)));
        if knock.tcp {
            return;
        }
        self.risks.note_answer(now, knock.address);
        for link in self.open.values_mut() {
            if let State::Dialling(dial) = &mut link.state {
                dial.note_answer(knock.address);
            }
        }
    }

    fn dials(&self) -> impl Iterator<Item = &Dial> {
        self.open
            .values()
            .filter_map(|link| if let State::Dialling(dial) = &link.state { Some(dial) } else { None })
    }

    /// Begins those of a dial's ways that are due, and returns when the next is.
    fn begin_ways(&mut self, now: Moment, wall: WallTime, id: LinkId) -> Option<Moment> {
        while let State::Dialling(dial) = &self.open[&id].state {
            let (way, due) = dial.next()?;
            // A text does not wait for a read guard, unless their handshakes would get in each other's way.
            let rivals =
                self.dials().filter(|other| way == Way::WebRtc || other.hello.duty == dial.hello.duty);
            let due = due.max(next_turn(way, rivals.flat_map(|other| other.unanswered(way))));
            if now < due {
                return Some(due);
            }
            if let State::Dialling(dial) = &mut self.open.get_mut(&id)?.state {
                let door = dial.begin_next(now, wall, &mut self.risks, &mut self.orders);
                door.into_iter().for_each(|address| self.knocks.add(now, None, address, false));
            }
        }
        None
    }

    fn obey(&mut self, id: LinkId, command: Command) {
        if let Some(Link { state: State::Up(session), .. }) = self.open.get_mut(&id) {
            session.obey(command);
        }
    }

    fn hang_up(&mut self, id: LinkId) -> Option<Obstacle> {
        let link = self.open.remove(&id)?;
        link.lines().into_iter().for_each(|line| self.orders.give(line, Order::Close));
        Some(link.obstacle)
    }

    fn fail(&mut self, id: LinkId) {
        let obstacle = self.hang_up(id);
        self.inputs.extend(obstacle.map(|obstacle| (id, Input::Closed(obstacle))));
    }
}

fn input(event: GuardEvent) -> Input {
    match event {
        GuardEvent::Up { rtt, is_all_clear } => Input::Up { rtt, is_all_clear, pulse_gap: BROWSER_PULSE_GAP },
        GuardEvent::Notice(notice) => Input::Notice(notice),
        GuardEvent::Delivered(stream) => Input::Delivered(stream),
        GuardEvent::Down(stream, down) => Input::Down(stream, down),
        GuardEvent::MapStart(start) => Input::MapStart(start),
        GuardEvent::Echo => Input::Echo,
        GuardEvent::Closed(obstacle) => Input::Closed(obstacle),
    }
}
