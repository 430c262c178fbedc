//! `demo`: the main job on real processes, told step by step.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use serde_json::json;
use swarmpost_base::{NodeId, system_random};
use swarmpost_client::{Client, Draft, Event, Identity, Message, Options, State};
use swarmpost_local::{LocalNetwork, Plan};
use tokio::time::timeout;

use super::local::interruption;
use crate::output::Output;

/// Three swarms.
const NODES: usize = 19;
const TEXT: &str = "The bridge is out. Take the north road.";
const STEP_WAIT: Duration = Duration::from_secs(60);

pub async fn run(output: Output) -> anyhow::Result<()> {
    let interrupted = interruption()?;
    let folder = tempfile::Builder::new().prefix("swarmpost-demo-").tempdir()?;
    let mut network = LocalNetwork::create(folder.path(), &std::env::current_exe()?, &Plan::new(NODES))?;
    let told = tokio::select! {
        told = tell_story(&mut network, output) => told,
        () = interrupted => Err(anyhow::anyhow!("interrupted")),
    };
    drop(network);
    folder.close()?;
    output.note("Every node is stopped, and its files are removed.");
    told
}

async fn tell_story(network: &mut LocalNetwork, output: Output) -> anyhow::Result<()> {
    output.note("Starting a network on this machine, with a process for each node.");
    let start = Instant::now();
    let status = network.up().await?;
    let (nodes, swarms) = (status.nodes.len(), status.swarms.len());
    output.result(
        "demo_network",
        &json!({ "nodes": nodes, "swarms": swarms }),
        format!(
            "1. {nodes} nodes are up after {:.1?}: a directory, relays and {swarms} swarms.",
            start.elapsed()
        ),
    )?;

    let [alice, bob] = [(); 2].map(|()| Identity::generate(&mut system_random()));
    let alice = Client::in_memory(alice, &network.invite(), Options::default())?;
    timeout(STEP_WAIT, alice.connected()).await.context("no guard let Alice in")??;
    let (mut events, start) = (alice.events(), Instant::now());
    let row = alice.send(&Draft::to(bob.address(), Message::text(TEXT)))?;
    let state = alice.wait_saved(row, STEP_WAIT).await?;
    ensure!(state == State::Saved, "the message was not saved: {state:?}");
    let took = start.elapsed();
    let hops = std::iter::from_fn(|| events.try_recv().ok())
        .filter_map(|event| if let Event::Path { hops, .. } = event { Some(hops) } else { None })
        .last()
        .context("the client reported no path")?;
    let map = alice.map().map().cloned().context("the client has no map")?;
    let (sender, shard) = (alice.address(), map.shard_of(&bob.mailbox()));
    alice.close().await;
    let (placement, members) = (map.placement(shard), map.members(shard));
    output.result(
        "demo_saved",
        &json!({ "text": TEXT, "swarm": placement.swarm, "members": members }),
        format!(
            "2. Alice writes to Bob, who is offline: {TEXT:?}\n   \
             After {took:.1?} it is saved: fsynced on at least three of {members:?}. Alice hangs up."
        ),
    )?;

    let other = *members.iter().find(|member| **member != placement.leader).context("the swarm is empty")?;
    let killed = [placement.leader, other];
    killed.iter().try_for_each(|&node| network.node(node).kill())?;
    output.result(
        "demo_killed",
        &json!({ "nodes": killed }),
        format!("3. SIGKILL for two members of Bob's swarm: its leader {}, and {other}.", placement.leader),
    )?;

    let (mailbox, start) = (bob.mailbox(), Instant::now());
    let bob = Client::in_memory(bob, &network.invite(), Options::default())?;
    timeout(STEP_WAIT, bob.fetch()).await.context("Bob's fetch did not finish")??;
    let entries = bob.read(|tx| tx.new_messages(10))?;
    let [entry] = &entries[..] else { bail!("Bob got {} messages, not one", entries.len()) };
    ensure!(entry.from == sender && entry.message.text == TEXT, "Bob got another message");
    output.result(
        "demo_fetched",
        &json!({ "from": entry.from.to_string(), "text": entry.message.text }),
        format!(
            "4. Bob comes online. After {:.1?} he has one message, signed by Alice: {:?}",
            start.elapsed(),
            entry.message.text
        ),
    )?;
    bob.close().await;

    let heading = "5. What each hop of Alice's onion could see, and what a search of its disk and log finds:";
    output.result("demo_path", &json!({ "hops": hops }), heading)?;
    show_hops(network, hops, mailbox.as_bytes(), sender.as_bytes(), output)
}

fn show_hops(
    network: &mut LocalNetwork,
    [guard, middle, member]: [NodeId; 3],
    mailbox: &[u8],
    sender: &[u8],
    output: Output,
) -> anyhow::Result<()> {
    let views = [
        ("guard", guard, format!("Alice's network address, and sealed bytes for {middle}")),
        ("middle", middle, format!("sealed bytes from {guard}, for {member}")),
        ("member", member, format!("Bob's mailbox, and a sealed message from {middle}")),
    ];
    for (hop, node, sees) in views {
        let folder = &network.node(node).config().folder;
        let (mailbox, sender, text) =
            (holds(folder, mailbox)?, holds(folder, sender)?, holds(folder, TEXT.as_bytes())?);
        let word = |found| if found { "yes" } else { "no" };
        output.result(
            "demo_hop",
            &json!({
                "hop": hop, "node": node, "sees": sees,
                "stores_mailbox": mailbox, "stores_sender": sender, "stores_text": text,
            }),
            format!(
                "   {hop:6} {node:3}  sees {sees}\n               \
                 stores Bob's key: {}; Alice's key: {}; the text: {}",
                word(mailbox),
                word(sender),
                word(text)
            ),
        )?;
    }
    Ok(())
}

/// Whether any file under `path` contains `secret`.
fn holds(path: &Path, secret: &[u8]) -> std::io::Result<bool> {
    let found = if path.is_dir() {
        std::fs::read_dir(path)?.try_fold(false, |found, entry| Ok(found || holds(&entry?.path(), secret)?))
    } else {
        std::fs::read(path).map(|bytes| bytes.windows(secret.len()).any(|window| window == secret))
    };
    // The node is running, and may just have renamed the file.
    found.or_else(|error| if error.kind() == std::io::ErrorKind::NotFound { Ok(false) } else { Err(error) })
}
