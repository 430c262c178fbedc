//! Keeps one process's mail from leaving by another that would go round its proxy.
//!
//! Each process that is online, and dials some guard directly, has a shared lock on a file that is named for which.

use std::collections::BTreeSet;
use std::fs::{self, File, TryLockError};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use swarmpost_base::codec;
use swarmpost_link::Dialer;
use swarmpost_map::{Duty, Invite, WorkerMap};

use crate::home::private;

const PREFIX: &str = "direct";
const SUFFIX: &str = ".lock";

/// Which guards a process dials without a proxy.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Direct {
    All,
    /// Those whose addresses have this hash.
    Some(blake3::Hash),
    None,
}

impl Direct {
    /// For a `dialer` with a proxy. Only the guards themselves show what its exemptions come to.
    pub(crate) fn of(dialer: &Dialer, map: &WorkerMap, invite: &Invite) -> Self {
        let mapped = map.map().into_iter().flat_map(|map| map.relays.values());
        let mapped = mapped.filter(|relay| relay.duty != Duty::Middle).flat_map(|relay| relay.addresses());
        let invited = invite
            .relays
            .iter()
            .flat_map(|relay| relay.more_addresses.iter().chain([&relay.contact.address]));
        let (exempt, others): (BTreeSet<SocketAddr>, _) =
            mapped.chain(invited.copied()).partition(|guard| dialer.is_exempt(*guard));
        match (exempt.is_empty(), others.is_empty()) {
            (true, _) => Self::None,
            (false, true) => Self::All,
            (false, false) => Self::Some(blake3::hash(&codec::encode(&exempt))),
        }
    }

    fn file_name(self) -> Option<String> {
        match self {
            Self::All => Some(format!("{PREFIX}{SUFFIX}")),
            Self::Some(hash) => Some(format!("{PREFIX}-{}{SUFFIX}", &hash.to_hex()[..16])),
            Self::None => None,
        }
    }
}

pub(crate) struct Routing {
    home: PathBuf,
    announced: Option<(Direct, File)>,
}

impl Routing {
    /// Makes the usual file now, while the disk has room. `home` is absolute.
    pub(crate) fn new(home: &Path) -> std::io::Result<Self> {
        private().open(home.join(format!("{PREFIX}{SUFFIX}")))?;
        Ok(Self { home: home.into(), announced: None })
    }

    /// Tells other processes how this one would send the home's mail.
    pub(crate) fn announce(&mut self, direct: Direct) {
        if self.announced.as_ref().map_or(Direct::None, |(announced, _)| *announced) != direct {
            let file =
                direct.file_name().and_then(|name| private().read(true).open(self.home.join(name)).ok());
            self.announced = file.filter(|file| file.try_lock_shared().is_ok()).map(|file| (direct, file));
        }
    }

    /// Whether another process would dial directly a guard that one with `own` would not.
    ///
    /// Ask inside a write to the store, or two that ask at once would find each other.
    pub(crate) fn would_go_round(&self, own: Direct) -> bool {
        if own == Direct::All {
            return false;
        }
        let names = fs::read_dir(&self.home).into_iter().flatten().flatten();
        let mut others = names.filter_map(|file| file.file_name().into_string().ok()).filter(|name| {
            name.starts_with(PREFIX) && name.ends_with(SUFFIX) && Some(name) != own.file_name().as_ref()
        });
        let is_held = |file: File| matches!(file.try_lock(), Err(TryLockError::WouldBlock));
        others.any(|name| private().create(false).open(self.home.join(name)).is_ok_and(is_held))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_process_with_other_exemptions_would_go_round() {
        let [one, other] = [b"one", b"two"].map(|guards| Direct::Some(blake3::hash(guards)));
        let all = [Direct::All, one, other, Direct::None];
        let home = tempfile::tempdir().unwrap();
        let [mut follower, sender] = [(); 2].map(|()| Routing::new(home.path()).unwrap());
        for (theirs, expected) in [
            (Direct::All, [false, true, true, true]),
            (one, [false, false, true, true]),
            (Direct::None, [false; 4]),
        ] {
            follower.announce(theirs);
            assert_eq!(all.map(|own| sender.would_go_round(own)), expected);
        }
    }
}
