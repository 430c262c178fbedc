//! `check`: a canary goes to every shard through real onions and is read back through another member.
//!
//! It builds its own onions rather than use the client, whose retries and spare routes would hide what it is looking for.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, bail};
use rand::seq::{IndexedRandom, IteratorRandom};
use serde_json::json;
use swarmpost_base::limits::HEAD_BYTES_MAX;
use swarmpost_base::padding::padded_len;
use swarmpost_base::{MailboxId, MessageId, NodeId, ShardId, SigningKey, SwarmId, system_random};
use swarmpost_link::{Dialer, GuardEvent, GuardLink};
use swarmpost_map::{Duty, Map, Pass, Relay};
use swarmpost_onion::{Hop, Path};
use swarmpost_wire::link::{Down, Hello, LinkId, Notice, StreamId, duty_of};
use swarmpost_wire::mail::{Fetch, Item, ItemKind, NotSaved, Op, Reply, Request};
use tokio::sync::{Semaphore, mpsc};
use tokio::task::JoinSet;

use super::{session::Session, words};
use crate::{exit::Exit, output::Output};

const SHARDS_AT_ONCE: usize = 64;
/// Each takes a new guard, middle and member, so that a node which is merely restarting fails no swarm.
const ATTEMPTS: u32 = 5;
/// Gaps grow from this, and add up to more than the five seconds that a saved message may take to be visible.
const RETRY_STEP: Duration = Duration::from_millis(200);
/// Other checks may be running, and still be looking for theirs.
const CANARIES_KEPT: u64 = 16;
const ONLY_LARGE_FAILED: &str =
    "a small message passed and a large one did not; check the MTU between these nodes";

pub async fn run(mut session: Session, output: Output) -> anyhow::Result<()> {
    let network = session.network().await?;
    if !network.roster.founded {
        return Err(Exit::Unhealthy.because("the network is not founded yet; see `swarmpost network status`"));
    }
    let pass = session.operator.newest_pass(&network);
    let mut prober = Prober { map: network.map, pass, patience: session.timeout / ATTEMPTS };
    let silent_relays = prober.drop_silent_relays().await;
    if !silent_relays.is_empty() {
        let text = format!("- relays that let no worker in: {}", words::some(&silent_relays));
        output.result("relays_silent", &json!({ "nodes": silent_relays }), text)?;
    }
    let prober = Arc::new(prober);
    let turns = Arc::new(Semaphore::new(SHARDS_AT_ONCE));
    let mut failures = BTreeMap::<SwarmId, Arc<OnceLock<String>>>::new();
    let mut probes = JoinSet::new();
    for (shard, key) in canary_keys(&prober.map, &session.operator.key) {
        let swarm = prober.map.placement(shard).swarm;
        let is_swarms_first = !failures.contains_key(&swarm);
        let failure = failures.entry(swarm).or_default().clone();
        let (prober, turns) = (prober.clone(), turns.clone());
        probes.spawn(async move {
            let _turn = turns.acquire().await;
            // One shard fails its swarm, and a dead swarm's others would each wait out five attempts.
            if failure.get().is_some() {
                return None;
            }
            let probes = async {
                let wait = prober.probe(&key, padded_len(1), CANARIES_KEPT).await?;
                if is_swarms_first {
                    prober
                        .probe(&prober.new_mailbox_in(swarm), HEAD_BYTES_MAX, 0)
                        .await
                        .context(ONLY_LARGE_FAILED)?;
                }
                anyhow::Ok(wait)
            };
            probes.await.map_err(|error| failure.set(format!("{error:#} ({shard})"))).ok()
        });
    }
    let waits = probes.join_all().await.into_iter().flatten();
    let mut waits: Vec<_> = waits.map(|wait| wait.as_millis() as u64).collect();
    let (swarms, mut passed) = (failures.len(), failures.len());
    for (swarm, reason) in failures.iter().filter_map(|(swarm, failure)| Some((swarm, failure.get()?))) {
        passed -= 1;
        let fields = json!({ "swarm": swarm, "reason": reason });
        output.result("swarm_failed", &fields, format!("! {swarm}: {reason}"))?;
    }
    waits.sort_unstable();
    let (median, slowest) = (waits.get(waits.len() / 2), waits.last());
    let timing = median
        .zip(slowest)
        .map(|(median, slowest)| format!(" A send took {median} ms, and {slowest} ms at most."));
    output.result(
        "check",
        &json!({ "swarms": swarms, "passed": passed, "median_ms": median, "slowest_ms": slowest }),
        format!(
            "{} of {} saved a canary and gave it back.{}",
            passed,
            words::count(swarms, "swarm"),
            timing.unwrap_or_default()
        ),
    )?;
    match swarms - passed {
        0 => Ok(()),
        failed => Err(Exit::Unhealthy.because(format!("{} failed", words::count(failed, "swarm")))),
    }
}

