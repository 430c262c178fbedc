//! The credit that a guard gives for one stream of replies, as the worker's link takes them.

use swarmpost_base::limits::{CIRCUIT_WINDOW_BYTES, REPLY_FRAME_BYTES_MAX};
use swarmpost_service::Context;
use swarmpost_wire::link::OnionName;
use swarmpost_wire::peer::Forward;

use crate::circuits::{Leg, forward};

const WINDOW_BYTES_MAX: u32 = 2 << 20;
const CREDIT_STEP_BYTES: u32 = 32 * 1024;

pub struct Flow {
    pub leg: Leg,
    pub onion: OnionName,
    window_bytes: u32,
    pub queued_bytes: u32,
    /// Drained, but not yet given back as credit.
    owed_bytes: u32,
    /// Drained since the window last grew.
    drained_bytes: u32,
}

impl Flow {
    pub fn new(leg: Leg, onion: OnionName) -> Self {
        Self {
            leg,
            onion,
            window_bytes: CIRCUIT_WINDOW_BYTES,
            queued_bytes: 0,
            owed_bytes: 0,
            drained_bytes: 0,
        }
    }

    /// A member may finish the frame that uses up its credit, and a middle may add its own last word.
    pub fn allows(&self, frame_bytes: usize) -> bool {
        frame_bytes <= REPLY_FRAME_BYTES_MAX
            && self.queued_bytes <= self.window_bytes + REPLY_FRAME_BYTES_MAX as u32
    }

    /// A larger window is of no use if the way from the middle `is_congested`.
    pub fn drain(&mut self, cx: &mut Context<'_>, bytes: u32, is_congested: bool) {
        self.queued_bytes -= bytes;
        self.owed_bytes += bytes;
        self.drained_bytes = self.drained_bytes.saturating_add(bytes);
        // A link that has emptied its queue after taking a whole window is waiting for the member, so the window doubles.
        if self.queued_bytes == 0 && self.drained_bytes >= self.window_bytes && !is_congested {
            let growth = self.window_bytes.min(WINDOW_BYTES_MAX - self.window_bytes);
            self.window_bytes += growth;
            self.owed_bytes += growth;
            self.drained_bytes = 0;
        }
        if self.owed_bytes >= CREDIT_STEP_BYTES {
            forward(cx, self.leg, Forward::Credit(std::mem::take(&mut self.owed_bytes)));
        }
    }
}
