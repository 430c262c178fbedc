//! A middle in a large fleet loses members.

use std::collections::BTreeSet;

use swarmpost_base::SwarmId;

use super::*;

const MEMBERS: std::ops::Range<u32> = 100..1600;

/// Returns whom the middle pinged, and what it told its guards within 3 s.
fn lose_first_member(is_alive: impl Fn(u32) -> bool) -> (BTreeSet<u32>, Option<Reach>) {
    let mut bench = middle_for(Duty::Read);
    bench.network.change(|map, _| {
        MEMBERS.for_each(|member| map.swarms.entry(SwarmId(member / 5)).or_default().push(NodeId(member)));
    });
    let (mut pinged, mut told) = (BTreeSet::new(), None);
    let mut sent = bench.event(Event::PeerDown(NodeId(MEMBERS.start))).sent;
    for _ in 0..=30 {
        for (node, frame) in std::mem::take(&mut sent) {
            if let PeerFrame::Reach(reach) = frame {
                told = Some(reach);
                continue;
            }
            pinged.insert(node);
            if is_alive(node) {
                sent.extend(bench.pong(node).sent);
            }
        }
        sent.extend(bench.wait(100).sent);
    }
    (pinged, told)
}

#[test]
fn one_lost_member_has_only_its_swarm_and_a_sample_pinged() {
    let (pinged, told) = lose_first_member(|_| true);
    assert!((101..105).all(|mate| pinged.contains(&mate)));
    assert!(pinged.len() <= 100 && told.is_none(), "{} {told:?}", pinged.len());
}

#[test]
fn a_cut_that_barely_changes_a_middles_reach_is_still_told_in_three_seconds() {
    assert_eq!(lose_first_member(|node| node >= 900 || node % 5 >= 3).1, Some(Reach::Little));
    assert_eq!(lose_first_member(|_| false).1, Some(Reach::Nothing));
}
