//! The best that a node can make of what it sees.
//!
//! A guess is given what helps and cannot mislead: which of a guard's requests carried a message.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use swarmpost_sim::{Sighted, Sighting, Worker};

use super::{
    score::Score,
    trial::{MARK_BYTES, POLL_GAP, Request, Trial},
};

/// How long after it was written a message may still leave, through a new link or a dead guard.
const UPLOAD_WAIT: Duration = Duration::from_secs(15);
/// How soon a push follows its upload.
const PUSH_WAIT: Duration = Duration::from_secs(1);
/// How soon a mark is stored and pushed, from a cold link.
const MARK_WAIT: Duration = Duration::from_secs(4);
/// No request of this size or less holds a message.
const EMPTY_REQUEST_BYTES: usize = 384;
/// How far the sizes of one message, going up and coming down, may differ.
const SIZE_SLACK_BYTES: usize = 512;

/// Pairs each upload with the next other address that is sent about as much, or that shows any sign of life.
pub fn recipients(trial: &Trial, seen: &[Sighting]) -> Score {
    let truth = Vec::from_iter(trial.letters.iter().map(|letter| letter.to));
    let by_size = follow_uploads(trial, seen, |upload, later| match later.what {
        Sighted::ReplyTo(worker) if Sighted::RequestFrom(worker) != upload.what => {
            Some((size_gap(upload, later)?, worker))
        }
        _ => None,
    });
    let by_time = follow_uploads(trial, seen, |upload, later| match later.what {
        Sighted::ReplyTo(worker) | Sighted::RequestFrom(worker)
            if Sighted::RequestFrom(worker) != upload.what =>
        {
            Some((0, worker))
        }
        _ => None,
    });
    Score::best([by_size, by_time].map(|guesses| Score::of(&guesses, &truth)))
}

/// Pairs each upload with the next member that sends about as much through the same relay.
pub fn recipients_swarms(trial: &Trial, seen: &[Sighting]) -> Score {
    let (homes, members) =
        (BTreeMap::from_iter(trial.workers.clone()), BTreeMap::from_iter(trial.members.clone()));
    let guesses = follow_uploads(trial, seen, |upload, later| match later.what {
        Sighted::ReplyFrom(member) => Some((size_gap(upload, later)?, *members.get(&member)?)),
        _ => None,
    });
    Score::of(&guesses, &Vec::from_iter(trial.letters.iter().map(|letter| homes[&letter.to])))
}

/// While a swarm is down, each guard names those who keep asking.
pub fn workers_of_a_dead_swarm(trial: &Trial) -> Option<Score> {
    let (swarm, outage) = trial.outage.clone()?;
    let mut asked = BTreeMap::<_, usize>::new();
    for seen in during(&trial.sightings, outage) {
        if let Sighted::RequestFrom(worker) = seen.what {
            *asked.entry((worker, seen.relay)).or_default() += 1;
        }
    }
    let keeps_asking =
        |worker: Worker| asked.iter().any(|(&(asker, _), &count)| asker == worker && count > 3);
    let named = trial.workers.iter().enumerate().filter(|(_, (worker, _))| keeps_asking(*worker));
    let truth = Vec::from_iter(trial.workers.iter().map(|&(_, swarm)| swarm));
    Some(Score::of(&Vec::from_iter(named.map(|(place, _)| (place, swarm))), &truth))
}

/// A member puts each send down to the owner of the signed read that reached it nearest in time.
pub fn authors(requests: &[Request]) -> Score {
    let (reads, sends): (Vec<_>, Vec<_>) = requests.iter().partition(|request| request.is_signed);
    let truth = Vec::from_iter(sends.iter().map(|send| send.from));
    Score::best([300, 1000, 3000].map(Duration::from_millis).map(|window| {
        let guesses = sends.iter().enumerate().filter_map(|(place, send)| {
            let near =
                reads.iter().filter(|read| read.member == send.member && read.at.abs_diff(send.at) <= window);
            Some((place, near.min_by_key(|read| read.at.abs_diff(send.at))?.from))
        });
        Score::of(&Vec::from_iter(guesses), &truth)
    }))
}

/// The recipient's own guard wrote the mark. It names whoever is next sent the amount nearest to it, in one burst.
pub fn marked_workers(trial: &Trial) -> Option<Score> {
    let marks = Vec::from_iter(trial.letters.iter().filter(|letter| letter.is_mark));
    let guesses = marks.iter().enumerate().filter_map(|(place, mark)| {
        let wait = if trial.conditions.polls { POLL_GAP } else { Duration::ZERO } + MARK_WAIT;
        let after = during(&trial.sightings, mark.at..mark.at + wait);
        let to_recipient = after.iter().filter(|seen| seen.what == Sighted::ReplyTo(mark.to));
        let guard = to_recipient.max_by_key(|seen| seen.bytes)?.relay;
        let mut bursts: Vec<(Worker, Duration, usize)> = Vec::new();
        for seen in after.iter().filter(|seen| seen.relay == guard) {
            let Sighted::ReplyTo(worker) = seen.what else { continue };
            match bursts.iter_mut().rfind(|burst| burst.0 == worker && seen.at < burst.1 + PUSH_WAIT) {
                Some(burst) => burst.2 += seen.bytes,
                None => bursts.push((worker, seen.at, seen.bytes)),
            }
        }
        let large_enough = bursts.into_iter().filter(|burst| burst.2 > MARK_BYTES);
        Some((place, large_enough.min_by_key(|burst| burst.2)?.0))
    });
    Some(Score::of(&Vec::from_iter(guesses), &Vec::from_iter(marks.iter().map(|mark| mark.to))))
}

/// For each message whose upload was seen, the label of the later sighting that `distance` puts nearest, and first.
fn follow_uploads<Label>(
    trial: &Trial,
    seen: &[Sighting],
    distance: impl Fn(&Sighting, &Sighting) -> Option<(usize, Label)>,
) -> Vec<(usize, Label)> {
    let wait = if trial.conditions.polls { POLL_GAP + PUSH_WAIT } else { PUSH_WAIT };
    let guesses = trial.letters.iter().enumerate().filter_map(|(place, letter)| {
        let is_upload = |seen: &&Sighting| {
            seen.what == Sighted::RequestFrom(letter.from) && seen.bytes > EMPTY_REQUEST_BYTES
        };
        let upload = during(seen, letter.at..letter.at + UPLOAD_WAIT).iter().find(is_upload)?;
        let candidates =
            during(seen, upload.at..upload.at + wait).iter().filter_map(|later| distance(upload, later));
        Some((place, candidates.min_by_key(|(distance, _)| *distance)?.1))
    });
    guesses.collect()
}

fn size_gap(upload: &Sighting, reply: &Sighting) -> Option<usize> {
    Some(upload.bytes.abs_diff(reply.bytes)).filter(|&gap| gap <= SIZE_SLACK_BYTES)
}

fn during(seen: &[Sighting], times: Range<Duration>) -> &[Sighting] {
    let [start, end] = [times.start, times.end].map(|time| seen.partition_point(|seen| seen.at < time));
    &seen[start..end]
}