/// A mailbox in each shard. They derive from the operator's key, so that repeated checks use the same few.
fn canary_keys(map: &Map, operator: &SigningKey) -> BTreeMap<ShardId, SigningKey> {
    let mut keys = BTreeMap::new();
    let mut seeds =
        blake3::Hasher::new_derive_key("swarmpost canary 1").update(operator.seed()).finalize_xof();
    while keys.len() < map.shards.len() {
        let mut seed = [0; 32];
        seeds.fill(&mut seed);
        let key = SigningKey::from_seed(seed);
        keys.entry(map.shard_of(&MailboxId(key.public()))).or_insert(key);
    }
    keys
}

struct Prober {
    map: Map,
    pass: Pass,
    /// For one attempt.
    patience: Duration,
}

impl Prober {
    fn dial(&self, guard: &Relay) -> (GuardLink, mpsc::Receiver<(LinkId, GuardEvent)>) {
        let (sender, events) = mpsc::channel(16);
        let hello = Hello { pass: self.pass, duty: guard.duty, map_version: None, is_returning: false };
        (Dialer::default().dial(LinkId(0), guard.contact, hello, sender), events)
    }

    /// Dials every relay, and takes those that do not answer off the map, so that no swarm is blamed for them.
    async fn drop_silent_relays(&mut self) -> Vec<NodeId> {
        let mut dials = JoinSet::new();
        for (&node, relay) in &self.map.relays {
            let (link, mut events) = self.dial(relay);
            dials.spawn(tokio::time::timeout(self.patience, async move {
                let _link = link;
                while !matches!(
                    events.recv().await?.1,
                    GuardEvent::Notice(Notice::Welcome { .. } | Notice::WrongDuty)
                ) {}
                Some(node)
            }));
        }
        let welcoming: BTreeSet<_> = dials.join_all().await.into_iter().flatten().flatten().collect();
        self.map.relays.extract_if(.., |node, _| !welcoming.contains(node)).map(|(node, _)| node).collect()
    }

    /// A large canary needs one, or else it would make later fetches of small ones large.
    fn new_mailbox_in(&self, swarm: SwarmId) -> SigningKey {
        let mut random = system_random();
        let is_there =
            |key: &SigningKey| self.map.placement(self.map.shard_of(&MailboxId(key.public()))).swarm == swarm;
        std::iter::repeat_with(|| SigningKey::generate(&mut random))
            .find(is_there)
            .expect("the swarm has a shard")
    }

    /// How long the send took, connecting included.
    async fn probe(&self, key: &SigningKey, bytes: usize, kept: u64) -> anyhow::Result<Duration> {
        let mailbox = MailboxId(key.public());
        let shard = self.map.shard_of(&mailbox);
        let body: Vec<u8> = rand::random_iter().take(bytes).collect();
        let canary =
            Item { id: MessageId(rand::random()), kind: ItemKind::Head { parts: 0 }, body: body.into() };

        let saved = |replies: &[Reply]| match replies {
            [Reply::Sent { saved: 1, .. }] => Ok(()),
            [Reply::Sent { rest: Some(NotSaved::Refused(why)), .. }] => bail!("{why}"),
            _ => bail!("the swarm could not say that it was saved"),
        };
        let (writer, wait, ()) =
            self.insist(key, shard, None, Op::Send(vec![canary.clone()]), saved).await.context("send")?;

        let fetch = Fetch::default();
        let found = |replies: &[Reply]| {
            let tidy = replies.iter().find_map(|reply| match reply {
                Reply::Page(page) => {
                    let place = page.items.iter().position(|item| *item == canary)? as u64;
                    let through = (page.after + page.gone() + place).saturating_sub(kept);
                    Some(Op::Drop { through, cursor: page.cursor() })
                }
                _ => None,
            });
            tidy.context("the canary was saved but has not been served")
        };
        let (_, _, tidy) =
            self.insist(key, shard, Some(writer), Op::Fetch(fetch), found).await.context("fetch")?;

        // Dropping earlier checks' canaries keeps the next fetch short.
        self.insist(key, shard, None, tidy, |_| Ok(())).await.context("drop")?;
        Ok(wait)
    }

