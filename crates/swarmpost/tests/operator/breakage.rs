//! The tools work, or say what is so, while things around them are broken.

use std::net::TcpListener;
use std::process::Command;

use swarmpost_directory::admin::{Request, Response};
use swarmpost_local::Operator;
use swarmpost_net::{Calls, Listener, PeerLinks, Services};
use swarmpost_wire::report::{Call, decode_call};

use crate::{PROGRAM, Site};

impl Site {
    /// The exit code of a command that runs after the shell's `limit`.
    fn run_limited(&self, limit: &str, words: &str) -> Option<i32> {
        let script = format!("trap '' XFSZ; ulimit {limit}; exec \"$0\" {words}");
        Command::new("sh")
            .args(["-c", &script, PROGRAM])
            .current_dir(&self.folder)
            .output()
            .unwrap()
            .status
            .code()
    }
}

#[test]
fn the_status_is_given_while_two_directory_hosts_are_silent() {
    let mut site = Site::up(5);
    site.switch_off([1, 2]);
    // They take connections, and say nothing.
    let _silent = [1, 2].map(|node| TcpListener::bind(site.address(node, 0)).unwrap());
    site.fails("network status", 6, "the directory has no leader");
    assert_eq!(site.json("check")[0]["passed"], 1);
}

#[test]
fn a_command_that_could_not_write_its_files_works_when_it_is_run_again() {
    let mut site = Site::empty();
    site.add("directory", 3);
    site.add("storage", 5);
    let (node, network) =
        ("node init --dir new --role storage --address 127.0.0.1:9", "network init h1 h2 h3 h4 h5 h6 h7 h8");
    // One block is enough for a key, and not for what follows it.
    for (limit, words) in [("-f 0", node), ("-f 1", node), ("-f 0", network), ("-f 1", network)] {
        assert_eq!(site.run_limited(limit, words), Some(1), "{words}");
    }
    site.ok(node);
    site.ok(network);

    std::fs::create_dir(site.path("old")).unwrap();
    ["old/node.key", "old/operator.key"].iter().for_each(|name| site.write(name, ""));
    site.ok(&node.replace("new", "old"));
    site.ok(&format!("{network} --dir old"));
}

#[cfg(target_os = "linux")]
#[test]
fn a_node_that_cannot_open_a_file_just_now_does_not_blame_its_settings() {
    let mut site = Site::empty();
    site.add("directory", 3);
    site.ok("network init h1 h2 h3");
    site.copy("network.toml", "h1/network.toml");
    let mut command = Command::new("prlimit");
    command.args(["--nofile=4", PROGRAM, "node", "run", "--dir", "h1"]).current_dir(&site.folder);
    let ended = command.output().unwrap();
    assert_eq!(ended.status.code(), Some(1), "{}", String::from_utf8_lossy(&ended.stderr));
    std::fs::remove_file(site.path("h1/node.key")).unwrap();
    site.fails("node run --dir h1", 2, "node.key");
}

#[test]
fn a_first_card_that_lacks_its_start_is_not_passed_over() {
    let mut site = Site::empty();
    let cards = site.add("directory", 4);
    for missing in [1, 20] {
        site.write("cards", &cards[missing..]);
        site.fails("network init cards", 2, "card 1: its start is missing");
    }
    site.write("cards", &format!("The cards of rack-7, from /var/lib/swarmpost/directory-nodes:\n{cards}"));
    assert_eq!(site.json("network init cards")[0]["nodes"], 4);
}

#[test]
fn checks_that_overlap_do_not_fail_each_other() {
    let mut site = Site::up(5);
    // Each fetch that tries this member waits, and meanwhile the other check tidies up.
    site.node(14).stop().unwrap();
    std::thread::scope(|scope| {
        for _ in 0..2 {
            scope.spawn(|| (0..2).for_each(|_| _ = site.ok("check --timeout 60s")));
        }
    });
}

/// Takes the place of a directory node, with its key. It calls every eviction done, and passes other requests on.
fn seize(site: &mut Site, number: usize, runtime: &tokio::runtime::Runtime) {
    site.node(number).stop().unwrap();
    let config = swarmpost_node::Config::load(&site.path(&format!("h{number}"))).unwrap();
    let (key, operator) = (config.key().unwrap(), Operator::open(site.folder.path()).unwrap());
    let others = Vec::from_iter(operator.genesis.directory().into_iter().filter(|it| it.key != key.public()));
    let _entered = runtime.enter();
    let (sender, mut events) = tokio::sync::mpsc::channel(64);
    let calls = Calls::new(operator.key.public(), sender.clone());
    let peers = PeerLinks::new(&key, config.address, sender);
    let services = Services { peers, workers: None, calls: Some(calls.clone()) };
    runtime.spawn(Listener::bind(config.address).unwrap().serve(key, services, 64));
    runtime.spawn(async move {
        while let Some(event) = events.recv().await {
            let swarmpost_service::Event::Called { call, caller, mut request } = event else { continue };
            if let Ok(Call::Admin(asked)) = decode_call(&request)
                && let Ok(Request::Decide(_)) = swarmpost_base::codec::decode(&asked)
            {
                request = Request::Decide(Vec::new()).to_call();
            }
            for &other in others.iter().filter(|_| caller == operator.key.public()) {
                let answer = swarmpost_net::call(&operator.key, other, request.clone()).await.unwrap();
                if other == others[others.len() - 1] || Response::from_answer(&answer).is_ok() {
                    calls.answer(call, answer);
                    break;
                }
            }
        }
    });
}

#[test]
fn a_seized_directory_node_cannot_call_its_own_eviction_done() {
    let (mut site, runtime) = (Site::up(5), tokio::runtime::Runtime::new().unwrap());
    seize(&mut site, 1, &runtime);
    site.until("--json node list", "\"up\":false");
    // On a busy machine the thief may still be the first to answer. The command must then say that it has failed.
    site.until("node evict n1 --yes", "Evicted n1");
    drop(runtime);
    assert!(site.json("node list").iter().all(|node| node["host"] != "h1"));
}
