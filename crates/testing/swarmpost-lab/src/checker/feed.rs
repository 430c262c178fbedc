//! One process's stream of facts to the checker. Each arrives once and in order, however often the connection breaks.

use std::{
    collections::VecDeque,
    io,
    net::SocketAddr,
    sync::{Arc, Mutex},
    time::Duration,
};

use anyhow::{Context as _, Result};
use rand::RngExt;
use swarmpost_history::Record;
use tokio::{
    net::TcpStream,
    sync::watch,
    task::spawn_local,
    time::{Instant, sleep, timeout},
};

use super::protocol::{Fact, Hello, Party, Stage, Tally, read_frame, write_frame};
use crate::{lock, run::Context};

const CHUNK_BYTES: usize = 256 << 10;
const SEND_PERIOD: Duration = Duration::from_millis(50);
const HEARTBEAT_TICKS: u32 = 20;
/// The checker sends a tally each second, so this much silence means a dead connection.
const SILENCE_MAX: Duration = Duration::from_secs(10);
/// A machine that is cut off keeps running for this many times the run's patience, so that it can come back.
const PATIENCES_ALONE: u32 = 5;

#[derive(Clone)]
pub struct Feed {
    queue: Arc<Mutex<Queue>>,
    tally: watch::Receiver<Tally>,
}

#[derive(Default)]
struct Queue {
    lines: Vec<u8>,
    /// Kept until the checker has them.
    facts: VecDeque<Fact>,
    /// The number of the first of those.
    first: u64,
}

impl Queue {
    fn seal_lines(&mut self) {
        if !self.lines.is_empty() {
            self.facts.push_back(Fact::Lines(std::mem::take(&mut self.lines).into()));
        }
    }
}

impl Feed {
    pub fn start(context: &Context, process: usize) -> Self {
        let party = Party { machine: context.brief.index, process };
        let hello = Hello {
            fingerprint: context.fingerprint(),
            party,
            boot: swarmpost_base::system_random().random(),
        };
        let (address, limit) =
            (context.brief.machines.checker_address(), context.brief.patience * PATIENCES_ALONE);
        let (tallies, tally) = watch::channel(Tally::default());
        let feed = Self { queue: Arc::default(), tally };
        let queue = feed.queue.clone();
        spawn_local(async move {
            let mut heard = Instant::now();
            while heard.elapsed() < limit {
                let _ = stream(address, &hello, &queue, &tallies, &mut heard).await;
                sleep(Duration::from_millis(500)).await;
            }
        });
        feed
    }

    pub fn record(&self, record: &Record) {
        let mut queue = lock(&self.queue);
        serde_json::to_writer(&mut queue.lines, record).expect("plain data always encodes");
        queue.lines.push(b'\n');
        if queue.lines.len() >= CHUNK_BYTES {
            queue.seal_lines();
        }
    }

    /// Records something that fails the run.
    pub fn problem(&self, text: String) {
        eprintln!("problem: {text}");
        self.record(&Record::Problem { text });
    }

    pub fn note(&self, text: String) {
        self.record(&Record::Note { text });
    }

    pub fn tell(&self, fact: Fact) {
        let mut queue = lock(&self.queue);
        queue.seal_lines();
        queue.facts.push_back(fact);
    }

    /// Says that this process has reached `stage`, waits until all have, and returns when that was.
    pub async fn pass(&self, stage: Stage) -> Result<f64> {
        self.tell(Fact::Reached(stage));
        self.wait_for(|tally| tally.stages.get(stage as usize).copied()).await
    }

    pub async fn wait_for<T>(&self, find: impl Fn(&Tally) -> Option<T>) -> Result<T> {
        let mut tally = self.tally.clone();
        let found = tally.wait_for(|tally| find(tally).is_some()).await.ok().and_then(|tally| find(&tally));
        found.context(
            "the checking machine does not answer, or was given another scenario, start or machine list",
        )
    }

    pub fn tally(&self) -> Tally {
        self.tally.borrow().clone()
    }
}

async fn stream(
    address: SocketAddr,
    hello: &Hello,
    queue: &Mutex<Queue>,
    tallies: &watch::Sender<Tally>,
    heard: &mut Instant,
) -> io::Result<()> {
    let connection = timeout(SILENCE_MAX, TcpStream::connect(address)).await??;
    connection.set_nodelay(true)?;
    let (mut reader, mut writer) = connection.into_split();
    write_frame(&mut writer, hello).await?;
    let mut next = lock(queue).first;
    let send = async {
        for tick in 0_u32.. {
            lock(queue).seal_lines();
            if tick % HEARTBEAT_TICKS == 0 {
                write_frame(&mut writer, &None::<(u64, Fact)>).await?;
            }
            let unsent = |next: &mut u64| {
                let queue = lock(queue);
                *next = queue.first.max(*next);
                queue.facts.get((*next - queue.first) as usize).cloned()
            };
            while let Some(fact) = unsent(&mut next) {
                write_frame(&mut writer, &Some((next, fact))).await?;
                next += 1;
            }
            sleep(SEND_PERIOD).await;
        }
        Ok(())
    };
    let receive = async {
        loop {
            let tally: Tally = timeout(SILENCE_MAX, read_frame(&mut reader)).await??;
            *heard = Instant::now();
            let mut queue = lock(queue);
            while queue.first < tally.received && queue.facts.pop_front().is_some() {
                queue.first += 1;
            }
            tallies.send_replace(tally);
        }
    };
    tokio::select! { ended = send => ended, ended = receive => ended }
}
