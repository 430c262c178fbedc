//! The worker's copy of the map, and the invite that it is trusted by.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use bytes::Bytes;
use swarmpost_base::{Moment, codec};
use swarmpost_map::{Invite, Map, UpdateError, WorkerMap};
use swarmpost_wire::link::LinkId;

use crate::Settings;
use swarmpost_mail::{Result, Setting, Tx};

const MEMO_MAPS: usize = 16;
/// The setting that holds the start of an update whose link was cut.
const UPDATE_START: Setting<Bytes> = Setting::new("map update start");
/// The setting that holds [`MapCache::lag`].
const LAG: Setting<(u64, u8)> = Setting::new("map lag");
/// A guard is left once the same map has been found wanting this often: on as many links, or this far apart on one.
/// That gives a whole map time to cross a slow link.
const LAG_SIGHTINGS_MAX: u8 = 3;
const LAG_SIGHTING_GAP: Duration = Duration::from_secs(120);

/// Remembers what recent updates led to, so that many clients in one process verify and hold each map once.
#[derive(Clone, Default)]
pub struct MapMemo(Arc<Mutex<VecDeque<(blake3::Hash, WorkerMap)>>>);

impl MapMemo {
    /// What `update` makes of a `map` that is trusted by `invite`.
    pub fn updated(&self, invite: &Invite, map: &WorkerMap, update: &[u8]) -> Result<WorkerMap, UpdateError> {
        let before = codec::encode(&(&invite.signers, map.version()));
        self.remembered(blake3::Hasher::new().update(&before).update(update).finalize(), || {
            let mut next = map.clone();
            next.apply(update).map(|_| next)
        })
    }

    fn remembered<E>(
        &self,
        name: blake3::Hash,
        make: impl FnOnce() -> Result<WorkerMap, E>,
    ) -> Result<WorkerMap, E> {
        let mut maps = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some((_, map)) = maps.iter().find(|(known, _)| *known == name) {
            return Ok(map.clone());
        }
        let map = make()?;
        // A client that has the memo to itself would only be keeping old maps alive.
        maps.truncate(if Arc::strong_count(&self.0) > 1 { MEMO_MAPS - 1 } else { 0 });
        maps.push_front((name, map.clone()));
        Ok(map)
    }
}

pub(crate) struct MapCache {
    pub invite: Invite,
    pub verified: WorkerMap,
    memo: MapMemo,
    store_map: bool,
    unsaved: bool,
    /// The history of maps that the device knew of at the start, and the one that the store has been told of.
    first_history: u64,
    history: Option<u64>,
    /// An update did not fit. The map in hand may be one that the network lost in a restore.
    wants_whole: bool,
    /// Present while a courier wants the whole map with its signatures, and then with that.
    pub passing_on: Option<Option<Bytes>>,
    /// Nothing vouches for it until the rest has come.
    update_start: Bytes,
    is_start_unsaved: bool,
    /// A version that nodes beyond the guard have, and how often it has been found wanting. It outlasts a short command.
    lag: (u64, u8),
    lag_sighted: Option<(LinkId, Moment)>,
    is_lag_unsaved: bool,
}

impl MapCache {
    pub(crate) fn load(
        tx: &Tx,
        Settings { map: given, map_memo: memo, store_map }: Settings,
    ) -> Result<Self> {
        let invite = tx.invite()?;
        let stored = tx
            .stored_map()?
            .and_then(|bytes| memo.remembered(blake3::hash(&bytes), || WorkerMap::from_bytes(&bytes)).ok());
        let first_history = stored
            .as_ref()
            .and_then(WorkerMap::map)
            .map_or(invite.history_start, |map| map.about.last_restore());
        let stored = stored.filter(|stored| !stored.is_superseded_by(&invite));
        let stored = stored.unwrap_or_else(|| WorkerMap::invited(&invite));
        let verified = given.filter(|given| given.version() >= stored.version()).unwrap_or(stored);
        Ok(Self {
            invite,
            verified,
            memo,
            store_map,
            unsaved: false,
            first_history,
            history: None,
            wants_whole: false,
            passing_on: None,
            update_start: tx.setting(UPDATE_START).unwrap_or_default().unwrap_or_default(),
            is_start_unsaved: false,
            lag: tx.setting(LAG).unwrap_or_default().unwrap_or_default(),
            lag_sighted: None,
            is_lag_unsaved: false,
        })
    }

