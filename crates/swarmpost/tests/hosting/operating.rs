//! Running the operator's commands on a [`Fleet`], and handling its nodes' folders as an operator would.

use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use serde_json::Value;
use swarmpost_base::NodeId;
use swarmpost_map::NodeRole;

use crate::PROGRAM;
use crate::fleet::{Fleet, PATIENCE};

/// The exit code, and all that was printed.
pub fn run(words: &str, folder: &Path) -> (i32, String) {
    let output = Command::new(PROGRAM).args(words.split(' ')).arg("--dir").arg(folder).output().unwrap();
    (output.status.code().unwrap(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

#[track_caller]
pub fn expect(words: &str, folder: &Path, code: i32, naming: &str) -> String {
    let (ended_with, said) = run(words, folder);
    assert!(ended_with == code && said.contains(naming), "{words}: exit {ended_with}: {said}");
    said
}

pub fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

pub fn edit_settings(folder: &Path, old: &str, new: &str) {
    let text = fs::read_to_string(folder.join("node.toml")).unwrap();
    assert!(text.contains(old), "{text}");
    fs::write(folder.join("node.toml"), text.replace(old, new)).unwrap();
}

impl Fleet {
    #[track_caller]
    pub fn expect(&self, words: &str, code: i32, naming: &str) -> String {
        expect(words, self.folder.path(), code, naming)
    }

    pub fn storage(&self) -> Vec<NodeId> {
        self.network.nodes_with(NodeRole::Storage)
    }

    pub fn folder_of(&mut self, node: NodeId) -> PathBuf {
        self.network.node(node).config().folder.clone()
    }

    /// A port on this network's own loopback address that no node has.
    pub fn spare_address(&self, number: u16) -> SocketAddr {
        let first = self.network.operator.genesis.nodes[0].contact.address;
        (first.ip(), first.port() + 1000 + number).into()
    }

    /// Waits until the findings of `kind` name all of `nodes`, or until there are none if `nodes` is empty. Returns the verdict.
    #[track_caller]
    pub fn await_finding(&self, kind: &str, nodes: &[impl ToString]) -> String {
        let start = Instant::now();
        loop {
            let (_, said) = run("--json network status", self.folder.path());
            let status: Value = serde_json::from_str(said.lines().next().unwrap()).unwrap();
            let findings = status["findings"].as_array().expect(&said).iter();
            let messages =
                findings.filter(|each| each["kind"] == kind).map(|each| each["message"].as_str().unwrap());
            let words: Vec<_> = messages.flat_map(|message| message.split([' ', ',', ':', ';'])).collect();
            if words.is_empty() == nodes.is_empty()
                && nodes.iter().all(|node| words.contains(&&*node.to_string()))
            {
                return status["verdict"].as_str().unwrap().to_owned();
            }
            assert!(start.elapsed() < PATIENCE, "waiting on {kind}: {said}");
            std::thread::sleep(Duration::from_millis(200));
        }
    }

    #[track_caller]
    pub fn await_no_finding(&self, kind: &str) {
        self.await_finding(kind, &[] as &[NodeId]);
    }
}
