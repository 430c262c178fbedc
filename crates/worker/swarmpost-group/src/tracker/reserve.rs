//! Going on from a backup's record, on a device that has never had another.

use rand::CryptoRng;
use swarmpost_wire::held::Held;
use swarmpost_wire::record::Shelves;

use super::{Archive, Context, Tracker, Trouble};

impl Archive {
    /// The last record that was in force, with the shelves that the device has.
    pub fn into_record(self) -> Held {
        self.held
    }
}

impl Tracker {
    /// Whether the swarm has answered, and has no record that this worker can use.
    pub fn finds_no_record(&self) -> bool {
        self.trouble == Some(Trouble::Lost)
    }

    /// Takes a record that was once in force. The next answer then shows the swarm to have lost it, so it is put back.
    pub fn fall_back_on(&mut self, cx: &mut Context<impl CryptoRng>, held: &Held) {
        if let Ok(group) = self.open(cx.me, held) {
            self.adopt(cx, group, Shelves::default());
            self.doubt();
        }
    }
}
