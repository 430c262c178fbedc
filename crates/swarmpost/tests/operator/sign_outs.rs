//! The folder's copy of the directory's sealed locks.

use std::collections::{BTreeMap, BTreeSet};

use swarmpost_base::{ShardId, codec};
use swarmpost_directory::admin::{Request, Response};
use swarmpost_local::Operator;
use swarmpost_wire::deposits::{Deposit, Deposits};

use crate::{Site, block_on};

/// As large as real ones. They are for no mailbox, so no shard takes them in or removes them.
fn deposits(count: u128) -> BTreeSet<Deposit> {
    let made = |number: u128| codec::encode(&(number.to_be_bytes(), vec![7_u8; 400]));
    (0..count).map(|number| codec::decode(&made(number)).unwrap()).collect()
}

impl Site {
    fn deposit(&self, shard: u32, deposits: &BTreeSet<Deposit>) {
        let operator = Operator::open(self.folder.path()).unwrap();
        let request = Request::Deposit(ShardId(shard), deposits.iter().cloned().collect());
        for node in operator.genesis.directory() {
            block_on(operator.ask_at(node, &request)).unwrap();
        }
    }

    fn saved_deposits(&self, shard: u32) -> BTreeSet<Deposit> {
        let bytes = std::fs::read(self.path(&format!("deposits/{shard}"))).unwrap();
        codec::decode_versioned::<([u8; 32], Deposits)>(1, &bytes).unwrap().1.0
    }

    /// For each directory node, the first page of the first shard's deposits.
    fn first_pages(&self) -> Vec<BTreeSet<Deposit>> {
        let operator = Operator::open(self.folder.path()).unwrap();
        let request = Request::Deposits { seen: BTreeMap::from([(ShardId(0), 0)]), after: None };
        let page = |node| match block_on(operator.ask_at(node, &request)) {
            Ok(Response::Deposits { news, .. }) => news.into_values().flat_map(|some| some.0).collect(),
            other => panic!("{other:?}"),
        };
        operator.genesis.directory().into_iter().map(page).collect()
    }

    fn lose_disks(&mut self, nodes: &[usize]) {
        self.wipe(nodes.iter().copied(), &["data"]);
        self.start(nodes.iter().copied());
    }
}

#[test]
fn the_status_saves_every_sign_out_in_small_pages_and_mends_a_damaged_copy() {
    let site = Site::up(5);
    let shards = [(0, deposits(1000)), (1, deposits(3)), (2, deposits(160)), (5, deposits(157))];
    shards.iter().for_each(|(shard, deposits)| site.deposit(*shard, deposits));
    assert!(site.first_pages().iter().all(|page| codec::encoded_len(page) < 70_000));
    site.settle();
    assert!(shards.iter().all(|(shard, deposits)| site.saved_deposits(*shard) == *deposits));

    std::fs::write(site.path("deposits/0"), "damaged").unwrap();
    std::fs::remove_file(site.path("deposits/1")).unwrap();
    assert!(site.run("network status").errors.contains("are damaged"));
    assert!(shards.iter().all(|(shard, deposits)| site.saved_deposits(*shard) == *deposits));
}

#[test]
fn a_note_that_cannot_be_written_is_told() {
    let site = Site::up(5);
    std::fs::remove_file(site.path("version-seen")).unwrap();
    std::fs::create_dir(site.path("version-seen")).unwrap();
    let errors = site.run("network status").errors;
    assert!(errors.contains("cannot be read") && errors.contains("cannot be noted"), "{errors}");
}

#[test]
fn accepting_a_loss_puts_the_folders_sign_outs_back() {
    let (mut site, saved) = (Site::up(5), deposits(60));
    let has_them = |site: &Site| site.first_pages().iter().filter(|page| **page == saved).count() >= 2;
    site.deposit(0, &saved);
    site.settle();
    site.copy_operator_to("other");

    site.lose_disks(&[1, 2, 3]);
    site.ok("network accept-loss directory --yes --timeout 60s");
    assert!(has_them(&site));

    // A folder without them accepts the directory's loss, and this one only the swarm's.
    site.lose_disks(&[1, 2, 3, 10, 11, 12, 13, 14]);
    site.ok("network accept-loss directory --yes --timeout 60s --dir other");
    site.until("network accept-loss all", "add --yes");
    assert!(!has_them(&site));
    site.ok("network accept-loss all --yes --timeout 60s");
    assert!(has_them(&site));
}
