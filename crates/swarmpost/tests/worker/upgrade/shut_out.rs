//! Whoever is out of a group reads nothing new, though an earlier release wrote its record or made the backup.

use super::*;

fn copy_of(worker: &Worker) -> Worker {
    let home = worker.home.with_extension("copy");
    assert!(Command::new("cp").arg("-a").args([&worker.home, &home]).status().unwrap().success());
    Worker { home, address: worker.address.clone(), passphrase_file: None, environment: Vec::new() }
}

fn reads(worker: &Worker, text: &str) -> bool {
    worker.run(&["sync", "--timeout", "8s"]);
    texts(&worker.json(&["history", "Team"])).iter().any(|one| one == text)
}

fn join(worker: &Worker) {
    worker.run(&["sync"]);
    worker.ok(&["group", "join", "Team"]);
    worker.run(&["sync"]);
}

#[test]
fn a_leave_or_a_sign_out_holds_in_a_group_whose_record_takes_no_notes_while_its_admin_is_away() {
    let check = |is_leave: bool| {
        let (_folder, _network, [ann, _, _, _, dan, erin]) = released("0.3.0");
        [&dan, &erin].into_iter().for_each(join);
        let copy = copy_of(&erin);
        dan.ok(&["send", "Team", "hello", "--wait"]);
        assert!(reads(&copy, "hello"));

        erin.ok(if is_leave { &["group", "leave", "Team", "--wait"] } else { &["sign-out"] });
        let post = dan.run(&["send", "Team", "secret", "--wait", "--timeout", "8s"]);
        // The copy hears of a leave and stops reading, which an altered program need not.
        let is_member = dan.ok(&["group", "members", "Team"]).contains(&erin.address);
        assert!(!(is_leave && post.code == 0 && is_member), "{post:?}");
        assert!(!reads(&copy, "secret"));

        [&ann, &dan].iter().for_each(|one| drop(one.run(&["sync"])));
        assert!(reads(&ann, "secret") && !reads(&copy, "secret"));
    };
    std::thread::scope(|scope| [true, false].map(|is_leave| scope.spawn(move || check(is_leave))).len());
}

#[test]
fn a_removed_person_reads_nothing_after_a_restore_from_0_4_0_that_only_a_member_can_claim() {
    let (folders, mut network, [ann, _, bob, _, dan, erin]) = released("0.4.0");
    let (folder, backup) = (folders[0].path().join("network"), unpack("0.4.0-groups"));
    [&ann, &dan, &erin, &bob].into_iter().for_each(join);
    erin.ok(&["send", "Team", "lost", "--wait"]);
    ann.ok(&["group", "remove", "Team", &dan.address, "--wait"]);
    erin.ok(&["send", "Team", "secret", "--timeout", "0"]);

    let nodes =
        [NodeRole::Directory, NodeRole::Relay, NodeRole::Storage].map(|role| network.nodes_with(role));
    for node in nodes.concat() {
        network.node(node).switch_off().unwrap();
        let [from, to] =
            [&backup.path().join("network"), &folder].map(|it| it.join(format!("nodes/{node}/data")));
        std::fs::remove_dir_all(&to).unwrap();
        std::fs::rename(from, to).unwrap();
    }
    let cards = nodes.concat().into_iter().map(|node| Config::load(&folder.join(format!("nodes/{node}"))));
    let cards = cards.map(|config| config.unwrap().check().unwrap().to_string()).collect();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        start_renumbered(&mut network, &folder, cards).await;
        network.up().await.unwrap();
    });
    assert!(erin.run(&["sync", "--timeout", "8s"]).stderr.contains("cannot prove it"));
    assert!(!reads(&dan, "secret"));

    let operate = |words: &[&str]| {
        ann.run(&[&["--json", "network", "--dir", folder.to_str().unwrap()], words].concat())
    };
    eventually(|| operate(&["status"]).stdout.contains("claimed_loss"));
    assert_eq!(operate(&["new-history", "--yes"]).code, 0);
    eventually(|| !operate(&["status"]).stdout.contains("claimed_loss"));
    eventually(|| {
        ann.run(&["sync", "--timeout", "8s"]);
        ann.run(&["group", "vouch", "Team"]);
        erin.run(&["sync", "--timeout", "8s"]);
        reads(&ann, "secret")
    });
    assert!(!reads(&dan, "secret"));
}
