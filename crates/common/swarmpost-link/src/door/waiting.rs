//! A worker's wait in a guard's line.

use std::future::poll_fn;
use std::io::{self, IoSliceMut};
use std::sync::Arc;
use std::time::Duration;

use quinn::AsyncUdpSocket;
use quinn::udp::{RecvMeta, Transmit};
use swarmpost_map::Contact;
use swarmpost_streams::GuardEvent;
use swarmpost_wire::link::{LinkId, Notice, Obstacle, next_word_after};
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout_at};

use super::words::{Cookie, Name, Word};

/// Beside two round trips, an answer may take this long. Each repeat waits twice as long as the last.
const ANSWER_WAIT: Duration = Duration::from_millis(200);
const ASKS_MAX: u32 = 5;
/// The rest of a batch that the kernel has joined is lost, as if on the way.
const DATAGRAM_BYTES_MAX: usize = 1500;

/// What ends a handshake at a crowded guard.
#[derive(Debug)]
pub struct Crowded(pub Cookie);

impl std::fmt::Display for Crowded {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("the guard is crowded")
    }
}

impl std::error::Error for Crowded {}

/// All that a worker needs to ask for a place.
pub struct Waiting {
    pub socket: Arc<dyn AsyncUdpSocket>,
    pub guard: Contact,
    pub name: Name,
    pub cookie: Cookie,
    /// What the guard's first answer took.
    pub rtt: Duration,
}

impl Waiting {
    /// Returns at the worker's turn. Meanwhile each wait that it is told goes to `events`.
    pub async fn until_called(
        &mut self,
        is_returning: bool,
        id: LinkId,
        events: &mpsc::Sender<(LinkId, GuardEvent)>,
    ) -> Result<(), Obstacle> {
        let (mut ask_at, mut unanswered) = (Instant::now(), 0);
        loop {
            match timeout_at(ask_at, self.hear()).await {
                Err(_) if unanswered == ASKS_MAX => return Err(Obstacle::Silence),
                Err(_) => {
                    self.say(Word::Ask { cookie: self.cookie, is_returning });
                    ask_at = Instant::now() + 2 * self.rtt + ANSWER_WAIT * (1 << unanswered);
                    unanswered += 1;
                }
                Ok(Err(_)) => return Err(Obstacle::NoRoute),
                Ok(Ok(Word::Come)) => return Ok(()),
                Ok(Ok(Word::Wait { wait_ms })) => {
                    // A call that is on time needs no question.
                    (ask_at, unanswered) = (Instant::now() + next_word_after(wait_ms) + ANSWER_WAIT, 0);
                    events
                        .send((id, GuardEvent::Notice(Notice::InLine { wait_ms: wait_ms.max(1) })))
                        .await
                        .ok();
                }
                // The guard has restarted, or the worker's address has changed.
                Ok(Ok(Word::Prove(cookie))) if cookie != self.cookie => {
                    (self.cookie, ask_at) = (cookie, Instant::now())
                }
                Ok(Ok(Word::Prove(_) | Word::Ask { .. })) => {}
            }
        }
    }

    fn say(&self, word: Word) {
        let (destination, contents) = (self.guard.address, &word.encode(self.name));
        self.socket
            .try_send(&Transmit { destination, ecn: None, contents, segment_size: None, src_ip: None })
            .ok();
    }

    /// Cancel safe.
    async fn hear(&self) -> io::Result<Word> {
        let (mut bytes, mut meta) = ([0; DATAGRAM_BYTES_MAX], [RecvMeta::default()]);
        loop {
            match poll_fn(|cx| self.socket.poll_recv(cx, &mut [IoSliceMut::new(&mut bytes)], &mut meta)).await
            {
                Ok(0) => continue,
                // Anyone can forge the ICMP message behind this.
                Err(error) if error.kind() == io::ErrorKind::ConnectionReset => continue,
                outcome => outcome?,
            };
            let words = bytes[..meta[0].len].chunks(meta[0].stride.max(1)).filter_map(Word::decode);
            if let Some((_, word)) = words.rev().find(|(name, _)| *name == self.name) {
                return Ok(word);
            }
        }
    }
}
