//! What the tests of restores and moves do to a site, and the workers who must not notice.

use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::process::Command;

use crate::Site;

pub const DIRECTORY: RangeInclusive<usize> = 1..=3;
/// Read guards, send guards and middles by turns.
pub const RELAYS: RangeInclusive<usize> = 4..=9;
pub const STORAGE: RangeInclusive<usize> = 10..=14;

impl Site {
    /// The smallest network, an invite, and the workers ann and bob, who know each other.
    pub fn with_workers() -> Self {
        let mut site = Self::empty();
        let cards = [site.add("directory", 3), site.add("relay", 6), site.add("storage", 5)].concat();
        site.write("cards", &cards);
        site.ok("network init cards --expect-nodes 5");
        site.start_from(1);
        site.settle();
        site.write("invite", &site.ok("network invite"));
        for worker in ["ann", "bob"] {
            site.ok(&format!("--home {worker} init --invite invite"));
        }
        site.ok(&format!("--home ann contact add Bob {}", site.ok("--home bob address")));
        site.ok(&format!("--home bob contact add Ann {}", site.ok("--home ann address")));
        site.passes_mail("first");
        site
    }

    pub fn write(&self, name: &str, text: &str) {
        std::fs::write(self.path(name), text).unwrap();
    }

    #[track_caller]
    pub fn passes_mail(&self, word: &str) {
        self.ok(&format!("--home ann send Bob {word} --wait --timeout 60s"));
        self.bob_gets(word);
    }

    #[track_caller]
    pub fn bob_gets(&self, word: &str) {
        let fetched = self.ok("--home bob fetch --timeout 60s");
        assert!(fetched.contains(word), "{word} is not in {fetched:?}");
    }

    /// Admits and starts more nodes, and returns their numbers.
    pub fn grow(&mut self, role: &str, count: usize) -> RangeInclusive<usize> {
        let first = self.nodes.len() + 1;
        let cards = self.add(role, count);
        self.ok(&format!("network admit {cards}"));
        self.start_from(first);
        first..=self.nodes.len()
    }

    pub fn switch_off(&mut self, nodes: impl IntoIterator<Item = usize>) {
        nodes.into_iter().for_each(|node| self.node(node).switch_off().unwrap());
    }

    pub fn start(&mut self, nodes: impl IntoIterator<Item = usize>) {
        nodes.into_iter().for_each(|node| self.node(node).start().unwrap());
    }

    /// Copies a node's folder as an image of its disk would, so that a directory node takes it for its own.
    pub fn copy(&self, from: &str, to: &str) {
        std::fs::remove_dir_all(self.path(to)).ok();
        assert!(
            Command::new("cp").args(["-a", from, to]).current_dir(&self.folder).status().unwrap().success()
        );
        let [from, to] = [from, to].map(|folder| self.path(&format!("{folder}/data/progress")));
        if std::fs::remove_file(&to).is_ok() {
            std::fs::hard_link(from, to).unwrap();
        }
    }

    /// Copies the nodes' whole folders while they are off.
    pub fn back_up(&mut self, nodes: impl Iterator<Item = usize> + Clone) {
        self.switch_off(nodes.clone());
        nodes.clone().for_each(|node| self.copy(&format!("h{node}"), &format!("backup-h{node}")));
        self.start(nodes);
        self.settle();
    }

    /// Leaves them off.
    pub fn restore(&mut self, nodes: impl Iterator<Item = usize> + Clone) {
        self.switch_off(nodes.clone());
        nodes.for_each(|node| self.copy(&format!("backup-h{node}"), &format!("h{node}")));
    }

    /// Leaves them off.
    pub fn wipe(&mut self, nodes: impl IntoIterator<Item = usize>, folders: &[&str]) {
        for node in nodes {
            self.switch_off([node]);
            folders
                .iter()
                .for_each(|folder| std::fs::remove_dir_all(self.path(&format!("h{node}/{folder}"))).unwrap());
        }
    }

    /// Where `node` was set up, or that many hundred ports on.
    pub fn address(&self, node: usize, hundreds: u16) -> SocketAddr {
        SocketAddr::new(self.first_address.ip(), self.first_address.port() + node as u16 + 100 * hundreds)
    }

    /// Switches the node off, edits its settings, and returns its new card.
    pub fn edit(&mut self, node: usize, old: &str, new: &str) -> String {
        self.switch_off([node]);
        let settings = format!("h{node}/node.toml");
        self.write(&settings, &std::fs::read_to_string(self.path(&settings)).unwrap().replace(old, new));
        self.ok(&format!("config check --dir h{node}"))
    }

    pub fn readdress(&mut self, node: usize) -> String {
        self.edit(node, &self.address(node, 0).to_string(), &self.address(node, 1).to_string())
    }

    #[track_caller]
    pub fn listed_address(&self, node: usize) -> SocketAddr {
        self.json(&format!("node show n{node}"))[0]["address"].as_str().unwrap().parse().unwrap()
    }
}

/// As commands take them.
pub fn names(nodes: impl IntoIterator<Item = usize>) -> String {
    nodes.into_iter().map(|node| format!("n{node} ")).collect()
}
