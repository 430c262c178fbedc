//! Nodes' cards, as the operator gives them.

use std::collections::BTreeMap;
use std::{io, net::IpAddr, path::Path};

use anyhow::Context;
use clap::Args;
use swarmpost_map::{Host, NodeCard, NodeRole, Roster};
use swarmpost_node::files;

use crate::exit::Exit;

const CARD_PREFIX: &str = "swarmpost-card-";
const WORD_MAX: usize = 32;

#[derive(Args, Default)]
pub struct Cards {
    /// What `node init` printed, a file of such lines, a node's folder, or - for standard input
    #[arg(required = true, value_name = "CARDS")]
    cards: Vec<String>,
    /// Different hosts really do share an IP address, as behind one gateway
    #[arg(long)]
    shared_address: bool,
}

impl Cards {
    pub fn read(&self) -> anyhow::Result<Vec<NodeCard>> {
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

    pub fn check_addresses(&self, cards: &[NodeCard], roster: &Roster) -> anyhow::Result<()> {
        if self.shared_address {
            return Ok(());
        }
        check_apart(cards, roster).map_err(|trouble| {
            Exit::BadInput
                .because(format!("{trouble}, or add --shared-address if these are different machines"))
        })
    }
}

/// One machine under several names would pass for several failure domains, or for a relay and a store.
pub fn check_apart(cards: &[NodeCard], roster: &Roster) -> Result<(), String> {
    let mut known: BTreeMap<_, _> = roster
        .nodes
        .values()
        .map(|record| (record.contact.key, record.card(&roster.hosts[&record.host].name)))
        .collect();
    let is_as_known = |card: &NodeCard, ip| {
        let known = known.get(&card.contact.key).filter(|known| Host::same_name(&known.host, &card.host));
        known.is_some_and(|known| known.machines().any(|used| used == ip))
    };
    let claims = cards.iter().flat_map(|card| card.machines().map(move |ip| (card, ip)));
    let new: Vec<_> = claims.filter(|&(card, ip)| !is_as_known(card, ip)).collect();
    known.extend(cards.iter().map(|card| (card.contact.key, card.clone())));
    let mut hosts = BTreeMap::<IpAddr, Vec<&str>>::new();
    known
        .values()
        .for_each(|card| card.machines().for_each(|ip| hosts.entry(ip).or_default().push(&card.host)));
    for (card, ip) in new {
        let name = &card.host;
        let other = hosts.get(&ip).into_iter().flatten().find(|other| !Host::same_name(other, name));
        let has_relayed = || roster.hosts.values().any(|host| host.relayed_at.contains(&ip));
        let trouble = match other {
            Some(other) => {
                format!("hosts {other} and {name} are both at {ip}. Give one machine one name")
            }
            None if card.role == NodeRole::Storage && has_relayed() => {
                format!("{name} would store mail at {ip}, where a relay has been. Use another machine")
            }
            None => continue,
        };
        return Err(trouble);
    }
    Ok(())
}

/// A card runs from its prefix to the next one, so it may be wrapped. `#` starts a comment.
fn parse_cards(text: &str) -> Result<Vec<NodeCard>, String> {
    let lines = text.split(['\n', '\r']).flat_map(|line| line.split('#').next());
    // A heading or a prompt may come first, but no word in it is as long as a line of a card.
    let is_part_of_card = |word: &str| {
        word.len() >= WORD_MAX && word.chars().all(|letter| matches!(letter, 'a'..='z' | '2'..='7'))
    };
    let lead = lines.clone().collect::<Vec<_>>().join("\n").to_ascii_lowercase();
    let lead = lead.split_once(CARD_PREFIX).map_or("", |(lead, _)| lead);
    if lead.split(|letter: char| letter.is_whitespace() || letter == '-').any(is_part_of_card) {
        return Err(format!("card 1: its start is missing; a card begins with {CARD_PREFIX}"));
    }
    let text: String = lines.collect();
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
