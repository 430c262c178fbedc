//! A network whose whole directory is gone. Swarms that have rebooted wait for its word, and take the operator's instead.

use std::collections::BTreeSet;

use swarmpost_base::NodeId;
use swarmpost_map::{Network, NodeRole};
use tokio::task::JoinSet;

use super::session::{self, Session};

/// Tells the storage nodes, if `lost` names every signer of the fleet's newest map. Returns how many took it, and of how many.
pub async fn release(session: &mut Session, lost: &[NodeId]) -> anyhow::Result<Option<(usize, usize)>> {
    let Some(network) = newest_map(session).await? else { return Ok(None) };
    if !network.signing_nodes().all(|signer| lost.contains(&signer)) {
        return Ok(None);
    }
    session.take_key_of(&network)?;
    let calls = JoinSet::from_iter(network.roster.with_role(NodeRole::Storage).map(|(_, record)| {
        let (operator, contact, version) = (session.operator.clone(), record.contact, network.version);
        async move { operator.declare_signers_lost(contact, version).await }
    }));
    let answers = calls.join_all().await;
    Ok(Some((answers.iter().filter(|took| **took).count(), answers.len())))
}

/// Asks every node that the folder knows of, and then every node that their maps name.
async fn newest_map(session: &Session) -> anyhow::Result<Option<Network>> {
    let (operator, mut newest) = (&session.operator, session.remembered()?.pop());
    let (keys, mut asked) = (session::keys_in(&session.folder)?, BTreeSet::new());
    loop {
        let first = operator.genesis.nodes.iter().map(|card| card.contact);
        let later = newest.iter().flat_map(|network| network.roster.nodes.values()).map(|node| node.contact);
        let unasked =
            first.chain(later).map(|contact| contact.address).filter(|address| asked.insert(*address));
        let calls = JoinSet::from_iter(unasked.map(|address| session::describe(keys.clone(), address)));
        if calls.is_empty() {
            return Ok(newest);
        }
        let described = calls.join_all().await.into_iter().flatten();
        let own = described.filter(|(genesis, _)| genesis.salt == operator.genesis.salt);
        newest = own.filter_map(|(_, network)| network).chain(newest).max_by_key(|network| network.version);
    }
}
