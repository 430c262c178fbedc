//! Disks that fail under running nodes.

#![cfg(all(target_os = "linux", target_env = "gnu"))]

use std::fs;
use std::os::unix::fs::symlink;
use std::process::Command;
use std::time::Duration;

use swarmpost_base::NodeId;
use swarmpost_directory::admin::Request;
use swarmpost_map::{NodeRole, NodeState};

use crate::PROGRAM;
use crate::fleet::{Fleet, eventually, get, id, letter, person, save};

const HANG: &str = "hang";
const EIO: &str = "5";
const FULL: &str = "28";
const FULL_BUT_FOR_OVERWRITES: &str = "+28";
const READ_ONLY: &str = "30";

impl Fleet {
    async fn start_on_breakable_disks() -> Self {
        let mut fleet = Self::create("info");
        let shim = fleet.folder.path().join("shim.so");
        let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/hosting/bad_disk/shim.rs");
        let mut rustc = Command::new("rustc");
        rustc.args(["--edition=2024", "--crate-type=cdylib", source, "-o"]).arg(&shim);
        assert!(rustc.status().unwrap().success());
        fleet.storage().into_iter().for_each(|node| fleet.start_on_breakable_disk(node));
        fleet.network.up().await.unwrap();
        fleet
    }

    fn start_on_breakable_disk(&mut self, node: NodeId) {
        let mut command = Command::new(PROGRAM);
        command.env("LD_PRELOAD", self.folder.path().join("shim.so"));
        command.env("BAD_DISK", self.folder_of(node).join("fault"));
        self.network.node(node).start_by(command).unwrap();
    }

    fn break_disk(&mut self, node: NodeId, fault: &str) {
        symlink(fault, self.folder_of(node).join("fault")).unwrap();
    }

    fn mend_disk(&mut self, node: NodeId) {
        fs::remove_file(self.folder_of(node).join("fault")).unwrap();
    }

