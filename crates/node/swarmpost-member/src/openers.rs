//! Opening a crowd's headers in jobs. That is half of a short read's cost, and needs nothing that the member knows.
//!
//! So a crowd gets several cores, and the node's thread stays free to keep its read index fresh.

use std::collections::VecDeque;

use swarmpost_onion::OpenedHeader;
use swarmpost_service::{Context, Running};

use crate::queue::Queue;

/// Fewer than this are opened in the turn, which can also start them all.
const JOB_HEADERS_MIN: usize = 16;
/// The node's thread finishes those of all jobs in one turn, which must stay short.
const JOB_HEADERS_MAX: usize = 32;
const JOBS_MAX: usize = 3;

/// Headers, each with its onion's number in the queue.
type Opened = Vec<(u64, OpenedHeader)>;

#[derive(Default)]
pub struct Openers {
    running: VecDeque<Running<Opened>>,
}

impl Openers {
    /// Starts on the reads that wait unpeeled, and returns the headers that are open by now.
    pub fn advance(&mut self, cx: &mut Context<'_>, queue: &mut Queue) -> Opened {
        let mut opened = Vec::new();
        while let Some(done) = self.running.front_mut().and_then(Running::take) {
            opened.extend(done);
            self.running.pop_front();
        }
        while self.running.len() < JOBS_MAX && queue.wants_reads_peeled() {
            let (headers, opener) = (queue.lend_headers(JOB_HEADERS_MAX), cx.keyring.member_opener());
            let is_crowd = headers.len() >= JOB_HEADERS_MIN;
            let open = move || {
                Vec::from_iter(headers.into_iter().map(|(number, header)| (number, opener.open(header))))
            };
            if is_crowd {
                self.running.push_back(cx.start_job(open));
            } else {
                opened.extend(open());
            }
        }
        opened
    }
}
