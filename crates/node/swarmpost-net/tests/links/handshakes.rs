//! Handshakes behind a modem that queues less than a packet, and so drops the second of every two.

use std::time::Duration;

use swarmpost_link::GuardEvent;
use swarmpost_map::Duty;
use swarmpost_radio::{Direction, Link, Profile};
use tokio::time::{sleep, timeout};

use crate::guard::Worker;
use crate::{bad_link, next};

const SECOND: Duration = Duration::from_secs(1);

fn dial(down_kbit: u32) -> (Link, Worker) {
    let (link, dial) =
        bad_link::start_guard(Profile { rtt: 3 * SECOND / 2, up_kbit: 10, down_kbit, loss: 0.0 }.spec(), 0);
    link.shorten_queues(SECOND / 2);
    (link, dial(Duty::Send, true))
}

#[tokio::test(start_paused = true)]
async fn each_end_gets_both_of_its_packets_through() {
    for down_kbit in [40, 16] {
        let (_link, mut worker) = dial(down_kbit);
        let event = timeout(20 * SECOND, next(&mut worker.events)).await;
        assert!(matches!(event, Ok((_, GuardEvent::Up { .. }))), "{down_kbit} kbit/s: {event:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_probe_makes_up_for_the_last_packet_of_a_handshake_that_took_long() {
    let (link, mut worker) = dial(40);
    for _ in (0..300).take_while(|_| link.carried_bytes()[1] < 1500) {
        sleep(SECOND / 10).await;
    }
    link.set_dark(Direction::Up, true);
    assert!(matches!(next(&mut worker.events).await.1, GuardEvent::Up { .. }));
    sleep(3 * SECOND).await;
    link.set_dark(Direction::Up, false);
    worker.link.probe();
    let event = timeout(4 * SECOND, next(&mut worker.events)).await;
    assert!(matches!(event, Ok((_, GuardEvent::Notice(_) | GuardEvent::Echo))), "{event:?}");
}