    async fn add_storage(&mut self) {
        let (node, card) = self.network.add_node(NodeRole::Storage).unwrap();
        self.network.operator.ask(&Request::Admit(vec![card])).await.unwrap();
        self.network.node(node).start().unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn hung_disks_are_no_spares_even_when_idle_and_count_again_once_they_answer() {
    let (mut fleet, bob) = (Fleet::start_on_breakable_disks().await, person(2));
    let members = fleet.storage();
    members[..2].iter().for_each(|&node| fleet.break_disk(node, HANG));
    assert_eq!(fleet.await_finding("disk_failing", &members[..2]), "degraded");
    assert!(fleet.page(members[0], "/readyz").starts_with("HTTP/1.1 503"));
    fleet.expect(&format!("node ok-to-stop {}", members[2]), 6, "without a majority");
    fleet.expect(&format!("node ready {}", members[0]), 6, "failing disk");
    fleet.expect("swarm list", 0, "no member to spare");
    save(&fleet.client(&person(1)), &letter(&bob, 1)).await;

    fleet.break_disk(members[2], HANG);
    assert_eq!(fleet.await_finding("waiting", &members[..3]), "failing");

    members[..3].iter().for_each(|&node| fleet.mend_disk(node));
    fleet.expect(&format!("node ok-to-stop --wait 60s {} {}", members[3], members[4]), 0, "may be stopped");
    assert_eq!(fleet.reader(&bob).fetch().await, [id(1)]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_read_only_disk_may_be_declared_lost_and_one_that_gives_errors_is_replaced_unasked() {
    let (mut fleet, bob) = (Fleet::start_on_breakable_disks().await, person(2));
    save(&fleet.client(&person(1)), &letter(&bob, 1)).await;
    let members = fleet.storage();
    fleet.break_disk(members[0], READ_ONLY);
    fleet.await_finding("disk_failing", &members[..1]);
    fleet.expect(&format!("node show {}", members[0]), 0, "disk failing");
    fleet.expect(&format!("node declare-lost {}", members[0]), 0, "Declared lost");

    fleet.expect("network set --replace-after 10s", 0, "");
    fleet.break_disk(members[1], EIO);
    fleet.add_storage().await;
    fleet.add_storage().await;
    let replaced = fleet.network.wait_until(|status| {
        let mut broken = status.nodes.iter().filter(|node| members[..2].contains(&node.node));
        status.serving && broken.all(|node| node.state == NodeState::Lost && node.shards_held == 0)
    });
    replaced.await.unwrap();
    assert_eq!(fleet.reader(&bob).fetch().await, [id(1)]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn full_disks_that_refuse_mail_are_failing_in_the_status_and_in_check() {
    let mut fleet = Fleet::start_on_breakable_disks().await;
    let full = &fleet.storage()[..3];
    full.iter().for_each(|&node| fleet.break_disk(node, FULL));
    fleet.expect("check --timeout 5s", 6, "swarm1");
    assert_eq!(fleet.await_finding("waiting", &["swarm1", "full"]), "failing");
    fleet.await_no_finding("disk_failing");
    full[1..].iter().for_each(|&node| fleet.mend_disk(node));
    fleet.await_finding("stuck", &full[..1]);
    fleet.mend_disk(full[0]);
    fleet.await_no_finding("waiting");
    fleet.expect("check", 0, "1 of 1");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn members_with_no_index_start_on_full_disks_and_serve_what_they_hold() {
    assert_start_and_serve_on(FULL_BUT_FOR_OVERWRITES).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn members_start_on_full_disks_that_refuse_overwrites_too() {
    assert_start_and_serve_on(FULL).await;
}

async fn assert_start_and_serve_on(full_disk: &str) {
    let (mut fleet, bob) = (Fleet::start_on_breakable_disks().await, person(2));
    save(&fleet.client(&person(1)), &letter(&bob, 1)).await;
    let members = fleet.storage();
    for &node in &members[..2] {
        eventually("it holds the letter", || fleet.metric(node, "member_mailboxes") == 1).await;
        fleet.network.node(node).kill().unwrap();
        fs::remove_dir_all(fleet.network.node(node).config().data_folder().join("index")).unwrap();
        fleet.break_disk(node, full_disk);
        fleet.start_on_breakable_disk(node);
        let address = fleet.network.node(node).config().metrics.unwrap();
        eventually("it starts", || {
            get(address, "/metrics").is_ok_and(|page| page.contains("member_mailboxes"))
        })
        .await;
        eventually("it has read its log", || fleet.metric(node, "member_mailboxes") == 1).await;
    }
    assert_eq!(fleet.reader(&bob).fetch().await, [id(1)]);
    members[..2].iter().for_each(|&node| fleet.mend_disk(node));
    fleet.await_no_finding("stuck");
    fleet.expect("check", 0, "1 of 1");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn data_deleted_under_each_member_in_turn_loses_nothing() {
    let (mut fleet, bob) = (Fleet::start().await, person(2));
    save(&fleet.client(&person(1)), &letter(&bob, 1)).await;
    for member in fleet.storage() {
        let data = fleet.network.node(member).config().data_folder();
        // The node may create a file meanwhile.
        while fs::remove_dir_all(&data).is_err() && data.exists() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        eventually("it stops", || fleet.network.node(member).process().unwrap().is_none()).await;
        let log = fs::read_to_string(fleet.network.node(member).log_file()).unwrap();
        assert!(log.contains("deleted or replaced"), "{log}");
        fleet.network.node(member).start().unwrap();
        fleet.expect(&format!("node ready --wait 60s {member}"), 0, "Ready");
    }
    assert_eq!(fleet.reader(&bob).fetch().await, [id(1)]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_disk_that_fills_during_an_fsync_is_full_and_not_failing() {
    let mut fleet = Fleet::start_on_breakable_disks().await;
    let member = fleet.storage()[0];
    fleet.break_disk(member, HANG);
    fleet.expect("check", 0, "1 of 1");
    let fault = fleet.folder_of(member).join("fault");
    symlink(FULL, fault.with_extension("next")).unwrap();
    fs::rename(fault.with_extension("next"), fault).unwrap();
    fleet.expect("check", 0, "1 of 1");
    fleet.await_finding("stuck", &[member]);
    fleet.await_no_finding("disk_failing");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn errors_that_pass_on_every_disk_and_stray_folders_leave_no_damage_and_need_no_restart() {
    let (mut fleet, bob) = (Fleet::start_on_breakable_disks().await, person(2));
    let (members, alice) = (fleet.storage(), fleet.client(&person(1)));
    save(&alice, &letter(&bob, 1)).await;
    for &node in &members {
        let shards = fs::read_dir(fleet.network.node(node).config().data_folder().join("groups")).unwrap();
        shards.for_each(|shard| fs::create_dir(shard.unwrap().path().join("old")).unwrap());
        fleet.break_disk(node, EIO);
    }
    alice.send(&letter(&bob, 2)).unwrap();
    fleet.await_finding("disk_failing", &members);
    members.iter().for_each(|&node| fleet.mend_disk(node));
    fleet.await_no_finding("disk_failing");
    save(&fleet.client(&person(1)), &letter(&bob, 2)).await;
    assert_eq!(fleet.reader(&bob).fetch().await, [id(1), id(2)]);
    assert!(members.iter().map(|&node| fleet.metric(node, "replica_disk_failures_total")).sum::<u64>() > 0);
    for metric in ["damaged_entries", "entries_repaired_total", "snapshots_installed_total"] {
        assert!(
            members.iter().all(|&node| fleet.metric(node, &format!("replica_{metric}")) == 0),
            "{metric}"
        );
    }
}
