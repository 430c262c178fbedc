//! What a network refuses, tried with links and onions that the client would never make.

use std::{collections::BTreeSet, time::Duration};

use swarmpost_base::{NodeId, system_random};
use swarmpost_client::{Draft, Identity, Message};
use swarmpost_directory::admin;
use swarmpost_link::{Dialer, GuardEvent, GuardLink};
use swarmpost_map::{Contact, Duty, Network, NodeRole, Pass};
use swarmpost_onion::{Hop, MiddleFailure, Path, ReadError, ReplyReader};
use swarmpost_wire::link::{Breakage, Down, Hello, LinkId, Notice, Onion, StreamId};
use swarmpost_wire::mail::{Cursor, Fetch, Item, ItemKind, Op, PartRange, Refusal, Reply, Request};
use swarmpost_wire::report::{Call, encode_call};
use tokio::{sync::mpsc, time::timeout};

use crate::fleet::{Fleet, PATIENCE, eventually, id, letter, person, save};

struct Rig {
    fleet: Fleet,
    network: Network,
    guard: NodeId,
    path: Path,
}

struct Link {
    link: GuardLink,
    events: mpsc::Receiver<(LinkId, GuardEvent)>,
    streams: u64,
}

impl Rig {
    async fn start() -> Self {
        let mut fleet = Fleet::start().await;
        let network = fleet.network.operator.network().await.unwrap();
        let [relays, members] =
            [NodeRole::Relay, NodeRole::Storage].map(|role| fleet.network.nodes_with(role));
        let [middle, member] = [relays[2], members[0]].map(|node| Hop::from_map(&network.map, node).unwrap());
        Self { fleet, network, guard: relays[0], path: Path { middle, member } }
    }

    fn contact(&self, node: NodeId) -> Contact {
        self.network.roster.nodes[&node].contact
    }

    fn dial_with(&self, node: NodeId, pass: Pass) -> Link {
        let ((sender, events), hello) = (
            mpsc::channel(1),
            Hello {
                pass,
                duty: Duty::Read,
                map_version: Some(self.network.map.version),
                is_returning: false,
            },
        );
        Link {
            link: Dialer::default().dial(LinkId(0), self.contact(node), hello, sender),
            events,
            streams: 0,
        }
    }

    fn dial(&self) -> Link {
        self.dial_with(self.guard, self.fleet.network.invite().pass)
    }
}

impl Link {
    fn open(&mut self, onion: Onion) {
        self.link.open(StreamId(self.streams), onion);
        self.streams += 1;
    }

    async fn next(&mut self) -> GuardEvent {
        timeout(PATIENCE, self.events.recv()).await.expect("an event is due").unwrap().1
    }

    /// The first frame in answer.
    async fn ask(&mut self, onion: Onion) -> Down {
        self.open(onion);
        loop {
            match self.next().await {
                GuardEvent::Down(StreamId(stream), down) if stream + 1 == self.streams => return down,
                GuardEvent::Closed(error) => panic!("{error}"),
                _ => {}
            }
        }
    }

    async fn replies(&mut self, (onion, mut reader): (Onion, ReplyReader)) -> Result<Vec<Reply>, ReadError> {
        match self.ask(onion).await {
            Down::Reply { route, sealed, .. } => reader.read(route, &sealed),
            other => panic!("{other:?}"),
        }
    }

    /// The notices before the link ends. No onion may be answered meanwhile.
    async fn notices_until_closed(mut self) -> Vec<Notice> {
        let mut notices = Vec::new();
        loop {
            match self.next().await {
                GuardEvent::Notice(notice) => notices.push(notice),
                GuardEvent::Down(_, Down::Reply { .. }) => panic!("an onion was answered"),
                GuardEvent::Closed(_) => return notices,
                _ => {}
            }
        }
    }
}

