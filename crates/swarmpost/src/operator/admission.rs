//! `network admit` and `network renumber`.

use std::collections::BTreeMap;

use serde_json::json;
use swarmpost_directory::admin::{CARDS_MAX, Request, Response};
use swarmpost_directory::check_cards;
use swarmpost_map::{Departure, Duty, Network, NodeCard, NodeRole, Renumbering, Roster};
use swarmpost_node::files::NETWORK_FILE;
use tokio::task::JoinSet;

use super::session::{self, Session};
use super::{cards::Cards, words};
use crate::{exit::Exit, output::Output};

const CALLS_AT_ONCE: usize = 64;

pub async fn admit(
    mut session: Session,
    source: &Cards,
    duty: Option<Duty>,
    output: Output,
) -> anyhow::Result<()> {
    let cards = source.read()?;
    // One of them may lead already, and the others know only its former address.
    session.operator.expect_moves(cards.iter().map(|card| card.contact));
    admit_cards(&mut session, source, cards, duty, output).await
}

pub async fn admit_cards(
    session: &mut Session,
    source: &Cards,
    mut cards: Vec<NodeCard>,
    duty: Option<Duty>,
    output: Output,
) -> anyhow::Result<()> {
    session.merge(Exit::Unreachable).await?;
    let before = session.network().await?;
    cards.retain(|card| {
        let Some(departure) = before.roster.departure(card.contact.key) else { return true };
        let how = if departure == Departure::Evicted { "evicted" } else { "retired" };
        output.notice(
            "passed_over",
            &json!({ "host": card.host, "address": card.contact.address, "reason": how }),
            format!(
                "Passed over the {} node on {}, {}: it has been {how}. A new node there needs a new key and an empty data folder.",
                card.role, card.host, card.contact.address
            ),
        );
        false
    });
    let serials: BTreeMap<_, _> =
        before.roster.nodes.values().map(|record| (record.contact.key, record.serial)).collect();
    let is_news =
        |card: &&NodeCard| serials.get(&card.contact.key).is_none_or(|serial| *serial < card.serial);
    source.check_addresses(&cards.iter().filter(is_news).cloned().collect::<Vec<_>>(), &before.roster)?;
    let mut nodes = Vec::new();
    for batch in cards.chunks(CARDS_MAX) {
        let request = duty
            .map_or_else(|| Request::Admit(batch.to_vec()), |duty| Request::AdmitAs(duty, batch.to_vec()));
        let Response::Admitted(admitted) = session.ask(request).await? else {
            anyhow::bail!("the directory's answer makes no sense");
        };
        nodes.extend(admitted);
    }
    // The folder learns of the nodes, and of the duties that the directory chose.
    session.merge(Exit::Unknown).await?;
    let after = session.noted_network().await?;
    nodes
        .into_iter()
        .zip(&cards)
        .try_for_each(|(node, card)| say_what_changed(node, card, &before, &after, output))?;
    if session.follow_directory(&after)? {
        output.note(format!(
            "{NETWORK_FILE} now lists today's directory. Give this copy to nodes that you set up later."
        ));
    }
    Ok(())
}

