//! A guard whose middle has more replies than their link carries, or whose readers take them slowly.

use super::*;

const MIDDLE: u32 = 7;

impl Bench {
    /// Has a new link make one read. Returns its circuit, if it has left.
    fn read_on(&mut self, link: u64, priority: Priority) -> Option<CircuitId> {
        self.greet(link, self.network.invite.pass, Duty::Read, None);
        let routes = vec![Route { middle: NodeId(MIDDLE), header: Bytes::new() }];
        let onion = Onion { priority, twice: false, routes, payload: vec![0; 512].into() };
        let output = self.event(Event::Link(LinkId(link), LinkEvent::Onion(StreamId(1), onion)));
        output.opened().first().map(|&(_, circuit)| circuit)
    }

    fn hear(&mut self, circuit: CircuitId, frame: Back) -> Output {
        self.event(Event::Peer(NodeId(MIDDLE), PeerFrame::Back(circuit, frame)))
    }
}

#[test]
fn groups_reads_wait_at_the_guard_while_many_wait_at_the_middle_and_the_newest_pass() {
    let mut bench = Bench::new();
    let waiting = Vec::from_iter((100..120).map(|link| bench.read_on(link, Priority::Group).unwrap()));
    for &circuit in &waiting {
        assert_eq!(bench.hear(circuit, Back::Queued).downs, [Down::Delayed]);
        assert_eq!(bench.hear(circuit, Back::Queued).downs, [], "a middle could hold the read up for ever");
    }
    assert!(bench.read_on(200, Priority::Group).is_none() && bench.read_on(201, Priority::Newest).is_some());
    let started = waiting.iter().flat_map(|&circuit| bench.reply((MIDDLE, circuit), 2048, true).opened());
    assert_eq!(started.count(), 1);
}

#[test]
fn a_crowds_branches_never_fill_a_guard_so_far_that_it_sends_workers_away() {
    let mut bench = Bench::new();
    let (sealed, links) = (Bytes::from(vec![0; REPLY_FRAME_BYTES_MAX]), 100..400);
    let branches = Vec::from_iter(links.map(|link| {
        let branch = bench.read_on(link, Priority::Group).unwrap().branch();
        bench.hear(branch, Back::Branch);
        branch
    }));
    let links = bench.metric("worker_links");
    for branch in branches.iter().cycle().take(branches.len() * 180) {
        bench.hear(*branch, Back::Reply { sealed: sealed.clone(), last: false });
    }
    assert_eq!(bench.metric("worker_links"), links);
    let late = bench.read_on(400, Priority::Group).unwrap().branch();
    assert!(
        bench.hear(late, Back::Branch).sent.contains(&(MIDDLE, PeerFrame::Forward(late, Forward::Close)))
    );
}
