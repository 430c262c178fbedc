//! The links' decisions, with the browser played by hand. `browser/checks.py` has real ones.

use std::time::Duration;

use swarmpost_base::{Moment, SigningKey, WallTime};
use swarmpost_carriers::{LineId, Links, News, Order, Way};
use swarmpost_engine::{Input, Output};
use swarmpost_link::WebIdentity;
use swarmpost_map::{Duty, Pass};
use swarmpost_streams::certificate::certificate;
use swarmpost_wire::link::{Hello, LinkId, Obstacle, Target};

const DAY_MS: u64 = 86_400_000;
const TODAY: u16 = 21_000;

fn guard(seed: u8) -> WebIdentity {
    WebIdentity::new(&SigningKey::from_seed([seed; 32]))
}

fn at(seconds: u64) -> Moment {
    Moment::default() + Duration::from_secs(seconds)
}

fn dial(links: &mut Links, now: Moment, seed: u8) {
    dial_as(links, now, seed, false);
}

fn dial_as(links: &mut Links, now: Moment, seed: u8, is_returning: bool) {
    let key = SigningKey::from_seed([seed; 32]).public();
    let output = Output::Dial {
        link: LinkId(now.0),
        target: Target::Relay { key, addresses: vec![([192, 0, 2, 1], 443).into()] },
        hello: Hello { pass: Pass([1; 16]), duty: Duty::Read, map_version: None, is_returning },
        twice: false,
        tcp: false,
        map_start: Default::default(),
    };
    links.act(now, output, |_| Some(guard(seed).public()));
}

fn orders(links: &mut Links, now: Moment) -> Vec<(LineId, Order)> {
    links.orders(now, WallTime(u64::from(TODAY) * DAY_MS + 1)).0
}

fn ways(links: &mut Links, now: Moment) -> Vec<Way> {
    let way = |(_, order)| if let Order::Connect { way, .. } = order { Some(way) } else { None };
    orders(links, now).into_iter().filter_map(way).collect()
}

fn obstacle(links: &mut Links) -> Option<Obstacle> {
    let closed = |(_, input)| if let Input::Closed(obstacle) = input { Some(obstacle) } else { None };
    links.inputs(at(0)).into_iter().find_map(closed)
}

#[test]
fn the_key_in_the_map_gives_the_certificate_of_a_guard_whose_clock_is_up_to_a_week_off() {
    // Points of both parities.
    for seed in 0..8 {
        let mut links = Links::default();
        dial(&mut links, at(0), seed);
        let [(_, Order::Connect { certificates, .. })] = &orders(&mut links, at(0))[..] else { panic!() };
        assert_eq!(
            *certificates,
            Vec::from_iter((TODAY - 7..=TODAY + 6).map(|day| certificate(&guard(seed).point, day)))
        );
    }
}

#[test]
fn any_date_gives_certificates_of_one_length() {
    for wall in [0, DAY_MS * 30_000, u64::MAX] {
        let mut links = Links::default();
        dial(&mut links, at(0), 1);
        let [(_, Order::Connect { certificates, .. })] = &links.orders(at(0), WallTime(wall)).0[..] else {
            panic!()
        };
        assert!(certificates.iter().all(|it| it.len() == 3 + usize::from(it[2])));
    }
}

#[test]
fn webrtc_follows_a_silent_or_failed_webtransport_and_next_time_does_not_wait() {
    let mut links = Links::default();
    dial(&mut links, at(0), 1);
    assert_eq!(
        [0, 2, 3].map(|second| ways(&mut links, at(second))),
        [vec![Way::WebTransport], vec![], vec![Way::WebRtc]]
    );
    links.hear(at(4), 2, News::Up);
    assert!(matches!(orders(&mut links, at(4))[..], [(1, Order::Close), (2, Order::Write { .. })]));
    dial(&mut links, at(5), 1);
    assert_eq!(ways(&mut links, at(5)), [Way::WebTransport, Way::WebRtc]);

    let mut links = Links::default();
    dial(&mut links, at(0), 1);
    orders(&mut links, at(0));
    links.hear(at(0), 1, News::Closed);
    assert_eq!(ways(&mut links, at(0)), [Way::WebRtc]);
}