fn say_what_changed(
    node: swarmpost_base::NodeId,
    given: &NodeCard,
    before: &Network,
    after: &Network,
    output: Output,
) -> anyhow::Result<()> {
    let card =
        |roster: &Roster| roster.nodes.get(&node).map(|record| record.card(&roster.hosts[&record.host].name));
    let place = |card: &NodeCard| {
        let addresses: Vec<_> = card.addresses().map(|address| address.to_string()).collect();
        format!("{}, {}", card.host, addresses.join(" and "))
    };
    let (now, duty) = (card(&after.roster).unwrap_or_else(|| given.clone()), after.roster.duty(node));
    let what = format!(
        "{} on {}{}",
        now.role,
        place(&now),
        duty.map(|duty| format!(", as a {duty}")).unwrap_or_default()
    );
    let (change, text) = match card(&before.roster) {
        None => ("new", format!("Admitted {node}: {what}")),
        _ if !place(given).eq_ignore_ascii_case(&place(&now)) => (
            "older",
            format!(
                "Kept {node}: {what}. The card for {} is no newer. If the node is there now, delete the file `card` in its folder, and admit what `swarmpost config check` prints.",
                place(given)
            ),
        ),
        Some(old) if place(&old) != place(&now) => {
            ("updated", format!("Updated {node}: {what}; it was on {}", place(&old)))
        }
        Some(_) => ("unchanged", format!("Unchanged {node}: {what}")),
    };
    let NodeCard { role, host, contact, .. } = &now;
    let fields = json!({ "node": node, "role": role, "host": host, "address": contact.address, "duty": duty, "change": change });
    output.result("admitted", &fields, text)
}

/// Tells the nodes themselves, since the directory's may not find each other, and then the directory.
pub async fn renumber(mut session: Session, source: &Cards, output: Output) -> anyhow::Result<()> {
    let cards = source.read()?;
    source.check_addresses(&cards, &Roster::default())?;
    // Nodes keep to the list whatever the directory then says, so it is judged first, by the newest map that they have.
    if let Some(network) = newest_map(&session, &cards).await? {
        session.take_key_of(&network)?;
        let roster = network.roster;
        let is_news = |card: &&NodeCard| {
            let known = roster.nodes.values().find(|record| record.contact.key == card.contact.key);
            roster.departure(card.contact.key).is_none()
                && known.is_none_or(|known| known.serial < card.serial)
        };
        let news: Vec<_> = cards.iter().filter(is_news).cloned().collect();
        source.check_addresses(&news, &roster)?;
        check_cards(&roster, &session.facts.rulings(), &news)
            .map_err(|reason| Exit::Refused.because(reason))?;
    }
    let list = Renumbering::new(&session.operator.key, &session.operator.genesis.salt, &cards);
    let mut untold = Vec::new();
    for batch in cards.chunks(CALLS_AT_ONCE) {
        let mut calls = JoinSet::new();
        for card in batch {
            let (operator, contact, list) = (session.operator.clone(), card.contact, list.clone());
            calls.spawn(async move {
                operator
                    .renumber(contact, list)
                    .await
                    .map_err(|error| format!("{} ({error:#})", contact.address))
            });
        }
        untold.extend(calls.join_all().await.into_iter().filter_map(Result::err));
    }
    if untold.len() == cards.len() {
        return Err(Exit::Unreachable.because(format!("no node took the list: {}", words::some(&untold))));
    }
    if !untold.is_empty() {
        output.note(format!(
            "The directory will pass the list on to those that this machine could not tell: {}",
            words::some(&untold)
        ));
    }
    let moved = cards.iter().filter(|card| card.role == NodeRole::Directory).map(|card| card.contact);
    let known = session.operator.genesis.later_directory.clone();
    session.operator.learn_directory(moved.chain(known));
    session.write_network_file()?;
    admit_cards(&mut session, source, cards, None, output).await?;
    output.note(
        "Workers who know none of the guards' new addresses need the network's DNS name, or a new invite.",
    );
    Ok(())
}

/// By the first few of `cards`' nodes that answer.
async fn newest_map(session: &Session, cards: &[NodeCard]) -> anyhow::Result<Option<Network>> {
    let keys = session::keys_in(&session.folder)?;
    for batch in cards.chunks(CALLS_AT_ONCE) {
        let calls = batch.iter().map(|card| session::describe(keys.clone(), card.contact.address));
        let described = JoinSet::from_iter(calls).join_all().await.into_iter().flatten();
        let own = described.filter(|(genesis, _)| genesis.salt == session.operator.genesis.salt);
        let newest = own.filter_map(|(_, map)| map).max_by_key(|map| map.version);
        if newest.is_some() {
            return Ok(newest);
        }
    }
    Ok(None)
}
