//! What each release left on disk must open whole in this one. `make` adds a release.

mod homes;
mod nodes;
mod worn;

use std::path::Path;
use std::process::Command;

use swarmpost_base::NodeId;
use swarmpost_client::social::LineState;
use swarmpost_client::{Client, Home, Identity, Message, Options};
use swarmpost_directory::admin::{Request, Response};
use swarmpost_envelope::Content;
use swarmpost_envelope::MailboxKeys;
use swarmpost_facts::{Decision, Fact};
use swarmpost_map::{Duty, NodeRole, PassRecord};
use swarmpost_wire::mail::Item;
use tempfile::TempDir;

use crate::nodes::Nodes;

const RELEASES: [&str; 8] = ["0.1.0-pre", "0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0", "0.7.0"];

/// The duties of a release's relays, in the order of their numbers.
fn duties(release: &str) -> Vec<Duty> {
    match release {
        "0.1.0-pre" | "0.1.0" => Duty::GUARDS.repeat(2),
        _ => [Duty::GUARDS[0], Duty::GUARDS[1], Duty::Middle].repeat(3),
    }
}

fn unpack(release: &str) -> TempDir {
    let archive = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/releases/{release}.tar.gz"));
    let folder = TempDir::new().unwrap();
    assert!(
        Command::new("tar").arg("-xzf").arg(archive).arg("-C").arg(folder.path()).status().unwrap().success()
    );
    folder
}

fn bob(folder: &TempDir) -> Home {
    Home::unlock(folder.path().join("bob"), Some("open sesame")).unwrap()
}

fn from_ann() -> [Message; 2] {
    let numbers: String = (1..=8000).map(|number| format!("{number}\n")).collect();
    [Message::text("first"), Message { text: "second".into(), ..Message::file("numbers.txt", numbers) }]
}

/// The messages that `member` holds for `bob`, opened.
fn chat_at(nodes: &mut Nodes, member: NodeId, bob: &Identity) -> Vec<Message> {
    let mail = nodes.fetch(member, bob);
    let parts = nodes.parts(member, bob, &Vec::from_iter(mail.iter().map(|head| head.id)));
    let open = |head: &Item| {
        let opened = swarmpost_envelope::open(&MailboxKeys::Person(bob.keys().clone()), head).unwrap();
        let Content::Chat { mut message, manifest, .. } = opened.content else { return None };
        if let Some(manifest) = manifest {
            let plain =
                (0..).zip(&parts).flat_map(|(index, part)| manifest.open_part(index, &part.body).unwrap());
            manifest.complete(&mut message, plain.collect()).unwrap();
        }
        Some(message)
    };
    mail.iter().filter_map(open).collect()
}

#[tokio::test]
async fn a_workers_home_keeps_its_mail_contacts_groups_outbox_and_map() {
    for folder in RELEASES.map(unpack) {
        let client = Client::open(&bob(&folder), Options { online: false, ..Options::default() }).unwrap();
        assert!(client.map().map().is_some());
        let check = |tx: &swarmpost_client::Tx| {
            tx.check_integrity()?;
            let [with_ann, in_team] = ["Ann", "Team"].map(|name| tx.history(&tx.resolve(name)?, None, 10));
            let (with_ann, in_team) = (with_ann?, in_team?);
            let contents = with_ann.iter().chain(&in_team).map(|entry| tx.content(entry.row).unwrap());
            let others = ["still queued", "to the team"].map(Message::text);
            assert_eq!(contents.collect::<Vec<_>>(), [from_ann(), others].concat());
            assert!(LineState::is_unsent(tx.line(with_ann[2].clone())?.state));
            Ok::<_, swarmpost_client::Error>(())
        };
        client.read(check).unwrap();
    }
}

#[test]
fn every_storage_node_serves_its_mail_with_its_old_onion_key() {
    for folder in RELEASES.map(unpack) {
        let mut nodes = Nodes::open(&folder.path().join("network"), NodeRole::Storage);
        let bob = bob(&folder).identity().clone();
        for member in nodes.all() {
            assert_eq!(chat_at(&mut nodes, member, &bob), from_ann());
            for loss in [
                "member_index_rebuilds_total",
                "replica_snapshots_installed_total",
                "replica_damaged_entries",
            ] {
                assert_eq!(nodes.metric(member, loss), 0, "{loss}");
            }
        }
    }
}

#[test]
fn the_directory_keeps_its_roster_and_settings_and_can_sign_a_change() {
    for (folder, relays) in RELEASES.map(|release| (unpack(release), duties(release))) {
        let mut nodes = Nodes::open(&folder.path().join("network"), NodeRole::Directory);
        let operator = swarmpost_local::Operator::open(&folder.path().join("network")).unwrap();
        let decision = Decision::StartPass(PassRecord { epoch: 2, digest: [2; 32] });
        let fact = Fact::sign(&operator.key, &operator.genesis.salt, swarmpost_base::WallTime(1), &decision);
        assert_eq!(nodes.administer(&Request::Decide(vec![fact])), Response::Done);
        let Response::Status(status) = nodes.administer(&Request::Status) else { panic!("not a status") };
        assert!(status.founded && status.signers.len() == 3);
        assert!(status.nodes.iter().all(|node| node.host == format!("host-{}", node.node.0)));
        let duties: Vec<_> = status.nodes.iter().filter_map(|node| node.duty).collect();
        assert_eq!(duties, relays);
        assert_eq!((status.nodes.len(), status.shards.len()), (8 + relays.len(), 12));
        assert_eq!((status.policy.mailbox_bytes_max, status.pass_epochs), (123_456_789, vec![1, 2]));
        assert!(
            status.signers.iter().all(|&node| nodes.metric(node, "replica_snapshots_installed_total") == 0)
        );
    }
}

#[test]
fn cards_and_invites_that_were_handed_out_still_read_and_survive_being_written_again() {
    for (folder, relays) in RELEASES.map(|release| (unpack(release), duties(release))) {
        let has_middles = relays.contains(&Duty::Middle);
        let read = |name: &str| std::fs::read_to_string(folder.path().join("network").join(name)).unwrap();
        let genesis = swarmpost_map::Genesis::from_toml(&read("network.toml")).unwrap();
        assert_eq!(swarmpost_map::Genesis::from_toml(&genesis.to_toml()).as_ref(), Ok(&genesis));
        assert_eq!(
            genesis.first_version().1.hosts.values().any(|host| host.duty == Some(Duty::Middle)),
            has_middles
        );
        for (node, card) in genesis.numbered_nodes() {
            assert_eq!(read(&format!("nodes/{node}/card")).parse().as_ref(), Ok(card));
        }
        let invite: swarmpost_map::Invite = read("invite").parse().unwrap();
        let guards = relays.iter().filter(|&&duty| duty != Duty::Middle).count();
        assert_eq!(
            (&invite.signers, invite.relays.len(), invite.network.is_some()),
            (&genesis.signers(), guards, has_middles)
        );
        assert_eq!(invite.to_string().parse(), Ok(invite));
    }
}