#[test]
fn a_returning_reader_soon_tries_webrtc_too_and_says_that_it_is_returning() {
    let mut links = Links::default();
    dial_as(&mut links, at(0), 1, true);
    assert_eq!([0, 400_000].map(|us| ways(&mut links, Moment(us))), [vec![Way::WebTransport], vec![]]);
    let orders = orders(&mut links, Moment(500_000));
    assert!(matches!(orders[..], [(_, Order::Connect { way: Way::WebRtc, is_returning: true, .. })]));
}

#[test]
fn a_dial_that_hears_nothing_ends_and_leaves_no_line_open() {
    let mut links = Links::default();
    dial(&mut links, at(0), 1);
    assert_eq!([0, 3, 32].map(|second| orders(&mut links, at(second)).len()), [1, 1, 0]);
    assert_eq!(obstacle(&mut links), None);
    assert_eq!(orders(&mut links, at(33)), [(1, Order::Close), (2, Order::Close)]);
    assert_eq!(obstacle(&mut links), Some(Obstacle::Silence));
}

#[test]
fn a_frame_over_its_limit_ends_the_link_by_either_way() {
    for line in [1, 2] {
        let mut links = Links::default();
        dial(&mut links, at(0), 1);
        [0, 3].iter().for_each(|&second| drop(orders(&mut links, at(second))));
        links.hear(at(3), line, News::Up);
        links.hear(at(3), line, News::Data(0, vec![0xff, 0xff, 0xff, 0x7f, 0].into()));
        assert_eq!(obstacle(&mut links), Some(Obstacle::HungUp));
        assert!(orders(&mut links, at(3)).contains(&(line, Order::Close)));
    }
}

#[test]
fn unanswered_handshakes_take_ever_longer_turns_and_knocks_by_tcp_wait_for_them() {
    let mut links = Links::default();
    for number in 0..6 {
        dial(&mut links, Moment(number), 1);
    }
    let target = Target::Relay {
        key: SigningKey::from_seed([1; 32]).public(),
        addresses: vec![([192, 0, 2, 2], 1).into()],
    };
    let (mut begun, mut knocked) = (Vec::new(), Vec::new());
    for second in 1..30 {
        if second == 5 {
            for tcp in [false, true, false, true] {
                links.act(
                    at(second),
                    Output::Knock { link: LinkId(99), target: target.clone(), tcp },
                    |_| None,
                );
            }
        }
        for (_, order) in orders(&mut links, at(second)) {
            match order {
                Order::Connect { way: Way::WebRtc, .. } => begun.push(second),
                Order::Knock { tcp, .. } => knocked.push(tcp),
                _ => {}
            }
        }
    }
    assert_eq!((begun, knocked), (vec![4, 7, 13, 22], vec![false]));
}

#[test]
fn a_knock_by_tcp_at_a_dead_guard_does_not_hold_up_those_at_a_live_one() {
    let mut links = Links::default();
    let knock_at = |links: &mut Links, now, hosts: &[u8]| {
        for &host in hosts {
            let (key, addresses) =
                (SigningKey::from_seed([host; 32]).public(), vec![([192, 0, 2, host], 1).into()]);
            let target = Target::Relay { key, addresses };
            links.act(now, Output::Knock { link: LinkId(host.into()), target, tcp: true }, |_| None);
        }
        let knock = |(line, order)| matches!(order, Order::Knock { .. }).then_some(line);
        Vec::from_iter(orders(links, now).into_iter().filter_map(knock))
    };
    let [_, mut live] = knock_at(&mut links, at(10), &[1, 2])[..] else { panic!("one had to wait") };
    for _ in 0..3 {
        links.hear(at(10), live, News::Heard);
        [live] = knock_at(&mut links, at(10), &[1, 2])[..].try_into().unwrap();
    }
    assert!(knock_at(&mut links, at(11), &[3]).is_empty(), "a third would fill a thin link");
}

