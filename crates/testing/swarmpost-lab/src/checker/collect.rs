//! The receiving end of every feed: it writes the history, and notices when all processes have passed a stage.

use std::{
    cell::RefCell,
    collections::{BTreeMap, HashMap},
    fs::File,
    io::{self, BufWriter, Write},
    rc::Rc,
    time::Duration,
};

use swarmpost_base::{MailboxId, NodeId};
use swarmpost_history::Record;
use tokio::{
    io::BufReader,
    net::TcpStream,
    sync::watch,
    time::{Instant, timeout},
};

use super::protocol::{Fact, Hello, Outage, Party, Stage, Tally, read_frame, write_frame};
use crate::{run::Context, stock::Copies};

const TALLY_PERIOD: Duration = Duration::from_secs(1);
const GUARDS_LISTED: usize = 256;

pub struct Collector {
    context: Rc<Context>,
    history: BufWriter<File>,
    /// The first error in writing the history.
    failure: Option<io::Error>,
    closed: bool,
    parties: BTreeMap<Party, Progress>,
    /// Facts received from each boot of each process.
    received: HashMap<u64, u64>,
    pub outages: Vec<Outage>,
    stock: Copies,
    pub paths: Vec<(String, MailboxId, swarmpost_map::Duty, [NodeId; 3], f64)>,
    pub tally: watch::Sender<Tally>,
}

struct Progress {
    reached: Option<Stage>,
    /// `None` if it is known to be dead.
    heard: Option<Instant>,
    guards: Vec<(NodeId, u32)>,
}

impl Collector {
    pub fn new(context: Rc<Context>, history: File) -> Self {
        let machines = context.brief.machines.count();
        let mut collector = Self {
            context,
            history: BufWriter::with_capacity(1 << 20, history),
            failure: None,
            closed: false,
            parties: BTreeMap::new(),
            received: HashMap::new(),
            outages: Vec::new(),
            stock: Copies::default(),
            paths: Vec::new(),
            tally: watch::Sender::default(),
        };
        (0..machines).for_each(|machine| _ = collector.progress(Party { machine, process: 0 }));
        collector
    }

    pub fn record(&mut self, record: &Record) {
        let mut line = serde_json::to_vec(record).expect("plain data always encodes");
        line.push(b'\n');
        self.write(&line);
    }

    /// Records the processes that never finished, and flushes the history.
    pub fn close(&mut self) -> io::Result<()> {
        let machines = &self.context.brief.machines;
        let lost = self.parties.iter().filter(|(_, progress)| progress.reached < Some(Stage::Finished));
        let lost: Vec<_> = lost
            .map(|(&Party { machine, process }, progress)| {
                let text = format!("machine {machine} ({})", machines.address(machine));
                // A machine that never started its workers is as bad as one whose workers were lost.
                let never_served = progress.reached < Some(Stage::Serving);
                if process > 0 || (never_served && machines.workers.contains(&machine)) {
                    Record::Problem {
                        text: format!("workers on {text} were lost, so the history is incomplete"),
                    }
                } else {
                    Record::Note { text: format!("{text} was lost: its nodes' costs are left out") }
                }
            })
            .collect();
        lost.iter().chain(&self.stock.verdict()).for_each(|record| self.record(record));
        self.closed = true;
        self.failure.take().map_or_else(|| self.history.flush(), Err)
    }

    /// Passes each stage that every process has reached, leaving out those that have been silent for too long.
    pub fn advance(&mut self) {
        self.excuse_workers_from_stocking();
        let patience = self.context.brief.patience;
        let living = self
            .parties
            .values()
            .filter(|progress| progress.heard.is_some_and(|heard| heard.elapsed() < patience));
        let passed =
            living.map(|progress| progress.reached).min().flatten().map_or(0, |stage| stage as usize + 1);
        let mut users = BTreeMap::<NodeId, u32>::new();
        for &(guard, count) in self.parties.values().flat_map(|progress| &progress.guards) {
            *users.entry(guard).or_default() += count;
        }
        let mut guards: Vec<_> = users.keys().copied().collect();
        guards.sort_by_key(|guard| std::cmp::Reverse(users[guard]));
        guards.truncate(GUARDS_LISTED);
        self.tally.send_if_modified(|tally| {
            let news = passed > tally.stages.len();
            tally.stages.resize(passed.max(tally.stages.len()), self.context.clock.now());
            tally.guards = guards;
            news
        });
    }

