//! A loss is public, so a send guard that saw only real resends would learn who had written to that swarm. Every device
//! therefore also sends dummies for its mail in nine other shards, whether or not it has lost any.

use std::collections::BTreeSet;

use bytes::Bytes;
use rand::{SeedableRng, seq::SliceRandom};
use swarmpost_base::{Extras, MailboxId, Random, ShardId, codec, limits::PART_BYTES_MAX};
use swarmpost_map::{Date, Epoch, EpochName, Epochs};
use swarmpost_store::Setting;
use swarmpost_wire::custody::FILLER;
use swarmpost_wire::mail::{ItemId, Op, Request};

use super::requeue::{Repeat, Repeats, dummy_at};
use super::{Custody, Saved};
use crate::{Outgoing, Parcel, Result, Row};

/// For each shard that has had a loss.
const DECOYS: usize = 9;
/// The setting that holds the epochs whose losses have been covered, oldest first.
pub(super) const COVERED: Setting<Vec<EpochName>> = Setting::new("losses covered");

impl Custody<'_> {
    /// Adds the dummies for each loss among `shards` that is new to the device.
    pub(super) fn cover(
        self,
        shards: impl IntoIterator<Item = (ShardId, Epochs)>,
        repeats: &mut Repeats,
    ) -> Result<()> {
        let mut covered = self.tx.setting(COVERED)?.unwrap_or_default();
        let known = BTreeSet::from_iter(covered.iter().copied());
        let losses =
            shards.into_iter().filter_map(|(shard, epochs)| Some((shard, *epochs.last_loss()?, epochs)));
        let mut losses = Vec::from_iter(losses.filter(|(_, loss, _)| !known.contains(&loss.name)));
        if losses.is_empty() {
            return Ok(());
        }
        covered.extend(losses.iter().map(|(_, loss, _)| loss.name));
        self.tx.set_setting(
            COVERED,
            &covered.split_off(covered.len().saturating_sub(4 * self.map.shards.len())),
        )?;
        let published = Vec::from_iter(self.shards().map(|shard| self.map.epochs(shard)));
        // Resends after a restore of the whole network point to no swarm.
        losses.retain(|(_, loss, _)| !loss.is_of_every_swarm(&published));

        let lives = self.map.lives();
        let mut taken = BTreeSet::from_iter(losses.iter().map(|(shard, ..)| *shard));
        for (lost, loss, epochs) in losses {
            let decoys =
                self.ranked_decoys(lost).into_iter().filter(|shard| taken.insert(*shard)).take(DECOYS);
            // What the shard has kept is covered too, or a loss of only its last hour would stand out.
            for shard in decoys.chain([lost]) {
                for (id, row, saved) in self.tx.db.stubs().in_shard::<Saved>(shard)? {
                    if epochs.would_resend(self.rough_date(row, &saved, &loss)?, &loss, &lives) {
                        repeats.insert(id.dummy_place(), Repeat { row, saved, is_in_doubt: false });
                    }
                }
            }
        }
        Ok(())
    }

    /// An earlier release's stub has no date. This device's clock is then good enough, since only a dummy depends on it.
    fn rough_date(self, row: Option<Row>, saved: &Saved, loss: &Epoch) -> Result<Date> {
        let time = saved.stub.saved.time;
        let row = row.filter(|_| !time.is_known() && loss.began.is_known());
        let record = row.map(|row| self.tx.intact(row)).transpose()?.flatten();
        Ok(record.map_or(time, |record| Date::of(record.stored_at)))
    }

    pub(super) fn shards(self) -> impl Iterator<Item = ShardId> {
        (0..self.map.shards.len()).map(|shard| ShardId(shard as _))
    }

    /// The shards of other swarms. The order is the same at each loss, since the guard would see which repeats recur.
    fn ranked_decoys(self, lost: ShardId) -> Vec<ShardId> {
        let secret = self.tx.identity().derive_secret("swarmpost 5 decoys", &codec::encode(&lost));
        let mut shards = Vec::from_iter(self.shards());
        shards.shuffle(&mut Random::from_seed(secret));
        shards.retain(|shard| self.map.placement(*shard).swarm != self.map.placement(lost).swarm);
        shards
    }
}

impl Outgoing<'_> {
    /// Turns a request that would store dummies into a probe of the same size. It asks after mail that is there, so that
    /// its answer waits for the swarm as an acknowledgment does.
    pub fn disguise(&self, first: &Parcel, request: &mut Request, extras: &mut Extras) -> Result<()> {
        if first.is_dummy() && matches!(request.op, Op::Send(_) | Op::PostIn { .. }) {
            let id = self.stood_for(first.place)?.map_or(first.item.id, |saved| saved.item);
            let size = |request: &Request, extras: &Extras| {
                codec::encoded_len(request) + if extras.is_empty() { 0 } else { codec::encoded_len(extras) }
            };
            let bytes = size(request, extras);
            request.op = Op::Probe(vec![ItemId { id, part: None }]);
            let gap = bytes - size(request, extras);
            extras.set(FILLER, &Bytes::from(vec![0; gap]));
            let framing = size(request, extras) - bytes;
            extras.set(FILLER, &Bytes::from(vec![0; gap - framing]));
        }
        Ok(())
    }

    /// For a dummy: the queue and the mailbox of the mail that it stands for.
    pub(crate) fn dummy_route(&self, place: i64) -> Result<Option<(MailboxId, MailboxId)>> {
        Ok(self.stood_for(place)?.map(|saved| (saved.queue, saved.mailbox)))
    }

    /// One of a dummy's parts.
    pub(crate) fn dummy_part(&self, place: i64, index: u16) -> Result<Option<Bytes>> {
        let left = |saved: Saved| saved.parts_bytes.saturating_sub(usize::from(index) * PART_BYTES_MAX);
        Ok(self.stood_for(place)?.map(|saved| vec![0; left(saved).clamp(128, PART_BYTES_MAX)].into()))
    }

    fn stood_for(&self, place: i64) -> Result<Option<Saved>> {
        Ok(dummy_at(place).map_or(Ok(None), |id| self.0.db.stubs().get(id))?)
    }
}
