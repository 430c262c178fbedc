//! Reading some of the stock through onions, which shows that members serve what their logs hold.

use std::{sync::Arc, time::Duration};

use anyhow::{Context as _, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, future::try_join_all, stream};
use rand::RngExt;
use swarmpost_base::{MailboxId, SigningKey};
use swarmpost_wire::mail::{Cursor, Fetch, Item, ItemKind, Op, PartRange, Reply, Request};

use super::Stock;
use crate::{
    first_map::first_map,
    run::Context,
    workers::{Courier, Depot},
};

const MESSAGES_MAX: usize = 10_000;
const AT_ONCE: usize = 512;

/// Reads the same number of each shard's messages that cannot have expired after `elapsed`. Returns how many in all.
pub async fn read(context: &Context, stock: Arc<Stock>, elapsed: Duration) -> Result<usize> {
    let invite = context.genesis.invite(&context.operator);
    let map = first_map(&invite).await?;
    let depot = Depot::open(map.map().context("a relay gave an empty map")?.clone(), invite.pass)?;
    let (seed, each) = (context.plan.seed, MESSAGES_MAX.div_ceil(stock.shards().count()));
    let of_shard = |shard: swarmpost_base::ShardId| {
        let stock = stock.clone();
        depot.run(move |courier| async move {
            let waiting = || stock.messages(shard).filter(|message| message.age + elapsed < stock.retention);
            let (share, mut random) =
                (each as f64 / waiting().count() as f64, seed.random("sample", shard.0 as usize));
            let (mut cursors, mut chosen) = (std::collections::BTreeMap::new(), Vec::new());
            for message in stock.messages(shard) {
                let cursor = cursors.insert(message.mailbox, message.cursor()).unwrap_or_default();
                if message.age + elapsed < stock.retention && random.random_bool(share.min(1.0)) {
                    chosen.push((message, cursor));
                }
            }
            let reads =
                chosen.iter().map(|(it, cursor)| check(&courier, it.mailbox, it.owner, *cursor, it.items()));
            // The courier's links limit how many go at once.
            try_join_all(Vec::from_iter(reads)).await?;
            Ok(chosen.len())
        })
    };
    let counts = stream::iter(stock.shards()).map(of_shard).buffer_unordered(AT_ONCE);
    counts.try_fold(0, async |all, count| Ok(all + count)).await
}

async fn check(
    courier: &Courier,
    mailbox: MailboxId,
    key: &SigningKey,
    cursor: Cursor,
    stored: Vec<Item>,
) -> Result<()> {
    let (id, mut read) = (stored[0].id, Vec::new());
    let parts = (0..stored.len() as u16 - 1)
        .map(|first| Op::Parts(vec![PartRange { id, first, count: 1, skip_bytes: 0 }]));
    for op in parts.chain([Op::Fetch(Fetch { cursor, limit: Some(1), ..Fetch::default() })]) {
        for reply in courier.ask(&Request { mailbox, op }, Some(key)).await?.0 {
            match reply {
                Reply::Page(page) => read.extend(page.items),
                Reply::Part { id, index, body } => {
                    read.extend(body.map(|body| Item { id, kind: ItemKind::Part { index }, body }))
                }
                _ => {}
            }
        }
    }
    ensure!(
        read == stored,
        "message {} of a mailbox's stock is not served as it was stored",
        cursor.number + 1
    );
    Ok(())
}
