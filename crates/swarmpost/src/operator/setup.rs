//! `network init`, `network admit` and `network set`.

use std::{collections::BTreeSet, io, path::Path, time::Duration};

use anyhow::Context;
use clap::Args;
use serde_json::json;
use swarmpost_base::{SigningKey, system_random};
use swarmpost_directory::admin::{CARDS_MAX, Request, Response};
use swarmpost_directory::shortages;
use swarmpost_local::Operator;
use swarmpost_map::{Genesis, NodeCard, NodeRole};
use swarmpost_node::files::{self, NETWORK_FILE};

use super::{session::Session, words};
use crate::{exit::Exit, output::Output};

const CARD_PREFIX: &str = "swarmpost-card-";
/// Without a better guess, leave room to grow: a network works at up to four times the size that it expected.
const EXPECTED_STORAGE_NODES_MIN: usize = 24;

#[derive(Args)]
pub struct Cards {
    /// What `node init` printed, a file of such lines, a node's folder, or - for standard input
    #[arg(required = true, value_name = "CARDS")]
    cards: Vec<String>,
}

#[derive(Args)]
pub struct Init {
    #[command(flatten)]
    cards: Cards,
    /// How many storage nodes the network is meant for. It fixes the number of shards for good [default: those given, or 24]
    #[arg(long, value_name = "COUNT")]
    expect_nodes: Option<usize>,
    #[command(flatten)]
    settings: Settings,
}

#[derive(Args)]
pub struct Settings {
    /// How long mail waits [at first: 14d]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    retention: Option<Duration>,
    /// How long a node may be away before it is replaced [at first: 30m]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    replace_after: Option<Duration>,
    /// The most bytes in one mailbox [at first: 4000000000]
    #[arg(long, value_name = "BYTES")]
    mailbox_bytes: Option<u64>,
    /// The pace at which a node sends copies to new members [at first: 100000000]
    #[arg(long, value_name = "BYTES")]
    copy_bytes_per_second: Option<u64>,
}

impl Cards {
    fn read(&self) -> anyhow::Result<Vec<NodeCard>> {
        let mut cards = Vec::new();
        for source in &self.cards {
            let path = Path::new(source);
            let text = match source.as_str() {
                "-" => files::read_text_from(io::stdin()).context("cannot read standard input"),
                _ if path.is_dir() => files::read_text(&path.join("card")),
                _ if !path.exists() && source.to_ascii_lowercase().contains(CARD_PREFIX) => {
                    Ok(source.clone())
                }
                _ => files::read_text(path),
            };
            let found = parse_cards(&text.map_err(|error| Exit::BadInput.because(error))?);
            cards.extend(found.map_err(|reason| Exit::BadInput.because(format!("{source:.40}: {reason}")))?);
        }
        Ok(cards)
    }
}

/// A card runs from its prefix to the next one, so it may be wrapped. `#` starts a comment.
fn parse_cards(text: &str) -> Result<Vec<NodeCard>, String> {
    let text: String = text.split(['\n', '\r']).flat_map(|line| line.split('#').next()).collect();
    let text = text.to_ascii_lowercase();
    let parse = |(body, number)| {
        format!("{CARD_PREFIX}{body}").parse().map_err(|error| format!("card {number}: {error}"))
    };
    let cards: Vec<_> = text.split(CARD_PREFIX).skip(1).zip(1..).map(parse).collect::<Result<_, _>>()?;
    if cards.is_empty() {
        Err("there is no card here; `swarmpost node init` prints one".to_owned())
    } else {
        Ok(cards)
    }
}

