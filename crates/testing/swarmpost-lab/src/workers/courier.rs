//! Carries the requests that prepare a run, through real onions, for any number of people at once.
//!
//! It has threads of its own, since a few mailboxes may need a gigabyte sealed.

use std::{
    collections::HashMap,
    num::NonZero,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Context, Result, bail};
use futures_util::{StreamExt, future::ready, stream};
use rand::{
    RngExt,
    seq::{IndexedRandom, IteratorRandom},
};
use swarmpost_base::{SigningKey, system_random};
use swarmpost_link::{Dialer, GuardEvent, GuardLink};
use swarmpost_map::{Duty, Map, Pass};
use swarmpost_onion::{Hop, Path};
use swarmpost_wire::{
    link::{Down, Hello, LinkId, StreamId},
    mail::{Op, Reply, Request},
};
use tokio::{
    runtime::{self, Runtime},
    sync::{Semaphore, mpsc},
    time::{Instant, sleep, timeout},
};

use super::witness::STALL_SECONDS;
use crate::lock;

const THREADS_MAX: usize = 8;
const LINKS_PER_DUTY: usize = 8;
/// Fewer than a guard allows.
const STREAMS_PER_LINK: usize = 64;
const IN_A_ROW_MAX: usize = 16;
const SILENCE_MAX: Duration = Duration::from_secs(15);
const RETRY_SECONDS_MAX: f64 = 0.5;

/// Ends its threads, and with them its links, when it is dropped.
pub struct Depot {
    runtime: Option<Runtime>,
    courier: Arc<Courier>,
}

pub struct Courier {
    map: Arc<Map>,
    pass: Pass,
    /// For sends, and for reads.
    lines: [[Line; LINKS_PER_DUTY]; 2],
    streams_total: AtomicU64,
}

struct Line {
    room: Semaphore,
    link: Mutex<Option<(Arc<GuardLink>, Listeners)>>,
}

type Way<'a> = (&'a Line, Path);

/// `None` once the link has ended.
type Listeners = Arc<Mutex<Option<HashMap<StreamId, mpsc::UnboundedSender<Down>>>>>;

impl Depot {
    pub fn open(map: Arc<Map>, pass: Pass) -> Result<Self> {
        let threads = std::thread::available_parallelism().map_or(1, NonZero::get).min(THREADS_MAX);
        let runtime = runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()?;
        let line = |_| Line { room: Semaphore::new(STREAMS_PER_LINK), link: Mutex::default() };
        let lines = [(); 2].map(|()| std::array::from_fn(line));
        Ok(Self {
            runtime: Some(runtime),
            courier: Arc::new(Courier { map, pass, lines, streams_total: 0.into() }),
        })
    }

    /// Starts `errand` on the depot's threads at once.
    pub fn run<
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
        E: FnOnce(Arc<Courier>) -> F,
    >(
        &self,
        errand: E,
    ) -> impl Future<Output = Result<T>> + use<T, F, E> {
        let task = self.runtime.as_ref().expect("it is open").spawn(errand(self.courier.clone()));
        async { task.await? }
    }
}

impl Drop for Depot {
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

impl Courier {
    /// Asks until the request has been carried out. Returns its replies, and how many onions that took.
    pub async fn ask(&self, request: &Request, key: Option<&SigningKey>) -> Result<(Vec<Reply>, u32)> {
        let (began, mut attempts) = (Instant::now(), 0);
        loop {
            attempts += 1;
            match async { self.attempt(&self.way(request, attempts == 1)?, request, key).await }.await {
                Ok(replies) => return Ok((replies, attempts)),
                Err(error) if began.elapsed().as_secs_f64() > STALL_SECONDS => {
                    return Err(error.context("the network takes no more of what a run begins with"));
                }
                Err(_) => {
                    let wait = RETRY_SECONDS_MAX * rand::rng().random::<f64>();
                    sleep(Duration::from_secs_f64(wait)).await;
                }
            }
        }
    }

    /// Has `requests` carried out in their order, where one that comes too early is refused. They follow each other
    /// closely on one way, which seldom reorders them. A large record would otherwise take hundreds of round trips.
    pub async fn ask_in_order(&self, mut requests: &[Request], key: &SigningKey) -> Result<()> {
        while let [first, rest @ ..] = requests {
            self.ask(first, Some(key)).await?;
            let way = self.way(first, true)?;
            let attempts = Vec::from_iter(rest.iter().map(|request| self.attempt(&way, request, Some(key))));
            let outcomes = stream::iter(attempts).buffered(IN_A_ROW_MAX);
            requests = &rest[outcomes.take_while(|outcome| ready(outcome.is_ok())).count().await..];
        }
        Ok(())
    }

