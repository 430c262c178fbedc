//! One relay, fed by workers and by its peers. Nodes 1 to 5 store mail, and 6 to 14 relay.

use std::sync::LazyLock;
use std::time::Duration;

use rand::SeedableRng;
use serde::{Deserialize, Serialize};
use swarmpost_base::{Moment, NodeId, Now, Random, WallTime};
use swarmpost_disk::MemoryDisk;
use swarmpost_map::{Duty, testing::TestNetwork};
use swarmpost_onion::Keyring;
use swarmpost_relay::Relay;
use swarmpost_service::{Action, Context, Event, JobId, LinkEvent, Role};
use swarmpost_wire::link::{Claim, Hello, LinkId, Onion, OnionName, Priority, Route, StreamId};
use swarmpost_wire::peer::{Back, CircuitId, Forward, PeerFrame};

use super::{Target, script, steps};

const ME: NodeId = NodeId(6);
const ADMITTED: LinkId = LinkId(0);

static NETWORK: LazyLock<TestNetwork> = LazyLock::new(|| TestNetwork::new(9, 1, 5, 1));

#[derive(Serialize, Deserialize)]
enum Step {
    Onion(StreamId, Onion),
    Drained(StreamId, u32),
    Cancelled(StreamId),
    /// A link of its own, with this hello and this onion.
    Stranger(Hello, Onion),
    Peer(NodeId, PeerFrame),
    PeerDown(NodeId),
    Wait {
        milliseconds: u16,
    },
}

impl Step {
    fn events(self, now: &mut Moment) -> Vec<Event> {
        match self {
            Self::Onion(stream, onion) => vec![Event::Link(ADMITTED, LinkEvent::Onion(stream, onion))],
            Self::Drained(stream, bytes) => vec![Event::Link(ADMITTED, LinkEvent::Drained(stream, bytes))],
            Self::Cancelled(stream) => vec![Event::Link(ADMITTED, LinkEvent::Cancelled(stream))],
            Self::Stranger(hello, onion) => {
                let events =
                    [LinkEvent::Opened(hello), LinkEvent::Onion(StreamId(0), onion), LinkEvent::Closed];
                events.map(|event| Event::Link(LinkId(1), event)).into()
            }
            Self::Peer(node, frame) => vec![Event::Peer(node, frame)],
            Self::PeerDown(node) => vec![Event::PeerDown(node), Event::PeerUp(node)],
            Self::Wait { milliseconds } => {
                *now = *now + Duration::from_millis(milliseconds.into());
                Vec::new()
            }
        }
    }
}

pub struct RelayEvents;

impl Target for RelayEvents {
    fn samples() -> Vec<Vec<u8>> {
        let routes = [11, 8, 14].map(|node| Route { middle: NodeId(node), header: "header".into() });
        let onion = Onion {
            priority: Priority::Newest,
            twice: false,
            routes: routes.into(),
            payload: "payload".into(),
        };
        let reply = |last| PeerFrame::Back(CircuitId(2), Back::Reply { sealed: "reply".into(), last });
        let open = Forward::Open { header: "header".into(), payload: "payload".into(), is_hedge: false };
        let on_branch = |frame| Step::Peer(NodeId(8), PeerFrame::Back(CircuitId(2).branch(), frame));
        let claim = Claim { onion: OnionName::of(&onion.payload), frames: vec![0..1, 2..4] };
        vec![script(&[
            Step::Onion(StreamId(1), onion.clone()),
            Step::Wait { milliseconds: 1000 },
            Step::Peer(NodeId(8), reply(false)),
            on_branch(Back::Branch),
            on_branch(Back::Reply { sealed: "frame".into(), last: false }),
            Step::Onion(StreamId(3), Onion::claiming(&claim, Priority::Backlog)),
            Step::Drained(StreamId(1), 5),
            Step::Onion(StreamId(2), onion.clone()),
            Step::PeerDown(NodeId(11)),
            Step::Peer(NodeId(8), reply(true)),
            Step::Cancelled(StreamId(2)),
            Step::Peer(NodeId(9), PeerFrame::Forward(CircuitId(1), open)),
            Step::Stranger(
                Hello {
                    pass: NETWORK.invite.pass,
                    duty: Duty::Read,
                    map_version: Some(0),
                    is_returning: false,
                },
                onion,
            ),
        ])]
    }

    fn run(input: &[u8]) -> bool {
        let (steps, is_whole) = steps::<Step>(input);
        let (mut relay, mut random, mut out) =
            (Relay::numbering_circuits_after(0), Random::seed_from_u64(1), Vec::new());
        let cx = &mut Context {
            now: Now::new(Moment(0), WallTime(0)),
            me: ME,
            network: &NETWORK.network,
            keyring: &mut Keyring::open(MemoryDisk::new().shared(), &mut random).unwrap(),
            random: &mut random,
            last_job: &mut JobId(0),
            out: &mut out,
        };
        let hello =
            Hello { pass: NETWORK.invite.pass, duty: Duty::Read, map_version: Some(1), is_returning: false };
        relay.handle(cx, Event::Link(ADMITTED, LinkEvent::Opened(hello)));
        for step in steps {
            step.events(&mut cx.now.moment).into_iter().for_each(|event| relay.handle(cx, event));
            relay.flush(cx);
        }
        relay.handle(cx, Event::Link(ADMITTED, LinkEvent::Closed));
        let held = ["guard_streams", "guard_queued_bytes"];
        let metrics = relay.report(cx.now).metrics;
        assert!(held.iter().all(|name| metrics.contains(&(name.to_string(), 0))), "{metrics:?}");
        for action in out {
            if let Action::Send(to, _, PeerFrame::Forward(..)) = action {
                assert!(NETWORK.network.roster.duty(to) == Some(Duty::Middle), "an onion went to {to}");
            }
        }
        is_whole
    }
}
