//! A mime's open reads, and when each is asked again. The timers are a client's on a good link.

use std::{collections::HashMap, time::Duration};

use swarmpost_link::GuardLink;
use swarmpost_onion::ReplyReader;
use swarmpost_wire::{
    link::{Breakage, Down, StreamId},
    mail::Reply,
    peer::QUEUE_WAIT_MAX,
};
use tokio::time::Instant;

use super::errands::{Errand, Errands, Heard};

pub const RETRY_GAP: Duration = Duration::from_millis(250);
/// How long a read waits for the next word of it. It doubles with each failure.
const ANSWER_WAIT: Duration = Duration::from_secs(1);
const DOUBLINGS_MAX: u32 = 3;
/// An answer that has begun also waits for packets that are sent again.
const RESEND_WAIT: Duration = Duration::from_millis(500);
/// How long a group's first read stands in a member's queue before another member is asked too.
const QUEUE_PATIENCE: Duration = Duration::from_millis(1500);
/// A read is not late while so much comes down its link in each [`ANSWER_WAIT`]: its answer may be behind that.
const DOWNLOAD_BYTES_MIN: u64 = 1000;

/// By the stream on which each was last asked.
#[derive(Default)]
pub struct Tries(HashMap<StreamId, Try>);

pub struct Try {
    pub errand: Errand,
    pub failures: u32,
    stage: Stage,
    /// Whether its replies stand in line at the middle.
    is_delayed: bool,
    /// `None` while it waits to be asked.
    reader: Option<ReplyReader>,
    /// An earlier try, which may only be slow. The first to bring an answer is kept.
    late: Option<(StreamId, ReplyReader)>,
    due: Instant,
    /// What the link had brought when it was asked, or last excused.
    received_bytes: u64,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    /// It has no timer. If the guard never takes it, the guard is given up.
    Unsent,
    Asked,
    Queued,
    Flowing,
    Failed,
}

impl Try {
    pub fn new(errand: Errand) -> Self {
        let (stage, due) = (Stage::Failed, Instant::now());
        Self {
            errand,
            failures: 0,
            stage,
            is_delayed: false,
            reader: None,
            late: None,
            due,
            received_bytes: 0,
        }
    }

    fn patience(&self) -> Duration {
        ANSWER_WAIT * (1 << DOUBLINGS_MAX.min(self.failures))
    }

    fn wait(&mut self, stage: Stage, time: Duration) {
        (self.stage, self.due) = (stage, Instant::now() + time);
    }

    fn fail(&mut self, link: &GuardLink, stream: StreamId, rest: Duration) {
        link.cancel(stream);
        (self.reader, self.failures) = (None, self.failures + 1);
        self.wait(Stage::Failed, rest + rest.mul_f64(rand::random()));
    }
}

impl Tries {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn is_guard_owing(&self) -> bool {
        self.0.values().any(|it| matches!(it.stage, Stage::Unsent | Stage::Flowing))
    }

    pub fn timers(&self) -> impl Iterator<Item = Instant> {
        self.0.values().filter(|it| it.stage != Stage::Unsent).map(|it| it.due)
    }

    /// That of the try which `stream` belongs to.
    pub fn name_of(&self, stream: StreamId) -> Option<StreamId> {
        let is_late = |tried: &Try| tried.late.as_ref().is_some_and(|(late, _)| *late == stream);
        self.0.iter().find(|(name, tried)| **name == stream || is_late(tried)).map(|(name, _)| *name)
    }

    /// Takes one that has just been asked, unless it had no path.
    pub fn add(
        &mut self,
        stream: StreamId,
        mut tried: Try,
        reader: Option<ReplyReader>,
        received_bytes: u64,
    ) {
        tried.wait(if reader.is_some() { Stage::Unsent } else { Stage::Failed }, ANSWER_WAIT);
        self.0.insert(stream, Try { reader, received_bytes, is_delayed: false, ..tried });
    }

    /// Those that are to be asked again now.
    pub fn take_due(&mut self, link: &GuardLink, received_bytes: u64) -> Vec<Try> {
        let now = Instant::now();
        let is_due = |tried: &Try| tried.stage != Stage::Unsent && tried.due <= now;
        for late in self.0.values_mut().filter(|it| is_due(it) && it.reader.is_some()) {
            if received_bytes
                >= std::mem::replace(&mut late.received_bytes, received_bytes) + DOWNLOAD_BYTES_MIN
            {
                late.due = now + ANSWER_WAIT;
            }
        }
        let give_up = |(stream, mut tried): (StreamId, Try)| {
            tried.failures += u32::from(tried.reader.is_some());
            match tried.reader.take() {
                Some(reader) if tried.stage != Stage::Flowing && tried.late.is_none() => {
                    tried.late = Some((stream, reader))
                }
                Some(_) => link.cancel(stream),
                None => {}
            }
            tried
        };
        self.0.extract_if(|_, it| is_due(it)).map(give_up).collect()
    }

