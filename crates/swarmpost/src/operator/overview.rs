//! The status for commands that only look, which must answer while the directory has no leader too.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use swarmpost_base::{NodeId, PublicKey};
use swarmpost_directory::admin::{AdminError, Request, Response, Status};
use swarmpost_map::{Host, NodeCard};

use super::session::Session;
use crate::exit::Exit;

/// An election is over by now, if it can succeed at all.
const LEADER_WAIT: Duration = Duration::from_secs(6);

/// By fresh reports.
pub async fn status(session: &mut Session) -> anyhow::Result<Status> {
    match glance(session).await? {
        status if status.leaderless => Ok(status),
        _ => session.status().await,
    }
}

/// By the leader's latest reports, or else by a roll call that any directory node holds.
pub async fn glance(session: &mut Session) -> anyhow::Result<Status> {
    let (start, patience) = (Instant::now(), LEADER_WAIT.min(session.timeout / 3));
    let look = session.persist(Exit::Unreachable, async |operator| match operator.status().await {
        Err(AdminError::Unavailable(_)) if start.elapsed() > patience => {
            operator.ask_status(&Request::Survey).await
        }
        answer => answer,
    });
    let mut status = look.await?;
    if session.is_monitor() {
        session.keep_up_with_directory(&status).await;
    }
    let hosts = status.nodes.iter_mut().map(|node| (node.key, &mut node.host));
    name_hosts(hosts.collect(), &session.operator.genesis.nodes);
    Ok(status)
}

/// A map of release 0.1.0 has no names for hosts, and only a leader adds them. The `first` cards have most.
fn name_hosts(mut hosts: Vec<(PublicKey, &mut String)>, first: &[NodeCard]) {
    let mut names = BTreeMap::new();
    for (key, host) in hosts.iter().filter(|(_, host)| host.starts_with(Host::NAMELESS)) {
        let card = first.iter().find(|card| card.contact.key == *key);
        names.extend(card.map(|card| (host.to_string(), &card.host)));
    }
    for (_, host) in &mut hosts {
        if let Some(name) = names.get(*host) {
            host.clone_from(name);
        }
    }
}

/// The nodes that keep turning requests away. Only a leader knows.
pub async fn overloaded(session: &mut Session, status: &Status) -> anyhow::Result<Vec<NodeId>> {
    if status.leaderless {
        return Ok(Vec::new());
    }
    let look =
        session.persist(Exit::Unreachable, async |operator| match operator.ask(&Request::Overloaded).await {
            Ok(Response::Overloaded(nodes)) => Ok(nodes),
            Ok(_) => Err(AdminError::Unavailable("its answer makes no sense".to_owned())),
            Err(error) => Err(error),
        });
    look.await
}

#[cfg(test)]
mod tests {
    use swarmpost_map::{Contact, NodeRole};

    use super::*;

    #[test]
    fn a_nameless_host_is_called_as_its_first_card_calls_it() {
        let key = |number| PublicKey([number; 32]);
        let contact = |number| Contact { key: key(number), address: ([127, 0, 0, 1], 1).into() };
        let first =
            [(1, "d1"), (4, "old")].map(|(of, host)| NodeCard::new(NodeRole::Storage, host, contact(of)));
        let mut hosts = ["recovered:h1", "recovered:h1", "recovered:h2", "renamed"].map(String::from);
        name_hosts((1..).map(key).zip(&mut hosts).collect(), &first);
        assert_eq!(hosts, ["d1", "d1", "recovered:h2", "renamed"]);
    }
}
