//! Adds texts of 5 to 30 words from a file to a home, for timing searches. It needs no network.
//!
//! `cargo run --release --example worded_store -- HOME 1000000 PROSE`, on a home that is used for nothing else.

use anyhow::{Context, bail};
use rand::{RngExt, SeedableRng};
use swarmpost_base::{MessageId, Random, WallTime};
use swarmpost_client::{Error, Home, StoreMode};
use swarmpost_store::{Body, Record};

const ROWS_AT_ONCE: usize = 10_000;

fn main() -> anyhow::Result<()> {
    let [_, home, count, prose] = &Vec::from_iter(std::env::args())[..] else {
        bail!("give a home, a count and a file")
    };
    let (prose, mut random) = (std::fs::read_to_string(prose)?, Random::seed_from_u64(1));
    let words = Vec::from_iter(prose.split_whitespace());
    let store = Home::unlock(home, None)?.store(StoreMode::Scratch)?;
    let mut first =
        store.read(WallTime(0), |tx| Ok::<_, Error>(tx.tables().messages().delivered_after(0, 1)?))?;
    let model = first.pop().context("the home has received no text")?;
    for _ in 0..count.parse::<usize>()?.div_ceil(ROWS_AT_ONCE) {
        store.write(WallTime(0), |tx| {
            let (messages, now) = (tx.tables().messages(), tx.tables().display().now(WallTime(0))?);
            for _ in 0..ROWS_AT_ONCE {
                let mut record = Record { id: MessageId(random.random()), ..model.record.clone() };
                if let Body::Chat { text, .. } = &mut record.body {
                    *text = words[random.random_range(0..words.len() - 30)..][..random.random_range(5..=30)]
                        .join(" ");
                }
                let row = messages.next_row()?;
                messages.add(row, now, &model.conversation, &record)?;
                messages.deliver(row)?;
            }
            Ok::<_, Error>(())
        })?;
    }
    Ok(())
}
