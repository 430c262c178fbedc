//! How far behind one thread's links are. It is measured only while onions come, by a task that joins the back of the queue.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::time::Instant;

use crate::lock;

/// Less is not worth a word to the relay.
const LAG_MIN: Duration = Duration::from_millis(100);
const PROBE_GAP: Duration = Duration::from_millis(20);
/// A thread that lags may only have been paused, but a socket that is never emptied is overloaded.
const SOCKET_WEIGHT: u32 = 10;

/// The lag that a socket counts for, if it has not been emptied for so long.
pub fn of_socket(arrears: Duration) -> Option<Duration> {
    Some(LAG_MIN + arrears.checked_sub(LAG_MIN)? * SOCKET_WEIGHT)
}

#[derive(Default)]
pub struct Lag(Mutex<Option<Probe>>);

#[derive(Clone, Copy)]
struct Probe {
    began: Instant,
    ended: Option<Instant>,
    /// What the one before it found, if that had only just ended.
    earlier: Duration,
}

impl Lag {
    /// How long a task of this thread has lately waited for its turn, if that is long.
    pub fn look(self: &Arc<Self>) -> Option<Duration> {
        let (now, mut probe) = (Instant::now(), lock(&self.0));
        let (lag, is_due) = match *probe {
            Some(Probe { began, ended: None, earlier }) => (earlier.max(now - began), false),
            Some(Probe { began, ended: Some(ended), .. }) if now - ended <= ended - began => {
                (ended - began, now - began >= PROBE_GAP)
            }
            ended => (Duration::ZERO, ended.is_none_or(|it| now - it.began >= PROBE_GAP)),
        };
        if is_due {
            *probe = Some(Probe { began: now, ended: None, earlier: lag });
            let shared = self.clone();
            tokio::spawn(async move { lock(&shared.0).as_mut().map(|it| it.ended = Some(Instant::now())) });
        }
        (lag >= LAG_MIN).then_some(lag)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_thread_that_is_held_up_shows_it_and_forgets_it() {
        let lag = Arc::<Lag>::default();
        assert_eq!(lag.look(), None);
        std::thread::sleep(LAG_MIN);
        let found = lag.look().unwrap();
        tokio::task::yield_now().await;
        let Some(Probe { began, ended: Some(ended), .. }) = *lock(&lag.0) else { panic!("it has not run") };
        assert!(ended - began >= found);
        tokio::time::sleep(2 * (ended - began)).await;
        assert_eq!(lag.look(), None);
    }
}
