//! `network init` and `network set`.

use std::{collections::BTreeSet, path::Path, time::Duration};

use clap::Args;
use serde_json::json;
use swarmpost_base::{SigningKey, system_random};
use swarmpost_directory::shortages;
use swarmpost_facts::Setting;
use swarmpost_local::Operator;
use swarmpost_map::{Genesis, NodeCard, NodeRole, Roster};
use swarmpost_node::files::NETWORK_FILE;

use super::{cards::Cards, session::Session, words};
use crate::{exit::Exit, output::Output};

const NO_NAME: &str = "none";
/// A network works at up to four times the size that it expected, so a pilot can grow into a full fleet.
/// What that costs five storage nodes is in `journal/decisions/directory/shard-count.md`.
const EXPECTED_STORAGE_NODES_MIN: usize = 480;

#[derive(Args)]
pub struct Init {
    #[command(flatten)]
    cards: Cards,
    /// How many storage nodes the network is meant for. It can grow to four times that, and no further [default: those given, or 480]
    #[arg(long, value_name = "COUNT")]
    expect_nodes: Option<usize>,
    #[command(flatten)]
    settings: Settings,
}

#[derive(Args)]
pub struct Settings {
    /// How long mail waits [at first: 14d]
    #[arg(long, value_name = "TIME", value_parser = swarmpost_base::durations::parse)]
    retention: Option<Duration>,
    /// How long a node may be away before it is replaced [at first: 30m]
    #[arg(long, value_name = "TIME", value_parser = swarmpost_base::durations::parse)]
    replace_after: Option<Duration>,
    /// The most bytes in one mailbox [at first: 4000000000]
    #[arg(long, value_name = "BYTES")]
    mailbox_bytes: Option<u64>,
    /// The pace at which a node sends copies to new members [at first: 100000000]
    #[arg(long, value_name = "BYTES")]
    copy_bytes_per_second: Option<u64>,
}

/// A new key, and a network with the default settings. Nothing is written.
pub fn new_network(cards: Vec<NodeCard>, expect_nodes: Option<usize>) -> anyhow::Result<Operator> {
    let storage = cards.iter().filter(|card| card.role == NodeRole::Storage).count();
    let shards = Genesis::shards_for(expect_nodes.unwrap_or(storage.max(EXPECTED_STORAGE_NODES_MIN)));
    let key = SigningKey::generate(&mut system_random());
    let genesis =
        Genesis::new(&key, rand::random(), shards, cards).map_err(|error| Exit::BadInput.because(error))?;
    Ok(Operator::new(key, genesis))
}

