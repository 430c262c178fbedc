//! Sites: the data centres that hosts stand in, each of which may be lost whole.

use serde::{Deserialize, Serialize};
use swarmpost_base::limits::{CRASHES_TOLERATED, SWARM_MEMBERS_MAX};
use swarmpost_base::{Extra, HostId, NodeId};

use crate::{Column, NodeCard, Relay, Roster};

/// In the roster, by site.
const SITE_NAMES: Column<String> = Column::new(0);
/// In the roster, by host.
const HOST_SITES: Column<SiteId> = Column::new(1);
/// In the roster, by site.
const SLOW_SITES: Column<()> = Column::new(2);
/// Among a relay's extras.
const RELAY_SITE: Extra<SiteId> = Extra::new(0);
const RELAY_IS_SLOW: Extra<()> = Extra::new(1);

const SITE_NAME_BYTES_MAX: usize = 63;

/// A site, numbered from 1 as it is first named.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SiteId(pub u32);

/// The most members that a swarm should have in one site, if storage nodes stand in this many.
pub fn members_per_site_max(sites: usize) -> usize {
    match sites {
        0 | 1 => SWARM_MEMBERS_MAX,
        2 => CRASHES_TOLERATED + 1,
        _ => CRASHES_TOLERATED,
    }
}

/// Says what, if anything, is wrong with a site's name.
pub fn check_site_name(name: &str) -> Result<(), &'static str> {
    match crate::card::is_plain_name(name, SITE_NAME_BYTES_MAX) {
        true => Ok(()),
        false => Err("a site's name has 1 to 63 letters, digits and the marks - _ . :"),
    }
}

impl Roster {
    /// Where `host` stands, if the operator has said.
    pub fn site_of_host(&self, host: HostId) -> Option<SiteId> {
        self.annex.get(HOST_SITES, host.0.into())
    }

    /// Where `node` stands, if the operator has said.
    pub fn site(&self, node: NodeId) -> Option<SiteId> {
        self.site_of_host(self.nodes.get(&node)?.host)
    }

    /// Every site that has been named, as first spelt. Letter case does not matter.
    pub fn sites(&self) -> impl Iterator<Item = (SiteId, String)> {
        self.annex.rows(SITE_NAMES).map(|(row, name)| (SiteId(row as u32), name))
    }

    /// The operator's name for `site`.
    pub fn site_name(&self, site: SiteId) -> String {
        self.annex.get(SITE_NAMES, site.0.into()).unwrap_or_default()
    }

    /// The site called `name`.
    pub fn site_named(&self, name: &str) -> Option<SiteId> {
        self.sites().find(|(_, known)| known.eq_ignore_ascii_case(name)).map(|(site, _)| site)
    }

    /// Puts `host` in the site called `name`, which may be new.
    pub fn set_site(&mut self, host: HostId, name: &str) {
        let site = self.site_named(name).unwrap_or_else(|| {
            let site = SiteId(self.sites().count() as u32 + 1);
            self.annex.set(SITE_NAMES, site.0.into(), &name.to_owned());
            site
        });
        self.annex.set(HOST_SITES, host.0.into(), &site);
    }

    /// Gives `host` the site that `card` names. A card never moves a host, since it may be from stale settings.
    pub fn take_site(&mut self, host: HostId, card: &NodeCard) -> Result<(), String> {
        let Some(name) = &card.site else { return Ok(()) };
        match self.site_of_host(host).map(|site| self.site_name(site)) {
            Some(known) if !known.eq_ignore_ascii_case(name) => {
                return Err(format!(
                    "host {} is in site {known}, not {name}; correct the node's `site`, or use `swarmpost node set-site`",
                    card.host
                ));
            }
            _ => self.set_site(host, name),
        }
        Ok(())
    }

    /// Whether the other sites find `site` slow or silent.
    pub fn is_slow(&self, site: SiteId) -> bool {
        self.annex.get(SLOW_SITES, site.0.into()).is_some()
    }

    /// See [`Roster::is_slow`].
    pub fn set_slow(&mut self, site: SiteId, is_slow: bool) {
        match is_slow {
            true => self.annex.set(SLOW_SITES, site.0.into(), &()),
            false => self.annex.remove(SLOW_SITES, site.0.into()),
        }
    }

    /// A relay's entry in the workers' map.
    pub fn relay(&self, node: NodeId) -> Option<Relay> {
        let mut relay = self.nodes.get(&node)?.relay(self.duty(node)?);
        if self.site(node).is_some_and(|site| self.is_slow(site)) {
            relay.extras.set(RELAY_IS_SLOW, &());
        }
        Some(relay.in_site(self.site(node)))
    }
}

impl Relay {
    /// Where it stands, if the operator has said. Workers learn no site's name.
    pub fn site(&self) -> Option<SiteId> {
        self.extras.get(RELAY_SITE)
    }

    /// Whether the other sites find its site slow or silent, so that it should be used only if no other works.
    pub fn is_slow(&self) -> bool {
        self.extras.get(RELAY_IS_SLOW).is_some()
    }

    /// Whether both are known to stand in one site.
    pub fn shares_site(&self, other: &Self) -> bool {
        self.site().is_some() && self.site() == other.site()
    }

    /// This relay, in `site`.
    pub fn in_site(mut self, site: Option<SiteId>) -> Self {
        site.iter().for_each(|site| self.extras.set(RELAY_SITE, site));
        self
    }
}
