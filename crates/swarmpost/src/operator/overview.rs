//! The status for commands that only look, which must answer while the directory has no leader too.

use std::time::{Duration, Instant};

use swarmpost_base::NodeId;
use swarmpost_directory::admin::{AdminError, Request, Response, Status};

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
    look.await
}

/// The nodes that keep turning requests away. Only a leader knows, and one of release 0.3.0 refuses the question.
pub async fn overloaded(session: &mut Session, status: &Status) -> anyhow::Result<Vec<NodeId>> {
    if status.leaderless {
        return Ok(Vec::new());
    }
    let look =
        session.persist(Exit::Unreachable, async |operator| match operator.ask(&Request::Overloaded).await {
            Ok(Response::Overloaded(nodes)) => Ok(nodes),
            Ok(_) | Err(AdminError::Refused(_)) => Ok(Vec::new()),
            Err(error) => Err(error),
        });
    look.await
}
