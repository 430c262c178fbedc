//! The sealed locks that shards deposit here, in a file for each shard. Every directory node has its own, outside the log.

use std::{collections::BTreeMap, io, mem, sync::Arc};

use swarmpost_base::{NetworkId, NodeId, ShardId, codec};
use swarmpost_disk::{Disk, is_unreadable};
use swarmpost_service::{Context, Running};
use swarmpost_wire::deposits::{Change, Deposits, Slip, Stock};

const VERSION: u8 = 1;
/// About 4,000 locks. Those that are here may grow to twice this together.
const SHARD_BYTES_MAX: usize = 2 << 20;

type Answers = Vec<(NodeId, Slip<Stock>)>;

pub(crate) struct Vault {
    disk: Arc<dyn Disk>,
    /// A leader asks one question at a time, so only its last is awaited.
    asked: BTreeMap<(ShardId, NodeId), Slip<Change>>,
    job: Option<Running<Answers>>,
}

impl Vault {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self { disk, asked: BTreeMap::new(), job: None }
    }

    pub fn hear(&mut self, cx: &Context<'_>, from: NodeId, bytes: &[u8]) {
        if let Some(slip) = Slip::decode(bytes)
            && cx
                .network
                .roster
                .shards
                .get(slip.shard.0 as usize)
                .is_some_and(|plan| plan.holders.contains(&from))
        {
            self.asked.insert((slip.shard, from), slip);
        }
    }

    pub fn flush(&mut self, cx: &mut Context<'_>) {
        if let Some(answers) = self.job.as_mut().and_then(Running::take) {
            answers.into_iter().for_each(|(to, slip)| cx.send(to, slip.frame()));
            self.job = None;
        }
        if self.job.is_some() || self.asked.is_empty() {
            return;
        }
        let (disk, network, asked) =
            (self.disk.clone(), cx.network.map.network_id(), mem::take(&mut self.asked));
        let answer =
            move |((_, from), Slip { shard, ticket, body })| match change(&*disk, network, shard, body) {
                Ok(body) => Some((from, Slip { shard, ticket, body })),
                Err(error) => {
                    tracing::debug!(%shard, %error, "could not keep a shard's locks");
                    None
                }
            };
        self.job =
            Some(Running::start(cx.last_job, cx.out, || asked.into_iter().filter_map(answer).collect()));
    }
}

/// Blocks.
fn change(
    disk: &(dyn Disk + 'static),
    network: NetworkId,
    shard: ShardId,
    change: Change,
) -> io::Result<Stock> {
    let path = format!("deposits/{}", shard.0);
    // What is damaged is as good as missing. The shard's leader sees that, and deposits it again.
    let file = disk.read(&path).or_else(|error| if is_unreadable(&error) { Ok(None) } else { Err(error) })?;
    let stored =
        file.and_then(|bytes| codec::decode_versioned::<(NetworkId, Deposits)>(VERSION, &bytes).ok());
    let old = stored.filter(|(of, _)| *of == network).map(|(_, deposits)| deposits).unwrap_or_default();
    let mut deposits = old.clone();
    change.remove.iter().for_each(|one| _ = deposits.0.remove(one));
    let mut bytes = codec::encoded_len(&deposits);
    for one in change.add {
        if bytes < SHARD_BYTES_MAX || bytes < 2 * SHARD_BYTES_MAX && old.has_mailbox_of(&one) {
            bytes += codec::encoded_len(&one);
            deposits.0.insert(one);
        }
    }
    if deposits != old {
        disk.replace(&path, &codec::encode_versioned(VERSION, &(network, &deposits)))?;
    }
    Ok(Stock { is_full: codec::encoded_len(&deposits) >= SHARD_BYTES_MAX, deposits })
}
