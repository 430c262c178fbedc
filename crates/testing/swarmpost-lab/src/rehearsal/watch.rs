//! Times what each waking worker sees. The figures mean what `docs/testing/histories.md` says.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    time::Duration,
};

use swarmpost_base::MessageId;
use swarmpost_client::{Event, State};
use swarmpost_sim::{Worker, World};

use super::progress::Progress;

const LONE_SEND_GAP: Duration = Duration::from_secs(8);
/// Larger messages do not count in the waits.
const SMALL_BYTES_MAX: usize = 1000;

/// In the order in which they are printed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Figure {
    FirstShown,
    Newest50,
    /// The last that waits, in groups too.
    Urgent,
    /// Each in the worker's own mailbox.
    UrgentText,
    UrgentPost,
    Overview,
    /// The photos alone.
    PhotosLegible,
    /// The photos, and every other file.
    Legible,
    Everything,
    TimesFloor,
    LiveWait,
    FirstSend,
    SendMeanwhile,
    LoneSend,
    KilobytesDown,
    KilobytesUp,
    Onions,
    Dials,
    Newest50Limit,
    OverviewLimit,
    LegibleLimit,
    EverythingLimit,
}

/// Each sample with its seed and worker. What had not happened by the end is infinite.
#[derive(Default)]
pub struct Figures {
    samples: BTreeMap<Figure, Vec<(f64, u64, Worker)>>,
    pub progress: Progress,
}

/// What waits for each worker.
pub struct Backlog {
    /// Of its own mailbox.
    pub newest: BTreeSet<MessageId>,
    pub all: BTreeSet<MessageId>,
    pub photos: BTreeSet<MessageId>,
    pub urgent: Vec<(MessageId, Figure)>,
    pub limits: [(Figure, f64); 4],
}

pub struct Watch {
    limits: [(Figure, f64); 4],
    urgent: Vec<(MessageId, Figure)>,
    lone_sends: u32,
    seed: u64,
    floor: f64,
    newest: BTreeSet<MessageId>,
    waiting: BTreeSet<MessageId>,
    photos: BTreeSet<MessageId>,
    /// With how many of its events have been looked at.
    writer: (Worker, usize),
    /// When each was acknowledged, once it has been.
    live: BTreeMap<MessageId, Option<Duration>>,
    readers: BTreeMap<usize, Reader>,
    figures: Figures,
}

struct Reader {
    worker: Worker,
    events_seen: usize,
    woke: Duration,
    caught_up: Option<Duration>,
    shown: BTreeMap<MessageId, Duration>,
    legible: BTreeMap<MessageId, Duration>,
    whole: BTreeMap<MessageId, Duration>,
    undelivered: usize,
    /// When each unacknowledged send was written.
    sends: BTreeMap<MessageId, (Duration, Figure)>,
    lone_sends: u32,
}

impl Watch {
    pub fn new(
        seed: u64,
        world: &World,
        writer: Worker,
        backlog: Backlog,
        floor: f64,
        lone_sends: u32,
    ) -> Self {
        let Backlog { newest, all: waiting, photos, urgent, limits } = backlog;
        let (writer, (live, readers, figures)) = ((writer, world.events(writer).len()), Default::default());
        Self {
            limits,
            urgent,
            lone_sends,
            seed,
            floor,
            newest,
            waiting,
            photos,
            writer,
            live,
            readers,
            figures,
        }
    }

    pub fn note_wake(&mut self, place: usize, worker: Worker, woke: Duration) {
        let (undelivered, (shown, sends)) = (self.waiting.len(), Default::default());
        self.readers.insert(
            place,
            Reader {
                worker,
                events_seen: 0,
                woke,
                caught_up: None,
                shown,
                legible: BTreeMap::new(),
                whole: BTreeMap::new(),
                undelivered,
                sends,
                lone_sends: 0,
            },
        );
    }

    pub fn note_live(&mut self, id: MessageId, bytes: usize, is_pushed: bool) {
        self.live.extend((is_pushed && bytes <= SMALL_BYTES_MAX).then_some((id, None)));
    }

    pub fn note_send(&mut self, place: usize, id: MessageId, bytes: usize, now: Duration, figure: Figure) {
        self.readers.entry(place).and_modify(|reader| {
            reader.sends.extend((bytes <= SMALL_BYTES_MAX).then_some((id, (now, figure))))
        });
    }

    /// A worker that has caught up, and whose next lone text is due.
    pub fn take_lone_turn(&mut self, now: Duration) -> Option<usize> {
        let (&place, reader) = self.readers.iter_mut().find(|(_, it)| {
            let is_due = it.caught_up.is_some_and(|at| now >= at + (it.lone_sends + 1) * LONE_SEND_GAP);
            is_due && it.lone_sends < self.lone_sends && it.sends.is_empty()
        })?;
        reader.lone_sends += 1;
        Some(place)
    }

    pub fn is_catching_up(&self, place: usize) -> bool {
        self.readers.get(&place).is_some_and(|reader| reader.caught_up.is_none())
    }

    pub fn is_over(&self) -> bool {
        self.readers.values().all(|reader| {
            reader.caught_up.is_some()
                && reader.lone_sends == self.lone_sends
                && reader.sends.is_empty()
                && self.live_waits(reader).all(f64::is_finite)
        })
    }

