//! Whether the disks have room for a longer retention. A full disk evicts nothing, so its swarm would refuse new mail.

use std::time::Duration;

use serde_json::json;
use swarmpost_base::WallTime;
use swarmpost_directory::admin::NodeStatus;
use swarmpost_map::{NodeRole, NodeState};

use super::{facts, session::Session, words};
use crate::{exit::Exit, output::Output};

/// Less may be only the logs' own records, which do not grow with the retention.
const TELLING_BYTES_MIN: u64 = 16_000_000;
const DAY: Duration = Duration::from_hours(24);

/// A disk, as any of the nodes on it reports it.
#[derive(Clone, Copy)]
struct Disk<'a> {
    host: &'a str,
    stored_bytes: u64,
    free_bytes: u64,
}

impl Disk<'_> {
    fn capacity_bytes(self) -> u64 {
        self.stored_bytes.saturating_add(self.free_bytes)
    }

    /// How many times its present mail it can hold.
    fn room(self) -> f64 {
        self.capacity_bytes() as f64 / self.stored_bytes as f64
    }
}

/// Says what raising the retention from `present` to `wanted` does to the fullest disk. Unless that is `confirmed`, it
/// refuses one that would not fit.
pub async fn check_room(
    session: &mut Session,
    (present, wanted): (Duration, Duration),
    confirmed: bool,
    output: Output,
) -> anyhow::Result<()> {
    let first = session.operator.genesis.policy.retention;
    let ended = ended_retentions(first, &session.facts.rulings().retentions(), facts::now());
    // The disks have just held that much, and may not yet have deleted what the shorter one lets go.
    if has_just_held(&ended, wanted) {
        return Ok(());
    }
    let status = session.persist(Exit::Unreachable, async |operator| operator.status().await).await?;
    let storing =
        status.nodes.iter().filter(|it| it.role == NodeRole::Storage && it.state != NodeState::Lost);
    let disks = Vec::from_iter(storing.map(disk_of));
    let unheard = disks.iter().filter(|disk| disk.is_none()).count();
    if unheard > 0 {
        output.note(format!("{} not yet reported, and not counted.", words::count(unheard, "storage node")));
    }
    let telling = disks.into_iter().flatten().filter(|disk| disk.stored_bytes >= TELLING_BYTES_MIN);
    let Some(fullest) = telling.min_by(|one, other| one.room().total_cmp(&other.room())) else {
        output.note("No disk is known to hold enough mail to tell how much a longer retention needs.");
        return Ok(());
    };
    let span = span_held(&ended).unwrap_or(present).min(present);
    let needed_bytes = (fullest.stored_bytes as f64 * wanted.div_duration_f64(span)) as u64;
    let longest = Duration::try_from_secs_f64(span.as_secs_f64() * fullest.room()).unwrap_or(Duration::MAX);
    let has_room = needed_bytes <= fullest.capacity_bytes();
    let text = format!(
        "disks {} for {}. At the present traffic the fullest, on {}, would go from {} of mail to {}, and can take {}. That is enough for {}.",
        if has_room { "have room" } else { "have no room" },
        words::time(wanted),
        fullest.host,
        words::bytes(fullest.stored_bytes),
        words::bytes(needed_bytes),
        words::bytes(fullest.capacity_bytes()),
        words::time(rounded_down(longest)),
    );
    if !has_room && !confirmed {
        let advice = "Swarms with full disks refuse new mail. Choose less, or add disk space first. To go ahead even so, add --yes.";
        return Err(Exit::Refused.because(format!("the {text} {advice}")));
    }
    let fields = json!({
        "has_room": has_room,
        "host": fullest.host,
        "needed_bytes": needed_bytes,
        "capacity_bytes": fullest.capacity_bytes(),
        "longest_seconds": longest.as_secs(),
    });
    output.notice("room", &fields, format!("The {text}"));
    Ok(())
}

fn disk_of(node: &NodeStatus) -> Option<Disk<'_>> {
    Some(Disk { host: &node.host, stored_bytes: node.disk_stored_bytes, free_bytes: node.free_bytes? })
}

/// Each earlier retention, and how long ago it was changed.
fn ended_retentions(
    first: Duration,
    changes: &[(WallTime, Duration)],
    now: WallTime,
) -> Vec<(Duration, Duration)> {
    let befores = [first].into_iter().chain(changes.iter().map(|&(_, retention)| retention));
    befores.zip(changes).map(|(before, &(at, _))| (before, now - at)).collect()
}

/// How far back those let the stored mail go. After a raise, that grows only as time passes.
fn span_held(ended: &[(Duration, Duration)]) -> Option<Duration> {
    ended.iter().map(|&(retention, ago)| retention.saturating_add(ago)).min()
}

/// Whether the stored mail went back as far as `wanted` within the last day.
fn has_just_held(ended: &[(Duration, Duration)], wanted: Duration) -> bool {
    (0..ended.len()).filter(|&place| ended[place].1 < DAY).any(|place| {
        let since = ended[place].1;
        span_held(&ended[..=place]).is_some_and(|by_now| by_now.saturating_sub(since) >= wanted)
    })
}

fn rounded_down(time: Duration) -> Duration {
    let unit = if time >= DAY { DAY.as_secs() } else { 1 };
    Duration::from_secs(time.as_secs() / unit * unit)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_brief_raise_does_not_show_that_the_disks_have_held_that_much() {
        let on = |day: u32| WallTime(0) + DAY * day;
        let has_held =
            |changes: &[_], days| has_just_held(&ended_retentions(DAY * 14, changes, on(400)), DAY * days);
        let brief = [(on(400), DAY * 300), (on(400), DAY * 7)];
        assert!(has_held(&brief, 14) && !has_held(&brief, 250));
        let long = [(on(200), DAY * 300), (on(400), DAY * 14)];
        assert!(has_held(&long, 214) && !has_held(&long, 215));
        assert!(!has_held(&[(on(398), DAY)], 14));
    }

    #[test]
    fn mail_goes_back_only_as_far_as_every_earlier_retention_has_let_it() {
        let on = |day: u32| WallTime(0) + DAY * day;
        let held = |changes: &[_], today| span_held(&ended_retentions(DAY * 14, changes, on(today)));
        assert_eq!(held(&[], 100), None);
        let twice = [(on(100), DAY * 30), (on(102), DAY * 60)];
        assert_eq!(held(&twice, 103), Some(DAY * 17));
        assert_eq!(held(&[(on(100), DAY * 2), (on(110), DAY * 60)], 111), Some(DAY * 3));
        assert_eq!(held(&twice[..1], 99), Some(DAY * 14), "another folder's clock was fast");
    }
}
