//! A timer that wakes the thread once. tokio's own wakes it a second time for most waits, as it sorts them into finer slots.

use std::io;

use swarmpost_base::Moment;

#[cfg(target_os = "linux")]
pub struct Alarm {
    timer: tokio::io::unix::AsyncFd<std::os::fd::OwnedFd>,
    /// Until it has rung.
    set_for_ms: Option<u64>,
}

#[cfg(target_os = "linux")]
impl Alarm {
    pub fn new() -> io::Result<Self> {
        use rustix::time::{TimerfdClockId, TimerfdFlags, timerfd_create};
        let timer = timerfd_create(TimerfdClockId::Boottime, TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC)?;
        // SAFETY: it owns the descriptor, which is never replaced.
        #[expect(unsafe_code, reason = "tokio cannot tell that from the type")]
        let timer = unsafe {
            tokio::io::unix::AsyncFd::register_with_interest(timer, tokio::io::Interest::READABLE)
        }?;
        Ok(Self { timer, set_for_ms: None })
    }

    /// Returns at `moment` of the node's [clock](crate::clock), or rarely sooner.
    pub async fn until(&mut self, moment: Moment) {
        use rustix::time::{Itimerspec, TimerfdTimerFlags, Timespec, timerfd_settime};
        // Whatever falls due in one millisecond shares a waking.
        let ms = moment.0.div_ceil(1000).max(1);
        if self.set_for_ms.replace(ms) != Some(ms) {
            let it_value = Timespec { tv_sec: (ms / 1000) as _, tv_nsec: (ms % 1000 * 1_000_000) as _ };
            let once = Itimerspec { it_value, it_interval: Timespec::default() };
            timerfd_settime(&self.timer, TimerfdTimerFlags::ABSTIME, &once).expect("the time is valid");
        }
        // Setting it again clears the kernel's count, so nothing needs to be read.
        self.timer.readable().await.expect("the runtime runs").clear_ready();
        self.set_for_ms = None;
    }
}

#[cfg(not(target_os = "linux"))]
pub struct Alarm;

#[cfg(not(target_os = "linux"))]
impl Alarm {
    pub fn new() -> io::Result<Self> {
        Ok(Self)
    }

    pub async fn until(&mut self, moment: Moment) {
        // tokio's timers stand still in a suspended machine, so none is trusted for long.
        tokio::time::sleep(std::time::Duration::from_secs(5).min(moment - crate::clock::moment())).await
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::timeout;

    use super::*;
    use crate::clock::moment;

    #[tokio::test]
    async fn it_rings_at_the_last_moment_that_it_was_set_for_and_at_once_for_a_past_one() {
        let (mut alarm, long) = (Alarm::new().unwrap(), Duration::from_secs(20));
        assert!(timeout(Duration::from_millis(20), alarm.until(Moment(u64::MAX))).await.is_err());
        let soon = moment() + Duration::from_millis(30);
        for _ in 0..2 {
            timeout(long, alarm.until(soon)).await.unwrap();
            assert!(moment() >= soon);
        }
        timeout(long, alarm.until(Moment(0))).await.unwrap();
    }
}