    pub fn look(&mut self, world: &mut World) {
        let (now, (writer, seen)) = (world.time(), self.writer);
        for event in &world.events(writer)[seen..] {
            if let Event::Outcome { id, state: State::Saved, .. } = event {
                self.live.entry(*id).and_modify(|saved| *saved = saved.or(Some(now)));
            }
        }
        self.writer.1 = world.events(writer).len();
        for reader in self.readers.values_mut() {
            for event in &world.events(reader.worker)[reader.events_seen..] {
                if let Event::Legible { id, .. } | Event::Delivered { id, .. } = event {
                    reader.legible.entry(*id).or_insert(now);
                }
                match event {
                    Event::Shown { id, .. } | Event::Delivered { id, .. } => {
                        reader.shown.entry(*id).or_insert(now);
                        let is_whole = matches!(event, Event::Delivered { .. });
                        reader.whole.extend(is_whole.then_some((*id, now)));
                        reader.undelivered -= usize::from(is_whole && self.waiting.contains(id));
                    }
                    Event::Outcome { id, state: State::Saved, .. }
                        if let Some((due, figure)) = reader.sends.remove(id) =>
                    {
                        self.figures.note(figure, (now - due).as_secs_f64(), self.seed, reader.worker);
                    }
                    _ => {}
                }
            }
            reader.events_seen = world.events(reader.worker).len();
            if reader.undelivered == 0 && reader.caught_up.is_none() {
                reader.caught_up = Some(now);
                self.figures.note_traffic(world, self.seed, reader.worker);
            }
        }
    }

    fn live_waits(&self, reader: &Reader) -> impl Iterator<Item = f64> {
        let spell = reader.woke..reader.caught_up.unwrap_or(Duration::MAX);
        let saved = self
            .live
            .iter()
            .filter_map(move |(id, saved)| Some((id, saved.filter(|at| spell.contains(at))?)));
        saved.map(|(id, saved)| wait(saved, reader.shown.get(id).copied()))
    }

    pub fn finish(mut self, world: &mut World) -> Figures {
        let mut figures = std::mem::take(&mut self.figures);
        for reader in self.readers.values() {
            let waits_until = |times: &BTreeMap<_, _>, ids: &BTreeSet<_>| {
                Vec::from_iter(ids.iter().map(|id| wait(reader.woke, times.get(id).copied())))
            };
            let waits = |ids: &BTreeSet<_>| waits_until(&reader.shown, ids);
            figures.progress.0.push([
                waits(&self.newest),
                waits(&self.waiting),
                waits_until(&reader.legible, &self.photos),
                waits_until(&reader.whole, &self.photos),
            ]);
            let legible = waits_until(&reader.legible, &self.waiting).into_iter();
            let everything = wait(reader.woke, reader.caught_up);
            let samples = [
                (Figure::FirstShown, waits(&self.waiting).into_iter().fold(f64::INFINITY, f64::min)),
                (Figure::Newest50, waits(&self.newest).into_iter().fold(0.0, f64::max)),
                (Figure::Overview, waits(&self.waiting).into_iter().fold(0.0, f64::max)),
                (Figure::Legible, legible.fold(0.0, f64::max)),
                (Figure::Everything, everything),
                (Figure::TimesFloor, everything / self.floor),
            ];
            let live = self.live_waits(reader).map(|wait| (Figure::LiveWait, wait));
            let all_urgent =
                waits(&self.urgent.iter().map(|(id, _)| *id).collect()).into_iter().reduce(f64::max);
            let unsent = reader.sends.values().map(|&(_, figure)| (figure, f64::INFINITY));
            let urgent = self
                .urgent
                .iter()
                .map(|(id, figure)| (*figure, wait(reader.woke, reader.shown.get(id).copied())));
            let photos = waits_until(&reader.legible, &self.photos).into_iter().reduce(f64::max);
            for (figure, value) in samples
                .into_iter()
                .chain(photos.map(|wait| (Figure::PhotosLegible, wait)))
                .chain(self.limits)
                .chain(live)
                .chain(unsent)
                .chain(urgent)
                .chain(all_urgent.map(|wait| (Figure::Urgent, wait)))
            {
                figures.note(figure, value, self.seed, reader.worker);
            }
            if reader.caught_up.is_none() {
                figures.note_traffic(world, self.seed, reader.worker);
            }
        }
        figures
    }
}

fn wait(from: Duration, until: Option<Duration>) -> f64 {
    until.map_or(f64::INFINITY, |until| until.saturating_sub(from).as_secs_f64())
}

impl Figures {
    pub fn add(&mut self, other: Self) {
        for (figure, samples) in other.samples {
            self.samples.entry(figure).or_default().extend(samples);
        }
        self.progress.0.extend(other.progress.0);
    }

    fn note(&mut self, figure: Figure, value: f64, seed: u64, worker: Worker) {
        self.samples.entry(figure).or_default().push((value, seed, worker));
    }

    fn note_traffic(&mut self, world: &mut World, seed: u64, worker: Worker) {
        let traffic = world.traffic(worker);
        self.note(Figure::KilobytesDown, traffic.down_bytes as f64 / 1000.0, seed, worker);
        self.note(Figure::KilobytesUp, traffic.up_bytes as f64 / 1000.0, seed, worker);
        self.note(Figure::Onions, traffic.onions.into(), seed, worker);
        self.note(Figure::Dials, traffic.attempts.into(), seed, worker);
    }
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{:16}{:>7}{:>10}{:>10}{:>10}{:>10}", "", "count", "median", "p90", "p99", "worst")?;
        for (figure, samples) in &self.samples {
            let mut samples = samples.clone();
            samples.sort_by(|one, other| {
                one.0.total_cmp(&other.0).then((one.1, one.2).cmp(&(other.1, other.2)))
            });
            write!(f, "{:16}{:>7}", format!("{figure:?}"), samples.len())?;
            for share in [50, 90, 99, 100] {
                write!(f, "{:>10.2}", samples[(samples.len() * share).div_ceil(100) - 1].0)?;
            }
            let (_, seed, worker) = samples[samples.len() - 1];
            writeln!(f, "  seed {seed}, {worker:?}")?;
        }
        Ok(())
    }
}