fn seal(path: Path, owner: &Identity, op: Op, signer: Option<&Identity>) -> (Onion, ReplyReader) {
    let (request, signer) =
        (Request { mailbox: owner.mailbox(), op }, signer.map(|identity| identity.signing_key()));
    swarmpost_onion::seal(&request, signer, &[path], false, &mut system_random()).unwrap()
}

fn send(number: u8) -> Op {
    Op::Send(vec![Item { id: id(number), kind: ItemKind::Head { parts: 0 }, body: vec![0; 128].into() }])
}

fn fetch() -> Op {
    Op::Fetch(Fetch::default())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_worker_gets_nowhere_without_the_pass_the_mailboxs_key_a_fresh_onion_and_a_path_in_the_map() {
    let (rig, bob, eve) = (Rig::start().await, person(2), person(3));
    let (path, mut link) = (rig.path, rig.dial());
    let directory = rig.fleet.network.nodes_with(NodeRole::Directory)[0];

    let mut without_pass = rig.dial_with(rig.guard, Pass([0; 16]));
    without_pass.open(seal(path, &bob, send(1), None).0);
    assert_eq!(without_pass.notices_until_closed().await, [Notice::BadPass]);

    let (onion, reader) = seal(path, &bob, send(2), None);
    assert_eq!(link.replies((onion.clone(), reader)).await, Ok(vec![Reply::Sent { saved: 1, rest: None }]));
    assert_eq!(link.ask(onion).await, Down::Broken(Breakage::Lost), "a replay");

    for signer in [None, Some(&eve)] {
        for op in [fetch(), Op::Drop { through: 1, cursor: Cursor::untagged(1) }] {
            let replies = link.replies(seal(path, &bob, op, signer)).await;
            assert_eq!(replies, Ok(vec![Reply::Declined(Refusal::NotOwner)]));
        }
    }

    for node in [path.member.node, directory, rig.guard, NodeId(999)] {
        let astray = Path { middle: Hop { node, ..path.middle }, ..path };
        assert_eq!(link.ask(seal(astray, &bob, send(3), None).0).await, Down::Broken(Breakage::NoRoute));
    }
    for node in [directory, rig.guard, NodeId(999)] {
        let astray = Path { member: Hop { node, ..path.member }, ..path };
        let replies = link.replies(seal(astray, &bob, send(4), None)).await;
        assert_eq!(replies, Err(ReadError::Middle(MiddleFailure::Unreachable)));
    }

    let mut oversized = rig.dial();
    oversized.open(Onion { payload: vec![0; 64 << 20].into(), ..seal(path, &bob, send(5), None).0 });
    oversized.notices_until_closed().await;

    let replies = link.replies(seal(path, &bob, fetch(), Some(&bob))).await.unwrap();
    let [Reply::Page(page), ..] = &replies[..] else { panic!("{replies:?}") };
    assert_eq!(page.items.iter().map(|item| item.id).collect::<Vec<_>>(), [id(2)]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_storage_node_speaks_to_no_worker_and_tells_a_stranger_nothing() {
    let (rig, bob) = (Rig::start().await, person(2));
    let member = rig.path.member.node;
    let mut link = rig.dial_with(member, rig.fleet.network.invite().pass);
    link.open(seal(rig.path, &bob, send(1), None).0);
    assert!(matches!(link.next().await, GuardEvent::Closed(_)));
    let stranger = swarmpost_base::SigningKey::from_seed([7; 32]);
    let ask = async |request| swarmpost_net::call(&stranger, rig.contact(member), request).await.unwrap();
    for request in ["anything".into(), encode_call(&Call::Enrol(0)), admin::Request::Status.to_call()] {
        assert!(ask(request).await.is_empty());
    }
    assert_eq!(ask(encode_call(&Call::Describe)).await, encode_call(&None::<()>));
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn readers_that_take_nothing_are_shed_and_exhaust_neither_their_guard_nor_their_member() {
    take_nothing(128).await;
    take_nothing(swarmpost_link::STREAMS_MAX).await;
}

/// Opens so many `streams` on each of many links.
#[cfg(target_os = "linux")]
async fn take_nothing(streams: usize) {
    const LINKS: usize = 32;
    let (mut rig, bob, eve) = (Rig::start().await, person(2), person(3));
    let file = Draft::to(eve.address(), Message::file("large", swarmpost_base::testing::noise(7, 4 << 20)));
    save(&rig.fleet.client(&eve), &file.with_id(id(1))).await;
    let parts = PartRange { id: id(1), first: 0, count: 128, skip_bytes: 0 };

    // Together they ask for 16 GiB or more.
    let (guard, member, mut links) = (rig.guard, rig.path.member.node, Vec::new());
    let mut add_link = async |rig: &mut Rig, streams: usize| {
        let mut link = rig.dial();
        for _ in 0..streams {
            link.open(seal(rig.path, &eve, Op::Parts(vec![parts]), Some(&eve)).0);
        }
        // A link that is not read sends nothing either, so it is read until the guard has every onion, and then never.
        let mut arrived = BTreeSet::new();
        while arrived.len() < streams {
            match link.next().await {
                GuardEvent::Delivered(stream) | GuardEvent::Down(stream, _) => _ = arrived.insert(stream),
                GuardEvent::Closed(_) => break,
                _ => {}
            }
        }
        links.push(link);
        let is_served = |fleet: &mut Fleet| fleet.metric(member, "member_streams") > 0;
        eventually("the member takes the requests", || is_served(&mut rig.fleet)).await;
        tokio::time::sleep(Duration::from_millis(100)).await;
    };
    for _ in 0..LINKS {
        add_link(&mut rig, streams).await;
    }
    // Some may have been pushed back, or shed with their link before they left. Others take their places.
    let passed_on = |rig: &mut Rig| rig.fleet.metric(guard, "guard_circuits_opened_total") as usize;
    let filling = async {
        while let lacking @ 1.. = (LINKS * streams).saturating_sub(passed_on(&mut rig)) {
            let pushed_back = rig.fleet.metric(guard, "guard_onions_pushed_back_total");
            println!("{lacking} readers are lacking, and {pushed_back} were pushed back");
            add_link(&mut rig, lacking.min(streams)).await;
        }
    };
    timeout(PATIENCE, filling).await.expect("every reader is passed on");
    let fleet = &mut rig.fleet;
    eventually("the guard sheds a link", || fleet.metric(guard, "worker_links_turned_away_total") > 0).await;
    eventually("the member resets a reader", || fleet.metric(member, "member_slow_readers_reset_total") > 0)
        .await;

    save(&fleet.client(&person(1)), &letter(&bob, 1)).await;
    assert_eq!(fleet.reader(&bob).fetch().await, [id(1)]);
    for (node, mebibytes_max) in [(guard, 1024), (rig.path.middle.node, 256), (member, 512)] {
        let process = fleet.network.node(node).process().unwrap().unwrap().as_raw_nonzero();
        let status = std::fs::read_to_string(format!("/proc/{process}/status")).unwrap();
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
        let mebibytes =
            peak.trim_matches(|letter: char| !letter.is_ascii_digit()).parse::<u64>().unwrap() / 1024;
        println!("{node} peaked at {mebibytes} MiB");
        assert!(mebibytes < mebibytes_max);
    }
}

#[tokio::test]
async fn a_handshake_gives_the_all_clear_until_a_swarm_loses_its_quorum() {
    let mut rig = Rig::start().await;
    let await_word = async |rig: &Rig, word: bool| {
        let is_said =
            |event| matches!(event, (_, GuardEvent::Up { is_all_clear, .. }) if is_all_clear == word);
        while !rig.dial().events.recv().await.is_some_and(is_said) {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(PATIENCE, await_word(&rig, true)).await.expect("it is given");
    for &node in &rig.fleet.network.nodes_with(NodeRole::Storage)[..3] {
        rig.fleet.network.node(node).kill().unwrap();
    }
    timeout(PATIENCE, await_word(&rig, false)).await.expect("it is taken back");
}