    /// Machines that only run workers have no part in filling the disks, so they need not be running until that is done.
    fn excuse_workers_from_stocking(&mut self) {
        let context = self.context.clone();
        if context.plan.scenario.stock.is_none() || self.tally.borrow().stages.len() > Stage::Stocked as usize
        {
            return;
        }
        for &machine in &context.brief.machines.workers {
            if context.places.iter().all(|place| place.0 != machine) {
                let progress = self.progress(Party { machine, process: 0 });
                progress.reached = progress.reached.max(Some(Stage::Stocked));
                progress.heard = Some(Instant::now());
            }
        }
    }

    fn progress(&mut self, party: Party) -> &mut Progress {
        self.parties.entry(party).or_insert(Progress {
            reached: None,
            heard: Some(Instant::now()),
            guards: Vec::new(),
        })
    }

    fn take(&mut self, hello: &Hello, numbered: Option<(u64, Fact)>) {
        let party = hello.party;
        self.progress(party).heard = Some(Instant::now());
        let received = self.received.entry(hello.boot).or_default();
        let Some((_, fact)) = numbered.filter(|(number, _)| number == received) else { return };
        *received += 1;
        match fact {
            Fact::Lines(lines) => self.write(&lines),
            Fact::Reached(stage) => {
                let progress = self.progress(party);
                progress.reached = progress.reached.max(Some(stage));
            }
            Fact::Processes(count) => {
                (1..=count).for_each(|process| _ = self.progress(Party { process, ..party }))
            }
            Fact::Died(process) => self.progress(Party { process, ..party }).heard = None,
            Fact::Outage(outage) => self.outages.push(outage),
            Fact::Stocked(start) => {
                if let Some(text) = self.stock.note_start(start) {
                    // At once, since a large run is then better ended.
                    eprintln!("{text}");
                    self.record(&Record::Problem { text });
                }
            }
            Fact::Audited(copy) => self.stock.note_audited(copy),
            Fact::Path { client, mailbox, duty, hops, start } => {
                self.paths.push((client, mailbox, duty, hops, start))
            }
            Fact::Guards(guards) => self.progress(party).guards = guards,
        }
    }

    fn write(&mut self, lines: &[u8]) {
        // A process that was given up for lost may come back while the history is being judged.
        if self.failure.is_none() && !self.closed {
            self.failure = self.history.write_all(lines).err();
        }
    }
}

/// Serves one feed until its connection breaks.
pub async fn serve(connection: TcpStream, collector: Rc<RefCell<Collector>>) -> io::Result<()> {
    connection.set_nodelay(true)?;
    let (reader, mut writer) = connection.into_split();
    let mut reader = BufReader::new(reader);
    let (context, mut tallies) = {
        let collector = collector.borrow();
        (collector.context.clone(), collector.tally.subscribe())
    };
    let hello: Hello = timeout(context.brief.patience, read_frame(&mut reader)).await??;
    if hello.fingerprint != context.fingerprint() || hello.party.machine >= context.brief.machines.count() {
        return Err(io::Error::other("it was given another scenario, seed, start or machine list"));
    }
    let receive = async {
        loop {
            let numbered = timeout(context.brief.patience, read_frame(&mut reader)).await??;
            collector.borrow_mut().take(&hello, numbered);
        }
    };
    let send = async {
        loop {
            let received = collector.borrow().received.get(&hello.boot).copied().unwrap_or(0);
            let tally = Tally { received, ..tallies.borrow_and_update().clone() };
            write_frame(&mut writer, &tally).await?;
            let _ = timeout(TALLY_PERIOD, tallies.changed()).await;
        }
    };
    let _: io::Result<()> = tokio::select! { ended = receive => ended, ended = send => ended };
    Ok(())
}
