//! Fills mailboxes before a run, through real onions, with clients that do nothing else.

use std::{cell::RefCell, collections::VecDeque, rc::Rc};

use anyhow::{Result, ensure};
use futures_util::future::try_join_all;
use swarmpost_envelope::Identity;

use super::{
    Site,
    device::{Device, Setup},
};
use crate::plan::Mailbox;

/// Each has its own guard and its own share of that guard's limits.
const LOADERS_MAX: usize = 8;
const MESSAGES_PER_LOADER_MIN: usize = 200;
/// How many messages one loader keeps in its outbox.
const WINDOW_MESSAGES: usize = 256;
/// How many go to one mailbox in a row, so that they can travel as one batch.
const RUN_MESSAGES: usize = 32;

pub async fn load(site: &Rc<Site>, process: usize, mailboxes: &[Mailbox]) -> Result<()> {
    let plan = &site.context.plan;
    let total: usize = mailboxes.iter().map(|&mailbox| plan.backlog(mailbox).size_hint().0).sum();
    let backlogs = RefCell::new(VecDeque::from_iter(mailboxes.iter().map(|&mailbox| plan.backlog(mailbox))));
    let next_run = || loop {
        let mut backlog = backlogs.borrow_mut().pop_front()?;
        let run = Vec::from_iter(backlog.by_ref().take(RUN_MESSAGES));
        if !run.is_empty() {
            backlogs.borrow_mut().push_back(backlog);
            return Some(run);
        }
    };
    let load = async |number: usize| {
        let name = format!("loader-{}-{process}-{number}", site.context.brief.index);
        let setup = Setup::plain(Identity::from_seed(plan.seed.bytes(&name, 1)));
        let mut device = Device::open(site.clone(), name, &setup, true)?;
        while let Some(run) = next_run() {
            run.iter().try_for_each(|send| device.send(send, Some(site.context.clock.now()), true))?;
            tokio::task::yield_now().await;
            ensure!(
                device.witness.wait_for_outbox(WINDOW_MESSAGES - RUN_MESSAGES).await,
                "the network takes no more of the backlog"
            );
            // A loader's store would otherwise keep a copy of everything.
            let saved = device.witness.take_saved();
            device.client.write(|tx| saved.iter().try_for_each(|&(row, _)| tx.delete(row)))?;
        }
        ensure!(device.witness.wait_for_outbox(0).await, "the last of the backlog was never acknowledged");
        Ok(())
    };
    try_join_all((0..total.div_ceil(MESSAGES_PER_LOADER_MIN).min(LOADERS_MAX)).map(load)).await.map(drop)
}
