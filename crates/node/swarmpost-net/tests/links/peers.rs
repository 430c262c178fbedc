use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use swarmpost_base::NodeId;
use swarmpost_map::Contact;
use swarmpost_net::{Calls, Listener, PeerLinks, Services, call};
use swarmpost_service::{Event, Peers, STALL_MAX};
use swarmpost_wire::peer::{Back, Channel, CircuitId, Forward, PeerFrame};
use tokio::sync::mpsc;
use tokio::task::JoinHandle;

use crate::{key, next};

const OPERATOR: u8 = 9;

struct Node {
    id: NodeId,
    contact: Contact,
    links: PeerLinks,
    calls: Calls,
    events: mpsc::Receiver<Event>,
    listening: JoinHandle<()>,
}

impl Node {
    fn start(number: u8) -> Self {
        Self::start_at(number, SocketAddr::from(([127, 0, 0, 1], 0)))
    }

    fn start_at(number: u8, address: SocketAddr) -> Self {
        let listener = Listener::bind(address).unwrap();
        let contact = Contact { key: key(number).public(), address: listener.address().unwrap() };
        let (sender, events) = mpsc::channel(64);
        let (links, calls) = (
            PeerLinks::new(&key(number), contact.address, sender.clone()),
            Calls::new(key(OPERATOR).public(), sender),
        );
        let services = Services { peers: links.clone(), workers: None, calls: Some(calls.clone()) };
        let listening = tokio::spawn(listener.serve(key(number), services, 16));
        Self { id: NodeId(number.into()), contact, links, calls, events, listening }
    }

    fn admit(&self, peer: NodeId, contact: Contact, warm: bool) {
        let warm = Vec::from_iter(warm.then_some(peer));
        self.links.set_peers(Arc::new(Peers {
            watched: Vec::new(),
            me: self.id,
            admitted: [(peer, contact)].into(),
            warm,
            stall_limit: STALL_MAX,
        }));
    }

    async fn expect_up(&mut self) {
        let event = next(&mut self.events).await;
        assert!(matches!(event, Event::PeerUp(_)), "{event:?}");
    }

    async fn expect_down(&mut self) {
        let event = next(&mut self.events).await;
        assert!(matches!(event, Event::PeerDown(_)), "{event:?}");
    }

    async fn expect_frame(&mut self, wanted: &PeerFrame) {
        let event = next(&mut self.events).await;
        assert!(matches!(&event, Event::Peer(_, frame) if frame == wanted), "{event:?}");
    }
}

fn pair(warm: bool) -> (Node, Node) {
    let (a, b) = (Node::start(1), Node::start(2));
    // Both admit before either dials, since a dial that comes first is rightly refused.
    for warm in [false, warm] {
        a.admit(b.id, b.contact, warm);
        b.admit(a.id, a.contact, warm);
    }
    (a, b)
}

