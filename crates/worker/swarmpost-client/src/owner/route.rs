//! How a process would reach the network. An owner has the route of the caller that started it.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use swarmpost_link::{Dialer, ProxySetting};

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

    /// Whether it hides the device at least as well as `other`.
    pub(super) fn covers(&self, other: &Self) -> bool {
        self == other || self.surroundings == other.surroundings && other.proxy.is_none()
    }
}
