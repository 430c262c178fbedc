//! Which of a process's clients run on which threads.
//!
//! A whole member of staff takes in a changed book in one step of a tenth of a second or more. On the process's own thread
//! that would hold up a hundred thin workers, as no real device does. So whole workers among thin ones run apart.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use futures_util::{TryFutureExt, future::try_join_all};
use tokio::runtime::{Builder, Handle, Runtime};

use super::crowding::worst_turn_wait;
use crate::{plan::Population, process::pin_thread, run::Clock, scenario::Class};

const THREADS_APART_MAX: usize = 8;

pub struct Threads {
    /// By the name of each of the process's classes.
    runtimes: BTreeMap<String, Handle>,
    apart: Option<Runtime>,
}

impl Threads {
    /// Any that it starts keep to `cores`.
    pub fn new(people: &Population, workers: &[usize], cores: Option<Vec<usize>>) -> Result<Self> {
        let classes = || workers.iter().map(|&worker| people.class(worker));
        let imitated = BTreeSet::from_iter(classes().filter_map(|class| class.thin_of.as_ref()));
        let whole = classes().filter(|class| imitated.contains(&class.name)).count();
        let pin = move || {
            cores.iter().for_each(|cores| pin_thread(cores).expect("the lab may use these cores"));
        };
        let mut builder = Builder::new_multi_thread();
        // One more than there are clients, so that a link never waits for a step.
        builder.worker_threads(THREADS_APART_MAX.min(whole + 1)).on_thread_start(pin).enable_all();
        let apart = (whole > 0).then(|| builder.build()).transpose()?;
        let runtime = |name: &String| {
            let apart = apart.as_ref().filter(|_| imitated.contains(name));
            (name.clone(), apart.map_or_else(Handle::current, |apart| apart.handle().clone()))
        };
        Ok(Self { runtimes: classes().map(|class| runtime(&class.name)).collect(), apart })
    }

    /// Where the clients of `class` are to be opened.
    pub fn of(&self, class: &Class) -> &Handle {
        &self.runtimes[&class.name]
    }

    /// Starts to measure each class's [`worst_turn_wait`] on its own threads.
    pub fn turn_waits(
        &self,
        clock: Clock,
        from: f64,
        to: f64,
    ) -> impl Future<Output = Result<BTreeMap<String, f64>>> + use<> {
        let measure = |(class, runtime): (&String, &Handle)| {
            let (class, wait) = (class.clone(), runtime.spawn(worst_turn_wait(clock, from, to)));
            async { anyhow::Ok((class, wait.await?)) }
        };
        try_join_all(Vec::from_iter(self.runtimes.iter().map(measure))).map_ok(BTreeMap::from_iter)
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        self.apart.take().into_iter().for_each(Runtime::shutdown_background);
    }
}