fn numbered(number: usize) -> PeerFrame {
    PeerFrame::Replica(vec![number as u8; number * 97].into())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn simultaneous_dials_give_one_link_and_lose_no_frame() {
    for _ in 0..40 {
        let (mut a, mut b) = pair(true);
        for number in 0..200 {
            a.links.send(b.id, Channel::Live, &numbered(number));
            b.links.send(a.id, Channel::Live, &numbered(number));
        }
        for node in [&mut a, &mut b] {
            node.expect_up().await;
            for number in 0..200 {
                node.expect_frame(&numbered(number)).await;
            }
        }
        tokio::time::sleep(Duration::from_millis(20)).await;
        assert!(a.events.is_empty() && b.events.is_empty());
    }
}

#[tokio::test]
async fn a_stranger_is_refused_and_so_is_the_wrong_key() {
    let (mut a, b) = pair(false);
    let mut stranger = Node::start(3);
    stranger.admit(b.id, b.contact, false);
    a.admit(b.id, Contact { key: key(4).public(), ..b.contact }, false);
    for node in [&mut a, &mut stranger] {
        node.links.send(b.id, Channel::Copy, &PeerFrame::Ping);
        node.links.send(b.id, Channel::Live, &PeerFrame::Ping);
        node.expect_down().await;
    }
    assert!(b.events.is_empty());
}

#[tokio::test]
async fn a_peer_that_leaves_the_table_is_cut_off_and_a_warm_link_returns_with_it() {
    let (mut a, mut b) = pair(true);
    a.expect_up().await;
    b.expect_up().await;
    b.admit(NodeId(9), a.contact, false);
    b.links.set_peers(Arc::new(Peers {
        watched: Vec::new(),
        me: b.id,
        admitted: [].into(),
        warm: vec![],
        stall_limit: STALL_MAX,
    }));
    a.expect_down().await;
    b.expect_down().await;
    b.admit(a.id, a.contact, false);
    a.expect_up().await;
    b.expect_up().await;
}

#[tokio::test]
async fn a_restarted_peer_replaces_its_old_connection() {
    let (old, mut b) = pair(false);
    old.links.send(b.id, Channel::Live, &numbered(1));
    b.expect_up().await;
    b.expect_frame(&numbered(1)).await;

    // The old connection stays open, as after a power cut.
    old.listening.abort();
    old.listening.await.unwrap_err();
    let new = Node::start_at(1, old.contact.address);
    new.admit(b.id, b.contact, false);
    new.links.send(b.id, Channel::Live, &numbered(2));
    b.expect_down().await;
    b.expect_up().await;
    b.expect_frame(&numbered(2)).await;
}

#[tokio::test]
async fn a_twin_is_turned_away_and_told_why_until_the_roster_names_its_address() {
    let (original, mut b) = pair(false);
    original.links.send(b.id, Channel::Live, &numbered(1));
    b.expect_up().await;
    b.expect_frame(&numbered(1)).await;

    let mut twin = Node::start(1);
    twin.admit(b.id, b.contact, false);
    twin.links.send(b.id, Channel::Copy, &numbered(2));
    twin.links.send(b.id, Channel::Live, &numbered(2));
    twin.expect_down().await;
    assert!(twin.links.doubts().displaced && !original.links.doubts().displaced);
    assert_eq!(b.links.doubts().twins[0].address, twin.contact.address);
    original.links.send(b.id, Channel::Live, &numbered(3));
    b.expect_frame(&numbered(3)).await;

    b.admit(twin.id, twin.contact, false);
    twin.links.send(b.id, Channel::Live, &numbered(4));
    b.expect_down().await;
    b.expect_up().await;
    b.expect_frame(&numbered(4)).await;
}

#[tokio::test]
async fn a_twin_that_came_first_loses_its_link_to_an_original_that_never_dials() {
    let (mut original, mut b) = pair(false);
    b.links.check_every_address();
    let twin = Node::start(1);
    twin.admit(b.id, b.contact, false);
    twin.links.send(b.id, Channel::Live, &numbered(1));
    b.expect_up().await;
    b.expect_frame(&numbered(1)).await;
    b.expect_down().await;
    b.links.send(original.id, Channel::Live, &numbered(2));
    original.expect_up().await;
    original.expect_frame(&numbered(2)).await;
}

#[tokio::test]
async fn frames_for_a_peer_that_does_not_read_are_dropped_with_notice() {
    let (mut a, b) = pair(true);
    a.expect_up().await;
    let megabyte = PeerFrame::Replica(vec![0; 1 << 20].into());
    for _ in 0..40 {
        a.links.send(b.id, Channel::Live, &megabyte);
    }
    a.expect_down().await;
}

#[tokio::test]
async fn a_node_hears_when_its_replies_pile_up_and_when_they_have_gone() {
    let (mut a, mut b) = pair(true);
    a.expect_up().await;
    let reply = PeerFrame::Back(CircuitId(1), Back::Reply { sealed: vec![0; 2048].into(), last: false });
    // The peer takes no event, so it soon stops reading.
    while a.events.is_empty() {
        (0..16).for_each(|_| a.links.send(b.id, Channel::Live, &reply));
        tokio::task::yield_now().await;
    }
    assert!(matches!(next(&mut a.events).await, Event::PeerClogged(peer, true) if peer == b.id));
    tokio::spawn(async move { while b.events.recv().await.is_some() {} });
    assert!(matches!(next(&mut a.events).await, Event::PeerClogged(_, false)));
}

#[tokio::test]
async fn copies_travel_without_the_live_connection() {
    let (a, mut b) = pair(false);
    let large = PeerFrame::Replica(vec![7; 4 << 20].into());
    a.links.send(b.id, Channel::Copy, &large);
    b.expect_frame(&large).await;
    assert_eq!(a.links.connected(), 0);
}

#[tokio::test]
async fn a_call_proves_its_callers_key() {
    let mut node = Node::start(1);
    let contact = node.contact;
    let calling = tokio::spawn(async move { call(&key(7), contact, Bytes::from_static(b"ask")).await });
    let Event::Called { call, caller, request } = next(&mut node.events).await else { panic!() };
    assert_eq!((caller, &request[..]), (key(7).public(), &b"ask"[..]));
    node.calls.answer(call, vec![5; 1 << 20].into());
    assert_eq!(calling.await.unwrap().unwrap(), vec![5; 1 << 20]);
}

#[tokio::test]
async fn only_the_operator_may_make_a_large_call() {
    let mut node = Node::start(1);
    let (contact, large) = (node.contact, Bytes::from(vec![5; 2000]));
    assert!(call(&key(7), contact, large.clone()).await.is_err());
    tokio::spawn(async move { call(&key(OPERATOR), contact, large).await });
    let Event::Called { caller, .. } = next(&mut node.events).await else { panic!() };
    assert_eq!(caller, key(OPERATOR).public());
}

#[tokio::test]
async fn frames_that_waited_through_a_long_stall_are_lost_with_their_connection() {
    let (mut a, mut b) = pair(true);
    a.expect_up().await;
    b.expect_up().await;
    a.links.send(b.id, Channel::Live, &numbered(1));
    // Neither node's tasks run while the clock leaps.
    tokio::time::pause();
    tokio::time::advance(Duration::from_secs(35)).await;
    tokio::time::resume();
    for node in [&mut b, &mut a] {
        node.expect_down().await;
        node.expect_up().await;
    }
    a.links.send(b.id, Channel::Live, &numbered(2));
    b.expect_frame(&numbered(2)).await;
}

#[tokio::test]
async fn a_watched_peer_whose_port_closes_is_undiallable_though_its_link_lasts() {
    let (mut a, b) = pair(false);
    let (admitted, watched) = ([(b.id, b.contact)].into(), vec![b.id]);
    a.links.set_peers(Arc::new(Peers {
        me: a.id,
        admitted,
        warm: vec![b.id],
        watched,
        stall_limit: STALL_MAX,
    }));
    a.expect_up().await;
    // The connection's first check is over by then.
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert_eq!(a.links.doubts().undiallable, []);
    b.listening.abort();
    let noticed = async {
        while a.links.doubts().undiallable != [b.id] {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(20), noticed).await.unwrap();
    assert_eq!(a.links.connected(), 1);
}

#[tokio::test]
async fn replies_that_wait_for_a_circuit_are_not_sent_once_it_is_closed() {
    const FRAMES: usize = 3000;
    let (mut a, mut b) = pair(true);
    a.expect_up().await;
    b.expect_up().await;
    let reply = |circuit| {
        PeerFrame::Back(CircuitId(circuit), Back::Reply { sealed: vec![0; 16_000].into(), last: false })
    };
    // Far more than the sockets hold, while nobody takes them.
    (0..FRAMES).for_each(|_| a.links.send(b.id, Channel::Live, &reply(1)));
    b.links.send(a.id, Channel::Live, &PeerFrame::Forward(CircuitId(1), Forward::Close));
    while !matches!(next(&mut a.events).await, Event::Peer(..)) {}
    let mut came = 0;
    while !a.links.is_flushed() {
        let event = tokio::time::timeout(Duration::from_millis(50), b.events.recv()).await;
        came += usize::from(event.is_ok());
    }
    assert!(came < FRAMES / 2, "{came} frames came");
}
