//! Fills mailboxes before a run, through real onions, with clients that do nothing else.
//!
//! Mail arrives as it really does: one message at a time, with the mailboxes in random order. A client would batch two
//! messages for one mailbox, so each loader works in rounds that hold at most one for each.

use std::{collections::BTreeMap, rc::Rc};

use anyhow::{Result, ensure};
use futures_util::future::try_join_all;
use rand::{RngExt, seq::SliceRandom};

use super::{
    Site,
    device::{Device, Setup},
};
use crate::plan::{Mailbox, PlannedSend};

/// How many messages one loader keeps in its outbox.
const WINDOW_MESSAGES: usize = 64;

type Rounds = BTreeMap<usize, Vec<PlannedSend>>;

pub async fn load(site: &Rc<Site>, mailboxes: &[Mailbox]) -> Result<()> {
    let load = async |(number, rounds): (usize, Rounds)| {
        let mut device =
            Device::open(site.clone(), site.loader_name(number), &Setup::plain(site.loader(number)), true)?;
        for window in rounds.values().flat_map(|round| round.chunks(WINDOW_MESSAGES)) {
            window.iter().try_for_each(|send| device.send(send, Some(site.context.clock.now()), true))?;
            ensure!(device.witness.wait_for_outbox(0).await, "the network takes no more of the backlog");
            // A loader's store would otherwise keep a copy of everything.
            let saved = device.witness.take_saved();
            device.client.write(|tx| saved.iter().try_for_each(|&(row, _)| tx.delete(row)))?;
        }
        Ok(())
    };
    try_join_all(deal(site, mailboxes).into_iter().map(load)).await.map(drop)
}

/// Each loader's rounds. Every backlog is spread evenly over all the rounds, however short it is.
fn deal(site: &Site, mailboxes: &[Mailbox]) -> BTreeMap<usize, Rounds> {
    let plan = &site.context.plan;
    let random = &mut plan.seed.random("backlog order", site.process);
    let shape = |mailbox| (plan.backlog(mailbox).size_hint().0, site.correspondence.loaders(plan, mailbox));
    let shapes = Vec::from_iter(mailboxes.iter().map(|&mailbox| shape(mailbox)));
    let rounds = shapes.iter().map(|&(count, loaders)| count.div_ceil(loaders.max(1))).max().unwrap_or(0);
    let mut dealt = BTreeMap::<usize, Rounds>::new();
    for (&mailbox, (count, loaders)) in mailboxes.iter().zip(shapes) {
        let offset = random.random_range(0..rounds.max(1));
        for (place, send) in plan.backlog(mailbox).enumerate() {
            let round = (place * rounds + offset) / count;
            dealt.entry(place % loaders).or_default().entry(round).or_default().push(send);
        }
    }
    dealt.values_mut().flat_map(Rounds::values_mut).for_each(|round| round.shuffle(random));
    dealt
}
