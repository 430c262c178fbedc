//! Repeats a home's received texts until it holds so many messages, for timing commands. It needs no network.
//!
//! `cargo run --release --example grown_store -- HOME 1000000`, on a home that is used for nothing else.

use anyhow::{Context, ensure};
use swarmpost_base::{MessageId, WallTime};
use swarmpost_client::{Error, Home, StoreMode};

const ROWS_AT_ONCE: usize = 10_000;

fn main() -> anyhow::Result<()> {
    let (home, count) =
        std::env::args().nth(1).zip(std::env::args().nth(2)).context("give a home and a count")?;
    let store = Home::unlock(home, None)?.store(StoreMode::Scratch)?;
    let mut texts =
        store.read(WallTime(0), |tx| Ok::<_, Error>(tx.tables().messages().delivered_after(0, u32::MAX)?))?;
    let mut left = count.parse::<usize>()?.saturating_sub(texts.len());
    texts.retain(|listed| matches!(listed.record.body, swarmpost_store::Body::Chat { parts: None, .. }));
    ensure!(!texts.is_empty(), "the home has received no text");
    let mut texts = texts.iter().cycle();
    while left > 0 {
        store.write(WallTime(0), |tx| {
            let (messages, now) = (tx.tables().messages(), tx.tables().display().now(WallTime(0))?);
            for listed in texts.by_ref().take(left.min(ROWS_AT_ONCE)) {
                let (row, id) = (messages.next_row()?, MessageId(rand::random()));
                messages.add(
                    row,
                    now,
                    &listed.conversation,
                    &swarmpost_store::Record { id, ..listed.record.clone() },
                )?;
                messages.deliver(row)?;
            }
            Ok::<_, Error>(())
        })?;
        left = left.saturating_sub(ROWS_AT_ONCE);
    }
    Ok(())
}