pub fn init(folder: &Path, init: Init, output: Output) -> anyhow::Result<()> {
    let cards = init.cards.read()?;
    let storage = cards.iter().filter(|card| card.role == NodeRole::Storage).count();
    let shards = Genesis::shards_for(init.expect_nodes.unwrap_or(storage.max(EXPECTED_STORAGE_NODES_MIN)));
    let key = SigningKey::generate(&mut system_random());
    let mut genesis =
        Genesis::new(&key, rand::random(), shards, cards).map_err(|error| Exit::BadInput.because(error))?;
    let Settings { retention, replace_after, mailbox_bytes, copy_bytes_per_second } = init.settings;
    let policy = genesis.policy.with(retention, replace_after, mailbox_bytes, copy_bytes_per_second);
    genesis.policy = policy.map_err(|reason| Exit::BadInput.because(reason))?;
    if Operator::exists(folder) {
        return Err(Exit::BadInput.because(format!("{} already holds a network", folder.display())));
    }
    let nodes = genesis.nodes.len();
    let hosts_with = |role| {
        let cards = genesis.nodes.iter().filter(|card| card.role == role);
        cards.map(|card| &card.host).collect::<BTreeSet<_>>().len()
    };
    let missing: Vec<_> = shortages(hosts_with).collect();
    Operator::new(key, genesis).save(folder)?;
    let file = folder.join(NETWORK_FILE);
    output.result(
        "network",
        &json!({ "file": file.to_string_lossy(), "nodes": nodes, "shards": shards }),
        format!(
            "Created a network of {nodes} nodes and {shards} shards.\n\
             Copy {} into every node's folder, then start the nodes.\n\
             Back up operator.key, beside it, and keep it secret: nothing else can administer this network.",
            file.display()
        ),
    )?;
    for shortage in missing {
        output.note(format!(
            "It takes no mail until it has {shortage}. Add more with `swarmpost network admit`."
        ));
    }
    Ok(())
}

pub async fn admit(mut session: Session, cards: &Cards, output: Output) -> anyhow::Result<()> {
    let cards = cards.read()?;
    for batch in cards.chunks(CARDS_MAX) {
        let Response::Admitted(nodes) = session.ask(Request::Admit(batch.to_vec())).await? else {
            anyhow::bail!("the directory's answer makes no sense");
        };
        for (node, NodeCard { role, host, contact, .. }) in nodes.iter().zip(batch) {
            let fields = json!({ "node": node, "role": role, "host": host, "address": contact.address });
            output.result(
                "admitted",
                &fields,
                format!("Admitted {node}: {role} on {host}, {}", contact.address),
            )?;
        }
    }
    if cards.iter().any(|card| card.role == NodeRole::Directory) {
        session.record_directory().await?;
        output.note(format!(
            "{NETWORK_FILE} now lists the new directory. Give this copy to nodes that you set up later."
        ));
    }
    Ok(())
}

pub async fn set(
    mut session: Session,
    settings: Settings,
    confirmed: bool,
    output: Output,
) -> anyhow::Result<()> {
    let Settings { retention, replace_after, mailbox_bytes: mailbox_bytes_max, copy_bytes_per_second } =
        settings;
    if let Some(wanted) = retention.filter(|_| !confirmed) {
        let present = session.network().await?.roster.policy.retention;
        if wanted < present {
            return Err(Exit::Refused.because(format!(
                "mail now waits for {}. All that is older than {} would be deleted, read or not. To accept that, add --yes.",
                words::time(present),
                words::time(wanted),
            )));
        }
    }
    session
        .ask(Request::SetPolicy { retention, replace_after, mailbox_bytes_max, copy_bytes_per_second })
        .await?;
    let policy = session.network().await?.roster.policy;
    output.result(
        "settings",
        &json!({
            "retention_seconds": policy.retention.as_secs(),
            "replace_after_seconds": policy.replace_after.as_secs(),
            "mailbox_bytes": policy.mailbox_bytes_max,
            "copy_bytes_per_second": policy.copy_bytes_per_second,
            "feature_level": policy.feature_level,
        }),
        format!(
            "retention      {}\nreplace after  {}\nmailbox size   {}\ncopy pace      {}/s\nfeature level  {}",
            words::time(policy.retention),
            words::time(policy.replace_after),
            words::bytes(policy.mailbox_bytes_max),
            words::bytes(policy.copy_bytes_per_second),
            policy.feature_level
        ),
    )
}
