//! The bytes inside TLS between a worker and its guard: slices, and the frames that they carry.

use std::sync::LazyLock;

use serde::Serialize;
use swarmpost_base::{NodeId, codec};
use swarmpost_link::GuardEvent;
use swarmpost_link::testing::read_as_worker;
use swarmpost_map::{Duty, Pass};
use swarmpost_net::{ChannelStep, read_as_guard, rehearse_channel};
use swarmpost_service::LinkEvent;
use swarmpost_wire::link::{Down, Greeting, Hello, Notice, Onion, Priority, Route, StreamId};
use tokio::runtime::{Builder, Runtime};

use super::{Target, script, steps};

static RUNTIME: LazyLock<Runtime> =
    LazyLock::new(|| Builder::new_current_thread().enable_time().build().unwrap());

pub(super) fn frame(value: &impl Serialize) -> Vec<u8> {
    codec::encode(&codec::encode(value))
}

fn data(stream: u64, last: bool, value: &impl Serialize) -> Vec<u8> {
    frame(&(0u8, stream, last, frame(value)))
}

fn onion() -> Onion {
    Onion {
        priority: Priority::Part,
        twice: false,
        routes: vec![Route { middle: NodeId(1), header: "header".into() }],
        payload: "payload".into(),
    }
}

pub struct LinkFrames;

impl Target for LinkFrames {
    fn samples() -> Vec<Vec<u8>> {
        let (hello, cancel, ping) = (
            Greeting::new(
                Hello { pass: Pass([1; 16]), duty: Duty::Read, map_version: Some(1), is_returning: false },
                &[],
            ),
            frame(&(1u8, 1u64)),
            frame(&2u8),
        );
        let reply = Down::Reply { route: 0, sealed: "reply".into(), last: true };
        let read = frame(&(4u8, 1u64));
        vec![
            [data(1, true, &onion()), data(0, false, &hello), data(2, true, &onion()), cancel, ping].concat(),
            [
                read,
                data(0, false, &Notice::AllClear(true)),
                data(0, false, &Notice::Map("map".into())),
                data(1, false, &Down::Spare),
                data(1, true, &reply),
            ]
            .concat(),
        ]
    }

    fn run(input: &[u8]) -> bool {
        let (at_guard, at_worker) =
            RUNTIME.block_on(async { (read_as_guard(input).await, read_as_worker(onion(), input).await) });
        let is_hello = |event: &LinkEvent| matches!(event, LinkEvent::Opened(_));
        assert!(at_guard.iter().enumerate().all(|(place, event)| is_hello(event) == (place == 0)));
        assert!(!at_worker.iter().any(|event| matches!(event, GuardEvent::Down(StreamId(1..), _))));
        at_guard.len() > 1 || at_worker.len() > 1
    }
}

/// STUN, DTLS and SCTP beneath a browser's slices.
pub struct DataChannels;

impl Target for DataChannels {
    fn samples() -> Vec<Vec<u8>> {
        use ChannelStep::{DamagePacket, DamageSctp, Exchange, Reply, Send, Wait};
        // Damage by zeros is none, until the sample is itself damaged.
        let exchange = || [DamagePacket(13, vec![0; 8]), DamageSctp(12, vec![0; 16]), Exchange];
        let talk = [Send(3000), Reply(4096), Wait(250), Send(10), Reply(4096), Wait(250)];
        let handshake = std::iter::repeat_with(exchange).take(5).flatten();
        let steps = handshake.chain(talk.into_iter().flat_map(|step| [step].into_iter().chain(exchange())));
        let script = script(&Vec::from_iter(steps));
        [0, 1].map(|version| [&[version][..], &script].concat()).into()
    }

    fn run(input: &[u8]) -> bool {
        let Some((version, input)) = input.split_first() else { return false };
        rehearse_channel(version & 1 == 1, steps(input).0).is_ok_and(|moved| moved == (3010, 8192))
    }
}
