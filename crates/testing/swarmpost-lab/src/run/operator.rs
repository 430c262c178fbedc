//! The lab as the network's operator: it admits and retires nodes, and follows the signed map.

use std::{cell::RefCell, io, rc::Rc, sync::Arc, time::Duration};

use anyhow::{Context as _, Result, bail};
use swarmpost_base::SigningKey;
use swarmpost_directory::admin::{self, AdminError, Request, Response};
use swarmpost_map::{Contact, Genesis, Network};
use tokio::{
    task::spawn_local,
    time::{Instant, sleep, timeout},
};

use super::Clock;

const RETRY_WAIT: Duration = Duration::from_millis(200);
/// A paused directory node takes a connection and says nothing.
const LOOK_TIMEOUT: Duration = Duration::from_secs(2);
/// A node that is cut off answers with an old map, so after this many looks the next node is asked.
const LOOKS_PER_NODE: u32 = 8;
/// How long stragglers are waited for once the network serves.
const READY_GRACE: Duration = Duration::from_secs(45);
/// Longer than the gap between two versions of the largest fleet's map.
const SETTLED_AFTER: Duration = Duration::from_secs(3);
const SETTLING_LOOKS_MAX: u32 = 10;

pub struct Operator {
    key: SigningKey,
    directory: RefCell<Vec<Contact>>,
    /// Never empty.
    versions: RefCell<Vec<(f64, Arc<Network>)>>,
}

impl Operator {
    pub fn new(key: SigningKey, genesis: &Genesis) -> Rc<Self> {
        let blank = Arc::new(genesis.blank());
        Rc::new(Self { key, directory: genesis.directory().into(), versions: vec![(f64::MIN, blank)].into() })
    }

    /// The newest network seen.
    pub fn network(&self) -> Arc<Network> {
        self.versions.borrow().last().expect("it is never empty").1.clone()
    }

    /// Each version seen, and when.
    pub fn versions(&self) -> Vec<(f64, Arc<Network>)> {
        self.versions.borrow().clone()
    }

    /// Looks for a newer network every `period` from now on.
    pub fn follow(self: Rc<Self>, clock: Clock, period: Duration, keep_old: bool) {
        spawn_local(async move {
            let mut directory = self.directory.borrow().clone();
            for look in 1_u32.. {
                let known = self.network();
                let call = |contact, bytes| {
                    let answer = timeout(LOOK_TIMEOUT, swarmpost_net::call(&self.key, contact, bytes));
                    async { answer.await.map_err(io::Error::from)? }
                };
                let answer =
                    admin::ask(&mut directory, &Request::Network { from_version: known.version }, call).await;
                if let Ok(Response::Network(Some(update))) = answer
                    && let Ok(Some(newer)) = known.updated(&update)
                {
                    let mut versions = self.versions.borrow_mut();
                    versions.retain(|_| keep_old);
                    versions.push((clock.now(), Arc::new(newer)));
                }
                directory.rotate_left(usize::from(look % LOOKS_PER_NODE == 0));
                sleep(period).await;
            }
        });
    }

    /// Asks until the directory answers or refuses.
    pub async fn insist(&self, request: &Request) -> Result<Response> {
        loop {
            match self.ask(request).await {
                Err(AdminError::Unavailable(_)) => sleep(RETRY_WAIT).await,
                answer => return Ok(answer?),
            }
        }
    }

    /// Waits until every node is ready, or most are and the rest are overdue. Returns how many are not.
    pub async fn wait_until_serving(&self, limit: Duration) -> Result<usize> {
        let (began, mut serving_since) = (Instant::now(), None);
        loop {
            let trouble = match self.ask(&Request::Status).await {
                Ok(Response::Status(status)) => {
                    let overdue = status.serving
                        && serving_since.get_or_insert_with(Instant::now).elapsed() > READY_GRACE;
                    if status.ready || overdue {
                        return Ok(status.nodes.iter().filter(|node| !node.ready).count());
                    }
                    let leaderless = status.shards.iter().filter(|shard| shard.leader.is_none()).count();
                    status.founding_waits_for.unwrap_or(format!("{leaderless} shards have no leader"))
                }
                Ok(_) => "the directory's answer is not a status".into(),
                Err(error) => error.to_string(),
            };
            if began.elapsed() > limit && serving_since.is_none_or(|since| since.elapsed() > READY_GRACE) {
                bail!("the network does not serve after {} s: {trouble}", limit.as_secs());
            }
            sleep(RETRY_WAIT).await;
        }
    }

    /// Waits until nothing moves, every copy is current, and every shard has the leader that the map prefers.
    pub async fn wait_until_calm(&self, limit: Duration) -> Result<()> {
        let is_calm = |status: &admin::Status| {
            let map = &self.network().map;
            let is_led = |it: &admin::ShardStatus| {
                it.leader == map.shards.get(it.shard.0 as usize).map(|it| it.leader)
            };
            crate::cost::is_calm(status) && status.shards.iter().all(is_led)
        };
        let waiting = async {
            while !matches!(self.ask(&Request::Status).await, Ok(Response::Status(status)) if is_calm(&status))
            {
                sleep(RETRY_WAIT * 5).await;
            }
        };
        timeout(limit, waiting)
            .await
            .with_context(|| format!("the network is not calm after {} s", limit.as_secs()))
    }

    /// Returns whether the workers' map has stopped changing. A swarm that restarts all at once begins an epoch in each shard.
    pub async fn wait_until_settled(&self) -> bool {
        for _ in 0..SETTLING_LOOKS_MAX {
            let before = self.network().map.version;
            sleep(SETTLED_AFTER).await;
            if self.network().map.version == before {
                return true;
            }
        }
        false
    }

    async fn ask(&self, request: &Request) -> Result<Response, AdminError> {
        let mut directory = self.directory.borrow().clone();
        let network = self.network();
        let request = request.warranted(&self.key, &network.map.salt, &network);
        let answer = admin::ask(&mut directory, &request, |contact, bytes| {
            swarmpost_net::call(&self.key, contact, bytes)
        })
        .await;
        self.directory.replace(directory);
        answer
    }
}
