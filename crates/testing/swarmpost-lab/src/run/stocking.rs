//! One machine's part in writing a run's [stock](crate::stock), and in checking it.

use std::{path::Path, sync::Arc, time::Duration};

use anyhow::Result;
use futures_util::future::try_join_all;
use rustix::process::Signal;
use tokio::{task::spawn_blocking, time::sleep};

use super::{Hold, machine::Machine};
use crate::{
    checker::{Fact, Stage},
    stock::{self, Stock},
};

/// No fault's strike has this number.
const STRIKE: usize = usize::MAX;
const FOUNDING_LIMIT: Duration = Duration::from_secs(300);
/// Members read all of their logs to build their indexes.
const INDEXING_LIMIT: Duration = Duration::from_secs(3600);
/// Every machine hears of a stage within this.
const NEWS_SECONDS: f64 = 3.0;

impl Machine {
    /// Stops every node, fills its logs, and starts it again.
    pub async fn stock_disks(&self) -> Result<()> {
        let (context, feed) = (&self.context, &self.feed);
        if context.plan.scenario.stock.is_none() {
            return Ok(());
        } else if context.is_checker() {
            self.operator.wait_until_calm(FOUNDING_LIMIT).await?;
        }
        let quiet_at = feed.pass(Stage::Quiet).await?;
        // All at one moment and with no goodbye, or those that ran on would elect leaders, and their logs would differ.
        context.clock.wait_until(quiet_at + NEWS_SECONDS).await;
        self.nodes.values().try_for_each(|node| node.hold(STRIKE, Hold::Stopped))?;
        try_join_all(self.nodes.values().map(|node| node.stop(Signal::KILL))).await?;
        self.say("writing the stock");
        for starts in self.in_data_folders(stock::fill).await? {
            starts?.into_iter().for_each(|start| feed.tell(Fact::Stocked(start)));
        }
        self.nodes.values().try_for_each(|node| node.folder.reboot())?;
        feed.pass(Stage::Stocked).await?;
        self.say("letting members index the stock");
        self.nodes.values().try_for_each(|node| node.release(STRIKE))?;
        if context.is_checker() {
            // The directory's first answers are from before the stop.
            sleep(Duration::from_secs_f64(NEWS_SECONDS)).await;
            self.operator.wait_until_calm(INDEXING_LIMIT).await?;
        }
        Ok(())
    }

    pub async fn sample_stock(&self) {
        let Some(stock) = self.context.is_checker().then(|| self.stock()).flatten() else { return };
        // The reads themselves take time.
        let elapsed = self.elapsed() + stock.retention / 100;
        match stock::sample::read(&self.context, stock, elapsed).await {
            Ok(count) => self.feed.note(format!("{count} of the stock's messages were read through onions")),
            Err(error) => self.feed.problem(format!("{error:#}")),
        }
    }

    /// The nodes must have stopped.
    pub async fn audit_stock(&self) -> Result<()> {
        let elapsed = self.elapsed();
        for copies in self.in_data_folders(move |stock, data| stock::audit(stock, data, elapsed)).await? {
            match copies {
                Ok(copies) => copies.into_iter().for_each(|copy| self.feed.tell(Fact::Audited(copy))),
                Err(error) => self.feed.problem(format!("{error:#}")),
            }
        }
        Ok(())
    }

    fn stock(&self) -> Option<Arc<Stock>> {
        Stock::new(&self.context, &self.operator.network().map).map(Arc::new)
    }

    fn elapsed(&self) -> Duration {
        Duration::from_secs_f64(self.context.clock.now())
    }

    /// Does `work` for all of this machine's storage nodes side by side.
    async fn in_data_folders<T: Send + 'static>(
        &self,
        work: impl Fn(&Stock, &Path) -> T + Copy + Send + 'static,
    ) -> Result<Vec<T>> {
        let stores = Vec::from_iter(self.nodes.values().filter(|node| self.context.stores(node.index)));
        let Some(stock) = stores.first().and_then(|_| self.stock()) else { return Ok(Vec::new()) };
        let jobs = stores.iter().map(|node| {
            let (stock, data) = (stock.clone(), node.folder.data());
            spawn_blocking(move || work(&stock, &data))
        });
        Ok(try_join_all(jobs).await?)
    }
}