    /// Tries `op` through one member after another, apart from `avoid` if there is a choice, until `judge` accepts the replies.
    async fn insist<T>(
        &self,
        key: &SigningKey,
        shard: ShardId,
        avoid: Option<NodeId>,
        op: Op,
        judge: impl Fn(&[Reply]) -> anyhow::Result<T>,
    ) -> anyhow::Result<(NodeId, Duration, T)> {
        let request = Request { mailbox: MailboxId(key.public()), op };
        let mut members: Vec<_> =
            self.map.members(shard).sample(&mut rand::rng(), usize::MAX).copied().collect();
        // Just after a loss, the map may list only the member that goes on.
        if members.len() > 1 {
            members.retain(|member| Some(*member) != avoid);
        }
        let mut trouble = anyhow!("the swarm has no members");
        for (&member, attempt) in members.iter().cycle().zip(1..=ATTEMPTS) {
            tokio::time::sleep(RETRY_STEP * (attempt - 1).pow(2)).await;
            let draw = |duty| {
                self.map
                    .relays_with(duty)
                    .map(|(node, _)| node)
                    .choose(&mut rand::rng())
                    .with_context(|| format!("no {duty} answers"))
            };
            let (start, guard, middle) = (Instant::now(), draw(duty_of(&request.op))?, draw(Duty::Middle)?);
            let replies =
                tokio::time::timeout(self.patience, self.exchange(key, [guard, middle, member], &request))
                    .await;
            match replies.unwrap_or_else(|_| Err(anyhow!("no answer"))).and_then(|replies| judge(&replies)) {
                Ok(found) => return Ok((member, start.elapsed(), found)),
                Err(error) => {
                    trouble =
                        error.context(format!("attempt {attempt}, through {member}, by {guard} and {middle}"))
                }
            }
        }
        Err(trouble)
    }

    /// One onion.
    async fn exchange(
        &self,
        key: &SigningKey,
        [guard, middle, member]: [NodeId; 3],
        request: &Request,
    ) -> anyhow::Result<Vec<Reply>> {
        let (map, mut random) = (&self.map, system_random());
        let guard = &map.relays[&guard];
        let hop = |node| Hop::from_map(map, node).with_context(|| format!("{node} has no onion key"));
        let owner = request.op.is_owner_only().then_some(key);
        let path = Path { middle: hop(middle)?, member: hop(member)? };
        let (onion, mut reader) = swarmpost_onion::seal(request, owner, &[path], false, &mut random)?;

        let (link, mut events) = self.dial(guard);
        link.open(StreamId(0), onion);
        let (mut replies, at) = (Vec::new(), guard.contact.address);
        while !reader.ended() {
            match events.recv().await.context("the link ended")?.1 {
                GuardEvent::Down(_, Down::Reply { route, sealed, .. }) => {
                    replies.extend(reader.read(route, &sealed)?)
                }
                GuardEvent::Down(_, Down::Broken(why)) => {
                    bail!("the guard at {at} could not use {middle}: {why:?}")
                }
                GuardEvent::Notice(Notice::BadPass) => bail!("the guard at {at} refused the pass"),
                GuardEvent::Notice(Notice::NoLevel | Notice::OtherLevel(_)) => {
                    bail!("the guard at {at} runs another release than this program")
                }
                GuardEvent::Closed(error) => bail!("the guard at {at}: {error}"),
                _ => {}
            }
        }
        match replies.last() {
            Some(Reply::Declined(why)) => bail!("{why}"),
            _ => Ok(replies),
        }
    }
}
