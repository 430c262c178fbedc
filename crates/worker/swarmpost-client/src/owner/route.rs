//! How a process would reach the network. An owner has the route of the caller that started it.

use std::collections::BTreeSet;
use std::fs::{self, File, TryLockError};
use std::path::Path;

use serde::{Deserialize, Serialize};
use swarmpost_link::{Dialer, ProxySetting};

use crate::home::private;

const PREFIX: &str = "direct";
const SUFFIX: &str = ".lock";

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Route {
    pub(super) proxy: Option<String>,
    /// The entries of `NO_PROXY`.
    pub(super) exempt: BTreeSet<String>,
    pub(super) surroundings: String,
}

impl Route {
    /// That of [`Dialer::default`].
    pub(crate) fn of_environment() -> Self {
        let direct = Self { surroundings: super::process::surroundings(), ..Self::default() };
        let Some(ProxySetting { proxy, exempt, .. }) = ProxySetting::from_environment() else {
            return direct;
        };
        let exempt = exempt.split(',').map(str::trim).filter(|entry| !entry.is_empty());
        let exempt = BTreeSet::from_iter(exempt.map(str::to_owned));
        if exempt.contains("*") { direct } else { Self { proxy: Some(proxy), exempt, ..direct } }
    }

    pub(crate) fn of(dialer: &Dialer) -> Self {
        let route = Self::of_environment();
        if dialer.uses_proxy() { route } else { Self { surroundings: route.surroundings, ..Self::default() } }
    }

    /// Whether this route may dial a guard directly that `other` would dial through its proxy.
    pub(super) fn goes_round(&self, other: &Self) -> bool {
        other.proxy.is_some() && (self.proxy.is_none() || !self.exempt.is_subset(&other.exempt))
    }

    /// A name for the guards that it may dial directly, if there are any.
    fn file_name(&self) -> Option<String> {
        let hash = blake3::hash(&swarmpost_base::codec::encode(&self.exempt)).to_hex();
        match self.proxy {
            None => Some(format!("{PREFIX}{SUFFIX}")),
            Some(_) => (!self.exempt.is_empty()).then(|| format!("{PREFIX}-{}{SUFFIX}", &hash[..16])),
        }
    }

    /// The lock that a caller holds while it is online. A new owner would not know of one that has yet to reconnect.
    pub(super) fn announce(&self, home: &Path) -> Option<File> {
        private().read(true).open(home.join(self.file_name()?)).ok().filter(|file| file.lock_shared().is_ok())
    }

    /// Whether a caller is online that may dial a guard directly which this route would not.
    pub(super) fn is_gone_round(&self, home: &Path) -> bool {
        let is_another = |name: &str| {
            name.starts_with(PREFIX) && name.ends_with(SUFFIX) && self.file_name().as_deref() != Some(name)
        };
        let is_held = |file: File| matches!(file.try_lock(), Err(TryLockError::WouldBlock));
        let is_announced = |entry: fs::DirEntry| {
            entry.file_name().to_str().is_some_and(is_another)
                && private().create(false).open(entry.path()).is_ok_and(is_held)
        };
        self.proxy.is_some() && fs::read_dir(home).into_iter().flatten().flatten().any(is_announced)
    }

    /// Whether it hides the device at least as well as `other`.
    pub(super) fn covers(&self, other: &Self) -> bool {
        self == other || self.surroundings == other.surroundings && other.proxy.is_none()
    }
}
