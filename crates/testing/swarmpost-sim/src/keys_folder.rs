//! Nodes that are set up again without the folder that has their onion keys and their spare map.

use swarmpost_base::NodeId;

use crate::World;

impl World {
    /// Kills the process, and empties its keys folder. Its identity stays.
    pub fn lose_keys_folder(&mut self, node: NodeId) {
        self.note(format_args!("empty the keys folder of {node}"));
        self.kill(node);
        self.node(node).keys.wipe();
    }

    /// Lets a directory that knows of no map sign the network's first versions again. No node with a map takes them.
    pub fn expect_first_versions_again(&mut self) {
        self.maps.first_version = self.network.version - 1;
    }
}