pub fn init(folder: &Path, init: Init, output: Output) -> anyhow::Result<()> {
    let cards = init.cards.read()?;
    init.cards.check_addresses(&cards, &Roster::default())?;
    let mut operator = new_network(cards, init.expect_nodes)?;
    let genesis = &mut operator.genesis;
    let Settings { retention, replace_after, mailbox_bytes, copy_bytes_per_second } = init.settings;
    let policy = genesis.policy.with(retention, replace_after, mailbox_bytes, copy_bytes_per_second);
    genesis.policy = policy.map_err(|reason| Exit::BadInput.because(reason))?;
    if Operator::exists(folder) {
        return Err(Exit::BadInput.because(format!("{} already holds a network", folder.display())));
    }
    let (nodes, shards) = (genesis.nodes.len(), genesis.shard_count);
    let hosts_with = |role| {
        let cards = genesis.nodes.iter().filter(|card| card.role == role);
        cards.map(|card| card.host.to_ascii_lowercase()).collect::<BTreeSet<_>>().len()
    };
    let missing: Vec<_> = shortages(hosts_with).collect();
    operator.save(folder)?;
    let (file, most) = (folder.join(NETWORK_FILE), Genesis::storage_nodes_max(shards as usize));
    output.result(
        "network",
        &json!({ "file": file.to_string_lossy(), "nodes": nodes, "shards": shards, "storage_nodes_max": most }),
        format!(
            "Created a network of {nodes} nodes and {shards} shards.\n\
             The shards are fixed for good, and allow up to {most} storage nodes. If you may need more, begin again now \
             in another folder, with --expect-nodes.\n\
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

/// A name and a port, or the word that removes it.
pub fn dns_name(text: &str) -> Result<String, String> {
    let text = text.trim().to_ascii_lowercase();
    let is_name = |name: &str| {
        (1..=253).contains(&name.len())
            && name.chars().all(|letter| letter.is_ascii_alphanumeric() || "-.".contains(letter))
    };
    let is_good = text
        .split_once(':')
        .is_some_and(|(name, port)| is_name(name) && port.parse::<u16>().is_ok_and(|port| port > 0));
    (is_good || text == NO_NAME)
        .then_some(text)
        .ok_or("expected a name and a port, such as relays.example.org:443, or none".into())
}

pub async fn set(
    mut session: Session,
    settings: Settings,
    dns_name: Option<String>,
    site_copy_pace: Option<std::num::NonZeroU64>,
    confirmed: bool,
    output: Output,
) -> anyhow::Result<()> {
    let Settings { retention, replace_after, mailbox_bytes, copy_bytes_per_second } = settings;
    session.merge(Exit::Unknown).await?;
    let before = session.network().await?;
    if let Some(wanted) = retention {
        // Another folder's longer retention may be among the facts, and not yet in a signed map.
        let present = session.ruled_roster().await?.policy.retention;
        if wanted > present {
            super::retention::check_room(&mut session, (present, wanted), confirmed, output).await?;
        } else if wanted < present && !confirmed {
            return Err(Exit::Refused.because(format!(
                "mail now waits for {}. All that is older than {} would be deleted, read or not. To accept that, add --yes.",
                words::time(present),
                words::time(wanted),
            )));
        }
    }
    let given = [
        retention.map(Setting::Retention),
        replace_after.map(Setting::ReplaceAfter),
        mailbox_bytes.map(Setting::MailboxBytes),
        copy_bytes_per_second.map(Setting::CopyBytesPerSecond),
        site_copy_pace.map(Setting::SiteCopyBytesPerSecond),
        dns_name.map(|name| Setting::DnsName(Some(name).filter(|name| name != NO_NAME))),
    ];
    let rulings = session.facts.rulings();
    // A script may repeat this command for years, and facts are kept for good.
    let news = given.into_iter().flatten().filter(|setting| !rulings.has_settled(setting, &before));
    let decisions: Vec<_> = news.map(|setting| rulings.set(setting)).collect();
    if !decisions.is_empty() {
        session.decide(decisions).await?;
    }
    let network = session.try_to_remember().await?;
    let site_copy_pace = network.roster.site_copy_bytes_per_second().get();
    let (policy, dns_name) = (network.roster.policy, network.map.about.dns_name);
    output.result(
        "settings",
        &json!({
            "retention_seconds": policy.retention.as_secs(),
            "replace_after_seconds": policy.replace_after.as_secs(),
            "mailbox_bytes": policy.mailbox_bytes_max,
            "copy_bytes_per_second": policy.copy_bytes_per_second,
            "site_copy_bytes_per_second": site_copy_pace,
            "feature_level": policy.feature_level,
            "dns_name": dns_name,
        }),
        format!(
            "retention      {}\nreplace after  {}\nmailbox size   {}\ncopy pace      {}/s\nbetween sites  {}/s\nfeature level  {}\nDNS name       {}",
            words::time(policy.retention),
            words::time(policy.replace_after),
            words::bytes(policy.mailbox_bytes_max),
            words::bytes(policy.copy_bytes_per_second), words::bytes(site_copy_pace),
            policy.feature_level,
            dns_name.as_deref().unwrap_or(NO_NAME)
        ),
    )
}
