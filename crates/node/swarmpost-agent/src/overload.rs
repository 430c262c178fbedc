//! Whether the role keeps turning requests away. A moment's push-back is how a network takes a burst, and is no news.

use std::time::Duration;

use swarmpost_base::Moment;
use swarmpost_wire::report::{RATIONING, TURNED_AWAY};

/// Refusals that go on for this long are an overload.
const LASTING: Duration = Duration::from_secs(3);
/// It is over after this long without one.
const CALM: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Overload {
    total: u64,
    /// When the first and the last refusal since the last calm were noticed.
    run: Option<(Moment, Moment)>,
}

impl Overload {
    /// Takes the role's metrics, and says whether it is overloaded.
    pub fn look(&mut self, now: Moment, metrics: &[(String, u64)]) -> bool {
        let metric = |wanted| metrics.iter().find(|(name, _)| name == wanted).map_or(0, |(_, value)| *value);
        let total = metric(TURNED_AWAY);
        self.run.take_if(|(_, last)| now - *last >= CALM);
        if total > std::mem::replace(&mut self.total, total) {
            self.run.get_or_insert((now, now)).1 = now;
        }
        metric(RATIONING) > 0 || self.run.is_some_and(|(first, last)| last - first >= LASTING)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_is_no_overload_and_one_that_lasts_ends_with_the_calm() {
        let mut overload = Overload::default();
        let mut look = |seconds, total| {
            overload.look(Moment(0) + Duration::from_secs(seconds), &[(TURNED_AWAY.to_owned(), total)])
        };
        assert!(!look(0, 0) && !look(1, 5000) && !look(2, 9000) && !look(11, 9000));
        assert!(!look(20, 9001) && look(25, 9002) && look(34, 9002) && !look(35, 9002));
    }

    #[test]
    fn a_rationed_disk_needs_no_run_of_refusals() {
        let look = |level| Overload::default().look(Moment(0), &[(RATIONING.to_owned(), level)]);
        assert!(look(1) && !look(0));
    }
}
