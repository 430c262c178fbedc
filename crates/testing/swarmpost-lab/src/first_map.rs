//! Gets the workers' map from a relay, as a new client would.

use std::time::Duration;

use anyhow::{Context, Result};
use swarmpost_link::{Dialer, GuardEvent};
use swarmpost_map::{Duty, Invite, WorkerMap};
use swarmpost_wire::link::{Hello, LinkId, Notice};
use tokio::{
    sync::mpsc,
    time::{sleep, timeout},
};

const RELAY_TIMEOUT: Duration = Duration::from_secs(10);
const TRIES_MAX: usize = 30;

pub async fn first_map(invite: &Invite) -> Result<WorkerMap> {
    let mut map = WorkerMap::invited(invite);
    for relay in invite.relays.iter().map(|relay| relay.contact).cycle().take(TRIES_MAX) {
        let (events, mut heard) = mpsc::channel(8);
        let _link = Dialer::default().dial(
            LinkId(0),
            relay,
            Hello { pass: invite.pass, duty: Duty::Read, map_version: Some(0), is_returning: false },
            events,
        );
        while let Ok(Some((_, event))) = timeout(RELAY_TIMEOUT, heard.recv()).await {
            if let GuardEvent::Notice(Notice::Map(update)) = event
                && map.apply(&update)?
            {
                return Ok(map);
            }
        }
        sleep(Duration::from_millis(500)).await;
    }
    None.context("no relay in the invite gave a map")
}