    pub fn note_link_lost(&mut self) {
        for tried in self.0.values_mut() {
            (tried.reader, tried.late) = (None, None);
            tried.wait(Stage::Failed, Duration::ZERO);
        }
    }

    pub fn note_delivery(&mut self, stream: StreamId) {
        if let Some(tried) = self.0.get_mut(&stream).filter(|it| it.stage == Stage::Unsent) {
            tried.wait(Stage::Asked, tried.patience());
        }
    }

    /// Takes a frame for the try that has this `name`.
    pub fn hear(
        &mut self,
        link: &GuardLink,
        errands: &mut Errands,
        name: StreamId,
        (stream, down): (StreamId, Down),
    ) {
        let Some(tried) = self.0.get_mut(&name) else { return };
        if stream != name {
            return self.hear_of_late(link, errands, name, down);
        }
        let (patience, is_asked) = (tried.patience(), matches!(tried.stage, Stage::Unsent | Stage::Asked));
        let Some(reader) = &mut tried.reader else { return };
        match down {
            Down::Taken { spare_after_ms } if is_asked => {
                tried.wait(Stage::Asked, Duration::from_millis(spare_after_ms.into()).max(patience));
            }
            Down::Spare if is_asked => tried.wait(Stage::Asked, patience),
            Down::Taken { .. } | Down::Spare => {}
            Down::Delayed => {
                tried.is_delayed = true;
                tried.wait(Stage::Queued, QUEUE_WAIT_MAX + patience);
            }
            Down::Broken(Breakage::Busy { retry_after_ms }) => {
                tried.fail(link, stream, Duration::from_millis(retry_after_ms.into()));
            }
            Down::Broken(_) => tried.fail(link, stream, Duration::ZERO),
            Down::Reply { route, sealed, last } => match reader.read(route, &sealed) {
                Ok(_) if reader.is_queued() && !last => {
                    let looks_elsewhere =
                        tried.failures == 0 && !tried.is_delayed && errands.is_for_group(&tried.errand);
                    if !(looks_elsewhere && tried.stage == Stage::Queued) {
                        tried.wait(
                            Stage::Queued,
                            if looks_elsewhere { QUEUE_PATIENCE } else { QUEUE_WAIT_MAX + patience },
                        );
                    }
                }
                Ok(replies) => self.take_replies(link, errands, name, replies, last),
                Err(_) => tried.fail(link, stream, Duration::ZERO),
            },
        }
    }

    fn hear_of_late(&mut self, link: &GuardLink, errands: &mut Errands, name: StreamId, down: Down) {
        let Some(tried) = self.0.get_mut(&name) else { return };
        let Some((stream, mut reader)) = tried.late.take() else { return };
        let is_over = down.ends_stream();
        let replies = match down {
            Down::Reply { route, sealed, .. } => reader.read(route, &sealed).unwrap_or_default(),
            _ => Vec::new(),
        };
        if replies.first().is_none_or(|reply| matches!(reply, Reply::Declined(_))) {
            return tried.late = (!is_over).then_some((stream, reader));
        }
        link.cancel(name);
        tried.reader = Some(reader);
        if let Some(tried) = self.0.remove(&name) {
            self.0.insert(stream, tried);
        }
        self.take_replies(link, errands, stream, replies, is_over);
    }

    fn take_replies(
        &mut self,
        link: &GuardLink,
        errands: &mut Errands,
        name: StreamId,
        replies: Vec<Reply>,
        is_over: bool,
    ) {
        let Some(tried) = self.0.get_mut(&name) else { return };
        let heard =
            replies.into_iter().map(|it| errands.hear(&mut tried.errand, it)).find(|it| *it != Heard::More);
        if heard != Some(Heard::Refusal) {
            tried.late.take().into_iter().for_each(|(late, _)| link.cancel(late));
        }
        match heard {
            Some(Heard::Last) => drop(self.0.remove(&name)),
            None if !is_over && tried.is_delayed => {
                tried.wait(Stage::Queued, QUEUE_WAIT_MAX + tried.patience())
            }
            None if !is_over => tried.wait(Stage::Flowing, tried.patience() + RESEND_WAIT),
            _ => tried.fail(link, name, RETRY_GAP * (1 << DOUBLINGS_MAX.min(tried.failures))),
        }
    }
}
