//! The maps in the operator's folder, from which what was shut out can be shut out again after a restore.
//!
//! There is one, unless a restored network has been changed before it was told of all that it had forgotten.

use std::{io, path::Path};

use swarmpost_agent::MAP_FILE;
use swarmpost_disk::{Disk, RealDisk};
use swarmpost_map::Network;
use swarmpost_node::files;

use crate::Operator;

impl Operator {
    /// Keeps `network` in `folder`. A map that is there stays, if it shuts out anything that this one does not, or has settings that were lost.
    pub fn remember(&self, folder: &Path, network: &Network) -> anyhow::Result<()> {
        let disk: &dyn Disk = &RealDisk::new(folder)?;
        let _lock = files::lock_folder(folder)?;
        let kept = self.kept_maps(disk)?;
        let covers = |one: &Network, other: &Network| {
            // A node that a restore has forgotten may yet have to be evicted, and only that map has its key.
            one.roster.shuts_out_as_much_as(&other.roster)
                && one.roster.forgotten_from(&other.roster).next().is_none()
                && (one.has_settings_of(other) || one.version >= other.version && !one.has_forked_from(other))
        };
        if kept.iter().any(|(_, kept)| kept.version >= network.version && covers(kept, network)) {
            return Ok(());
        }
        let (spent, needed): (Vec<_>, Vec<_>) = kept.iter().partition(|(_, kept)| covers(network, kept));
        let names =
            [MAP_FILE.to_owned()].into_iter().chain((1..).map(|number| format!("{MAP_FILE}-{number}")));
        let mut free = names.filter(|name| needed.iter().all(|(taken, _)| taken != name));
        let name = free.next().expect("the names have no end");
        disk.replace(&name, &network.update_for_node(0))?;
        Ok(spent.iter().filter(|(old, _)| *old != name).try_for_each(|(old, _)| disk.remove(old))?)
    }

    /// What [`Operator::remember`] kept, by rising version.
    pub fn remembered(&self, folder: &Path) -> anyhow::Result<Vec<Network>> {
        let _lock = files::lock_folder(folder)?;
        let mut maps: Vec<_> =
            self.kept_maps(&RealDisk::new(folder)?)?.into_iter().map(|(_, map)| map).collect();
        maps.sort_by_key(|map| map.version);
        Ok(maps)
    }

    fn kept_maps(&self, disk: &(dyn Disk + 'static)) -> io::Result<Vec<(String, Network)>> {
        let is_map = |name: &String| match name.split_once('-') {
            Some((stem, number)) => stem == MAP_FILE && number.parse::<u32>().is_ok(),
            None => name == MAP_FILE,
        };
        let (blank, mut maps) = (Network::blank(self.genesis.signers()), Vec::new());
        for name in disk.list("")?.into_iter().filter(is_map) {
            let map = self.genesis.updated(&blank, &disk.read(&name)?.unwrap_or_default());
            maps.extend(map.ok().flatten().map(|map| (name, map)));
        }
        Ok(maps)
    }
}
