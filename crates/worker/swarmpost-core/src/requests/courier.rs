//! Mail by courier, for a device that has no link. The caller reads and writes the files.

use bytes::Bytes;
use swarmpost_base::Now;
pub use swarmpost_engine::{Carrying, Packed as PackedFile, Written};
pub use swarmpost_mail::courier::{Delay, MEBIBYTES_DEFAULT, MEBIBYTES_RANGE, Opened};
use swarmpost_mail::{Result, Tx};

use crate::Core;
use crate::request::{controls, queries};

queries!(
    /// How far behind the device is, if it has used a courier since it last had a link.
    fn GetCourier(tx: &Tx) -> Result<Option<Delay>> {
        tx.courier().delay()
    }
);

controls!(
    /// Packs a file for a courier. The one that comes back has about so many `mebibytes`.
    fn CourierPack((core, now): (&mut Core, Now), mebibytes: Option<u32>) -> Result<PackedFile> {
        let packed = core.engine.pack(now, mebibytes.unwrap_or(MEBIBYTES_DEFAULT))?;
        // If the log were lost, mail that may be saved could be called refused.
        core.engine.store().move_log();
        Ok(packed)
    }

    /// Whether a `file` is one that another device has packed, so that a new one must not replace it.
    fn CourierIsAnothers((core, now): (&mut Core, Now), file: Bytes) -> Result<bool> {
        core.engine.is_anothers_file(now, &file)
    }

    /// Takes in a file that has come back.
    fn CourierOpen((core, now): (&mut Core, Now), file: Bytes) -> Result<Opened> {
        core.engine.open_carried(now, &file)
    }

    /// Adds a packed `file` to a `trip`, whose number the caller draws. `carried` is what has been written for that file
    /// so far. Returns how many bytes of that to keep.
    fn CourierLoad((core, _): (&mut Core, Now), trip: u32, file: Bytes, carried: Bytes) -> Result<u64> {
        core.engine.load(trip, &file, &carried)
    }

    /// Carries a trip's files, while the core is online. Ask until it is done, and append the pieces to their files.
    fn CourierCarry((core, now): (&mut Core, Now), trip: u32) -> Result<Carrying> {
        core.engine.carry(now, trip)
    }

    /// Ends the trip, whether or not it is done.
    fn CourierStop((core, _): (&mut Core, Now)) -> Result<()> {
        core.engine.stop_carrying();
        Ok(())
    }
);
