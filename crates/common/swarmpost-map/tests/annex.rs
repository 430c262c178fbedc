//! What format 3 adds: annexes and sites.

use swarmpost_base::{HostId, NodeId, WallTime};
use swarmpost_map::testing::{TestNetwork, node_record};
use swarmpost_map::{Column, Network, NodeCard, NodeRole, UpdateError, WorkerMap};

const NOTES: Column<String> = Column::new(200);

#[test]
fn rows_reach_nodes_and_workers_from_any_version() {
    let mut test = TestNetwork::new(3, 1, 5, 4);
    let mut versions = vec![test.network.clone()];
    for step in 0..12 {
        versions.push(test.change(|map, roster| match step % 3 {
            0 => map.annex.set(NOTES, step, &format!("note {step}")),
            1 => roster.set_site(HostId(1), &format!("site-{step}")),
            _ => map.annex.remove(NOTES, step.saturating_sub(5)),
        }));
        let newest = &test.network;
        for old in &versions[..versions.len() - 1] {
            assert_eq!(old.updated(&newest.update_for_node(old.version)).unwrap().as_ref(), Some(&**newest));
            assert!(!newest.has_forked_from(old));
            let mut worker = WorkerMap::invited(&test.invite);
            worker.apply(&old.update_for_worker(0)).unwrap();
            worker = WorkerMap::from_bytes(&worker.to_bytes()).unwrap();
            worker.apply(&newest.update_for_worker(worker.version())).unwrap();
            assert_eq!(**worker.map().unwrap(), newest.map);
        }
    }
    let blank = Network::blank(test.invite.signers.clone());
    let stored = blank.updated(&test.network.update_for_node(0)).unwrap().unwrap();
    assert_eq!(stored.map.annex.rows(NOTES).collect::<Vec<_>>(), [(9, "note 9".to_owned())]);
    assert_eq!(stored.roster.site_name(stored.roster.site(NodeId(1)).unwrap()), "site-10");
}

#[test]
fn a_changed_row_breaks_the_signature() {
    let mut test = TestNetwork::new(3, 1, 5, 4);
    let before = test.network.clone();
    let after = test.change(|map, roster| {
        map.annex.set(NOTES, 1, &"north".to_owned());
        roster.set_site(HostId(1), "south");
    });
    let forged = |update: &[u8], word: &[u8]| {
        let mut update = update.to_vec();
        let at = update.windows(word.len()).position(|bytes| bytes == word).unwrap();
        update[at] ^= 1;
        update
    };
    for word in [b"north", b"south"] {
        assert_eq!(before.updated(&forged(&after.update_for_node(0), word)), Err(UpdateError::Unsigned));
    }
    let update = forged(&after.update_for_worker(0), b"north");
    assert_eq!(WorkerMap::invited(&test.invite).apply(&update), Err(UpdateError::Unsigned));
}

#[test]
fn a_network_restored_from_before_its_annex_takes_workers_with_it() {
    let mut test = TestNetwork::new(3, 1, 5, 4);
    let mut backup = test.clone();
    let mut worker = WorkerMap::invited(&test.invite);
    worker
        .apply(&test.change(|map, _| map.annex.set(NOTES, 1, &String::new())).update_for_worker(0))
        .unwrap();
    let update = backup.renew(WallTime(1_000_000)).update_for_worker(worker.version());
    assert_eq!((update[0], worker.apply(&update)), (2, Ok(true)));
    assert_eq!(worker.map().unwrap().annex.get(NOTES, 1), None);
}

#[test]
fn a_card_keeps_its_site() {
    let plain = node_record(NodeId(1), NodeRole::Storage).card("h1");
    for site in [None, Some("Nairobi-1".to_owned())] {
        let card = NodeCard { site, ..plain.clone() };
        assert_eq!(card.to_string().parse(), Ok(card));
    }
    for bad in ["", "two words", &"x".repeat(64)] {
        assert!(NodeCard { site: Some(bad.to_owned()), ..plain.clone() }.check().is_err());
    }
}

#[test]
fn leaders_in_one_site_share_its_budget_for_copies_to_another() {
    let mut test = TestNetwork::new(3, 4, 5, 4);
    let network = test.change(|_, roster| {
        (1..=20).for_each(|host| roster.set_site(HostId(host), if host <= 15 { "near" } else { "far" }));
        for (shard, newcomer) in [(0, 16), (1, 17), (2, 1)] {
            roster.shards[shard].target.push(NodeId(newcomer));
        }
    });
    let paces = [1, 6, 11, 16].map(|leader| network.copy_pace(NodeId(leader)) / 1_000_000);
    assert_eq!(paces, [25, 25, 100, 100]);
}
