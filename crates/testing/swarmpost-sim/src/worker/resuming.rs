//! Checks how soon mail resumes once the network is sound again, whatever the workers have been through.

use std::time::Duration;

use swarmpost_client::Receive;

use crate::ledger::{Verdict, ensure};
use crate::{Worker, World};

const VISIBLE_WITHIN: Duration = Duration::from_secs(5);
const SAVED_WITHIN: Duration = Duration::from_secs(90);

impl World {
    /// Those who are online with push, on links that take no time of their own.
    pub(crate) fn followers(&self) -> Vec<Worker> {
        let is_following = |worker: &Worker| {
            let device = &self.devices[worker.0];
            device.online && device.receive == Receive::Push && device.radio.is_none()
        };
        self.workers().filter(is_following).collect()
    }

    pub(crate) fn offline_workers(&self) -> Vec<Worker> {
        self.workers().filter(|worker| !self.devices[worker.0].online).collect()
    }

    /// The network has been sound since `start`.
    pub(crate) fn check_resuming(&self, start: Duration, followers: &[Worker]) -> Verdict {
        let letters = self.devices.iter().flat_map(|device| &device.letters);
        for (id, letter) in
            letters.filter(|(_, letter)| !letter.is_given_up && !self.may_have_expired(letter))
        {
            ensure(letter.is_saved || self.time() <= start + SAVED_WITHIN, || {
                format!("resuming: {id:?} is not saved after {SAVED_WITHIN:?}")
            })?;
            let is_due = letter.is_saved
                && letter.is_text
                && self.time() > start.max(letter.settled_at) + VISIBLE_WITHIN;
            let readers = followers.iter().filter(|&&it| is_due && self.address(it).mailbox() == letter.to);
            for reader in readers {
                let device = &self.devices[reader.0];
                ensure(device.shown.contains(id) || device.delivered.contains(id), || {
                    format!("resuming: {reader:?} follows, and lacks {id:?} after {VISIBLE_WITHIN:?}")
                })?;
            }
        }
        Ok(())
    }
}
