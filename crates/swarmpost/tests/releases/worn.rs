//! Nodes that have compacted logs, a patched entry and tombstones. `make-worn` adds a release.

use std::path::{Path, PathBuf};

use swarmpost_map::NodeRole;

use crate::{RELEASES, bob, chat_at, from_ann, nodes::Nodes, unpack};

fn files(folder: &Path) -> Vec<PathBuf> {
    let paths = folder.read_dir().unwrap().map(|entry| entry.unwrap().path());
    let mut all: Vec<_> =
        paths.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect();
    all.sort();
    all
}

#[test]
fn compacted_and_patched_logs_serve_their_mail_and_tombstones_stay() {
    for release in &RELEASES[1..] {
        let folder = unpack(&format!("{release}-worn"));
        let network = folder.path().join("network");
        let named = |part: &str| {
            Vec::from_iter(files(&network).into_iter().filter(|path| path.to_str().unwrap().contains(part)))
        };
        let (tombstones, patches) = (named("/tombstones/"), named(".patch"));
        let first_segment = patches[0].with_file_name("1-00000001-2.segment");
        assert!(!tombstones.is_empty() && !first_segment.exists(), "{release} is not worn");

        let (mut nodes, bob) = (Nodes::open(&network, NodeRole::Storage), bob(&folder).identity().clone());
        let members = nodes.swarm_of(&bob);
        assert!(members.iter().any(|member| patches[0].starts_with(network.join(format!("nodes/{member}")))));
        for member in members {
            assert_eq!(chat_at(&mut nodes, member, &bob), from_ann(), "{release}");
        }
        for node in nodes.all() {
            for loss in ["replica_snapshots_installed_total", "replica_damaged_entries"] {
                assert_eq!(nodes.metric(node, loss), 0, "{release}: {loss}");
            }
        }
        assert_eq!((named("/tombstones/"), named("/set-aside/")), (tombstones, Vec::new()), "{release}");
    }
}