    pub(crate) fn map(&self) -> Option<&Map> {
        self.verified.map().map(Arc::as_ref)
    }

    pub(crate) fn version_to_ask_from(&self) -> u64 {
        if self.wants_whole || self.passing_on == Some(None) { 0 } else { self.verified.version() }
    }

    pub(crate) fn update_start(&self) -> Bytes {
        self.update_start.clone()
    }

    /// Keeps what has come of an update, unless it has more of the same. Returns by how much that is longer.
    pub(crate) fn keep_start(&mut self, start: Bytes) -> usize {
        if self.update_start.starts_with(&start) {
            return 0;
        }
        self.is_start_unsaved = true;
        tracing::debug!(bytes = start.len(), "some of a map has come");
        let before = std::mem::replace(&mut self.update_start, start);
        self.update_start.len().saturating_sub(before.len())
    }

    /// Returns whether the map is now newer.
    pub(crate) fn apply(&mut self, update: &[u8]) -> Result<bool, UpdateError> {
        self.is_start_unsaved |= !std::mem::take(&mut self.update_start).is_empty();
        if self.passing_on == Some(None) && WorkerMap::invited(&self.invite).apply(update) == Ok(true) {
            self.passing_on = Some(Some(Bytes::copy_from_slice(update)));
        }
        let before = self.verified.version();
        let next = self.memo.updated(&self.invite, &self.verified, update);
        self.wants_whole =
            next.as_ref().is_err_and(|error| self.wants_whole || *error == UpdateError::Unsigned);
        self.verified = next?;
        let newer = self.verified.version() > before;
        self.unsaved |= newer && self.store_map;
        Ok(newer)
    }

    /// Hears that a node has `version`, which `source` should bring. If that is overdue, says whether it has had minutes to.
    pub(crate) fn note_lag(&mut self, now: Moment, source: LinkId, version: u64) -> Option<bool> {
        let held = self.verified.version();
        if version <= held {
            return None;
        }
        if self.lag.0 <= held {
            (self.lag, self.lag_sighted) = ((version, 0), None);
        }
        let sighted_at = self.lag_sighted.filter(|&(link, _)| link == source).map(|(_, at)| at);
        if sighted_at.is_some_and(|at| now < at + LAG_SIGHTING_GAP) {
            return None;
        }
        (self.lag.1, self.lag_sighted, self.is_lag_unsaved) =
            (self.lag.1.saturating_add(1), Some((source, now)), true);
        (self.lag.1 >= LAG_SIGHTINGS_MAX).then(|| {
            self.lag = (0, 0);
            sighted_at.is_some()
        })
    }

    /// The transaction of the last save may have failed.
    pub(crate) fn save_again(&mut self) {
        self.unsaved = self.store_map && self.map().is_some();
        self.history = None;
    }

    pub(crate) fn save(&mut self, tx: &Tx) -> Result<()> {
        if std::mem::take(&mut self.is_start_unsaved) && self.store_map {
            tx.set_setting(UPDATE_START, &self.update_start)?;
        }
        if std::mem::take(&mut self.is_lag_unsaved) && self.store_map {
            tx.set_setting(LAG, &self.lag)?;
        }
        let start = self.map().map_or(self.first_history, |map| map.about.last_restore());
        if self.history.replace(start) != Some(start) {
            tx.incoming().note_history(self.first_history, start)?;
        }
        if std::mem::take(&mut self.unsaved) { tx.store_map(&self.verified) } else { Ok(()) }
    }
}