    fn way(&self, request: &Request, is_first: bool) -> Result<Way<'_>> {
        let line = self.lines[usize::from(request.op.is_read())].choose(&mut rand::rng());
        line.zip(self.path(request, is_first)).context("the map offers no path")
    }

    async fn attempt(
        &self,
        (line, path): &Way<'_>,
        request: &Request,
        key: Option<&SigningKey>,
    ) -> Result<Vec<Reply>> {
        let _room = line.room.acquire().await?;
        let (stream, is_read) =
            (StreamId(self.streams_total.fetch_add(1, Relaxed) + 1), request.op.is_read());
        let paths = std::slice::from_ref(path);
        let (onion, mut reader) = swarmpost_onion::seal(request, key, paths, false, &mut system_random())?;
        let (link, listeners) = self.link(line, if is_read { Duty::Read } else { Duty::Send })?;
        let (listener, mut heard) = mpsc::unbounded_channel();
        lock(&listeners).as_mut().context("the link has ended")?.insert(stream, listener);
        link.open(stream, onion);
        let wants_one = matches!(&request.op, Op::Fetch(fetch) if fetch.limit == Some(1));
        let answer = async {
            let mut replies = Vec::new();
            loop {
                match timeout(SILENCE_MAX, heard.recv()).await?.context("the link has ended")? {
                    Down::Reply { route, sealed, .. } => replies.extend(reader.read(route, &sealed)?),
                    Down::Broken(breakage) => bail!("{breakage:?}"),
                    _ => continue,
                }
                match replies.last() {
                    Some(Reply::Sent { rest: None, .. } | Reply::RecordPut | Reply::Part { .. }) => {
                        return Ok(replies);
                    }
                    Some(Reply::Page(page)) if page.end || wants_one && !page.items.is_empty() => {
                        return Ok(replies);
                    }
                    Some(Reply::Record(page)) if page.end => return Ok(replies),
                    Some(Reply::Page(_) | Reply::Record(_)) | None => {}
                    Some(other) => bail!("{other:?}"),
                }
            }
        };
        let answer = answer.await.inspect_err(|_| link.cancel(stream));
        lock(&listeners).as_mut().and_then(|listeners| listeners.remove(&stream));
        answer
    }

    fn path(&self, request: &Request, is_first: bool) -> Option<Path> {
        let (map, random) = (&self.map, &mut rand::rng());
        let shard = map.shard_of(&request.mailbox);
        let member =
            if is_first { map.placement(shard).leader } else { *map.members(shard).choose(random)? };
        let (middle, _) = map.relays_with(Duty::Middle).choose(random)?;
        Some(Path { middle: Hop::from_map(map, middle)?, member: Hop::from_map(map, member)? })
    }

    /// The line's link, which is dialled if there is none.
    fn link(&self, line: &Line, duty: Duty) -> Result<(Arc<GuardLink>, Listeners)> {
        let mut held = lock(&line.link);
        if let Some(link) = held.as_ref().filter(|(_, listeners)| lock(listeners).is_some()) {
            return Ok(link.clone());
        }
        let (_, guard) =
            self.map.relays_with(duty).choose(&mut rand::rng()).context("the map has no guard")?;
        let (events, mut heard) = mpsc::channel(4 * STREAMS_PER_LINK);
        let hello = Hello { pass: self.pass, duty, map_version: None, is_returning: false };
        let link = Dialer::default().dial(LinkId(0), guard.contact, hello, events);
        let listeners: Listeners = Arc::new(Mutex::new(Some(HashMap::new())));
        let link = held.insert((Arc::new(link), listeners.clone())).clone();
        tokio::spawn(async move {
            while let Some((_, event)) = heard.recv().await {
                match event {
                    GuardEvent::Down(stream, down) => {
                        lock(&listeners).as_ref().and_then(|all| all.get(&stream)?.send(down).ok());
                    }
                    GuardEvent::Closed(_) => break,
                    _ => {}
                }
            }
            lock(&listeners).take();
        });
        Ok(link)
    }
}
