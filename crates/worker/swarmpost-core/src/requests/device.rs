//! The device as a whole: its figures, its settings and its invite.

use serde::{Deserialize, Serialize};
use swarmpost_base::{Now, WallTime};
use swarmpost_mail::social::{InputError, Progress};
use swarmpost_mail::{DiskBudget, Error, Result, Salvage, Summary, Tx};
use swarmpost_map::Invite;
use swarmpost_wire::link::Interference;

use crate::Core;
use crate::request::{commands, controls, queries};

/// What [`GetStatus`] gives.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Status {
    /// The device's clock.
    pub now: WallTime,
    /// What is queued, waiting and used.
    pub progress: Progress,
    /// How many strangers' messages wait in the swarm for room on the disk.
    pub crowded_out: u64,
}

controls!(
    /// Reads all of the store, and fails if any of it is damaged.
    fn CheckStore((core, _): (&mut Core, Now)) -> Result<()> {
        core.engine.store().check()
    }
);

queries!(
    /// The figures that a person is shown.
    fn GetStatus(tx: &Tx) -> Result<Status> {
        Ok(Status { now: tx.wall(), progress: tx.progress()?, crowded_out: tx.crowded_out()? })
    }

    /// The figures behind those.
    fn GetSummary(tx: &Tx) -> Result<Summary> {
        tx.summary()
    }

    /// The invite in use, as text.
    fn GetInvite(tx: &Tx) -> Result<String> {
        Ok(tx.invite()?.to_string())
    }

    /// Whether an invite is for this home's network, if the device can tell.
    fn IsOwnNetwork(tx: &Tx, invite: String) -> Result<Option<bool>> {
        tx.is_own_network(&parse_invite(&invite)?)
    }

    /// Whether the worker has chosen to send no UDP.
    fn IsTcpOnly(tx: &Tx) -> Result<bool> {
        tx.tcp_only()
    }

    /// What the network has been seen to do to this device's links within a day, and when it last was.
    fn GetInterference(tx: &Tx) -> Result<Option<(WallTime, Interference)>> {
        tx.interference()
    }

    /// What the last repair lost, until [`NoteSalvageTold`].
    fn UntoldSalvage(tx: &Tx) -> Result<Option<Salvage>> {
        tx.untold_salvage()
    }
);

commands!(
    /// Has photos and files fetched only on request, or stops that.
    fn SetLowData(tx: &Tx, on: bool) -> Result<()> {
        tx.set_low_data(on)
    }

    /// Has every link go by TCP, or stops that.
    fn SetTcpOnly(tx: &Tx, on: bool) -> Result<()> {
        tx.set_tcp_only(on)
    }

    /// Changes the limits that are given. Answers with both, and with what received files take.
    fn SetDiskBudget(tx: &Tx, bytes: Option<u64>, stranger_bytes: Option<u64>) -> Result<(DiskBudget, u64)> {
        let old = tx.disk_budget()?;
        let new = DiskBudget {
            bytes: bytes.unwrap_or(old.bytes),
            stranger_bytes: stranger_bytes.unwrap_or(old.stranger_bytes),
        };
        // Setting the same again fetches what fits now that room has been made.
        if bytes.or(stranger_bytes).is_some() {
            tx.set_disk_budget(new)?;
        }
        Ok((new, tx.disk_budget_used()?))
    }

    /// Lets the next drop take mail that this release cannot open.
    fn GiveUpUnopened(tx: &Tx) -> Result<()> {
        tx.give_up_unopened()
    }

    /// Replaces the invite. It must be for the same network. With a personal one the worker asks to enrol.
    fn SetInvite(tx: &Tx, invite: String) -> Result<()> {
        parse_invite(&invite).and_then(|invite| tx.set_invite(&invite).and_then(|()| tx.enrol(&invite)))
    }

    /// Notes that the key has come from its recovery phrase, into a store that was there before.
    fn NoteRestored(tx: &Tx) -> Result<()> {
        tx.note_phrase_typed().and_then(|()| tx.groups().read_list_again())
    }

    /// Has every fetch read the worker's list, even if this device has never had anything to put on it.
    fn WatchList(tx: &Tx) -> Result<()> {
        tx.groups().watch_list()
    }

    /// Has the worker's list fetched, even if this device has never had anything to put on it.
    fn ReadList(tx: &Tx) -> Result<()> {
        tx.groups().read_list_again()
    }

    /// Notes that a person has been told of [`UntoldSalvage`].
    fn NoteSalvageTold(tx: &Tx) -> Result<()> {
        tx.set_untold_salvage(None)
    }
);

pub(crate) fn parse_invite(text: &str) -> Result<Invite> {
    text.parse::<Invite>().map_err(|error| Error::Input(InputError::Unreadable(error.to_string())))
}