/// Plays a browser in an outage: every handshake fails at once. Returns the other orders.
fn fail_handshakes(links: &mut Links, now: Moment, sessions: &mut usize) -> Vec<(LineId, Order)> {
    let mut others = Vec::new();
    for _ in 0..3 {
        for (line, order) in orders(links, now) {
            if let Order::Connect { way, .. } = order {
                *sessions += usize::from(way == Way::WebTransport);
                links.hear(now, line, News::Closed);
            } else {
                others.push((line, order));
            }
        }
    }
    others
}

#[test]
fn an_outage_fails_few_sessions_and_one_begins_as_soon_as_a_knock_is_answered() {
    let (mut links, mut sessions) = (Links::default(), 0);
    for second in (0..200).step_by(10) {
        dial(&mut links, at(second), 1);
        fail_handshakes(&mut links, at(second), &mut sessions);
    }
    assert_eq!(sessions, 5);

    orders(&mut links, at(200));
    dial(&mut links, at(200), 1);
    let [(_, Order::Connect { way: Way::WebRtc, .. }), (knock, Order::Knock { tcp: false, .. })] =
        orders(&mut links, at(200))[..]
    else {
        panic!()
    };
    links.hear(at(201), knock, News::Heard);
    assert_eq!(ways(&mut links, at(201)), [Way::WebTransport]);

    // The browser has forgotten the failures by then.
    links.close_all();
    dial(&mut links, at(400), 1);
    assert_eq!(ways(&mut links, at(400)), [Way::WebTransport]);
}

#[test]
fn a_dial_tries_a_guard_that_has_restarted_once_more() {
    let mut links = Links::default();
    dial(&mut links, at(0), 1);
    orders(&mut links, at(0));
    links.hear(at(0), 1, News::Closed);
    assert_eq!(ways(&mut links, at(0)), [Way::WebRtc]);
    for (second, expected) in [(1, vec![Way::WebTransport]), (2, vec![])] {
        let key = SigningKey::from_seed([1; 32]).public();
        let target = Target::Relay { key, addresses: vec![([192, 0, 2, 1], 443).into()] };
        links.act(at(second), Output::Knock { link: LinkId(99), target, tcp: false }, |_| None);
        let Some(&(knock, Order::Knock { .. })) = orders(&mut links, at(second)).last() else { panic!() };
        links.hear(at(second), knock, News::Heard);
        assert_eq!(ways(&mut links, at(second)), expected);
        links.hear(at(second), knock + 1, News::Closed);
    }
}

#[test]
fn a_guard_is_told_the_rate_of_the_last_download_if_the_link_seems_the_same() {
    let milliseconds = |count: u64| Moment(count * 1000);
    let mut links = Links::default();
    dial(&mut links, at(0), 1);
    orders(&mut links, at(0));
    links.hear(milliseconds(1300), 1, News::Up);
    for tick in 0..300 {
        links.hear(milliseconds(2000 + 20 * tick), 1, News::Data(7, vec![0; 1100].into()));
    }
    let rate_told = |handshake| {
        let mut later = Links::default();
        later.pace = links.pace;
        dial(&mut later, at(0), 1);
        orders(&mut later, at(0));
        later.hear(milliseconds(handshake), 1, News::Up);
        let rate = |(_, order)| if let Order::Rate(rate) = order { Some(rate) } else { None };
        orders(&mut later, milliseconds(handshake)).into_iter().find_map(rate)
    };
    assert_eq!([1000, 1400, 2000].map(rate_told), [None, Some(48 << 10), None]);
}

#[test]
fn a_session_that_was_dialled_ahead_has_the_round_trip_of_its_own_handshake() {
    let mut links = Links::default();
    dial(&mut links, at(5), 1);
    orders(&mut links, at(5));
    links.hear(at(5), 1, News::Took(Duration::from_secs(2)));
    links.hear(at(5), 1, News::Up);
    assert!(matches!(links.inputs(at(5))[0].1, Input::Up { rtt, .. } if rtt == Duration::from_secs(1)));
}
