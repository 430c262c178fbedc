//! Nodes that are admitted again under other numbers, as after a restore from before they joined.
//!
//! The world names a machine by its node's number. So two machines change places, each with a new address.

use swarmpost_base::NodeId;

use crate::World;

impl World {
    /// Switches both off, and gives each the other's number. Their folders, which still know the old one, go with them.
    pub fn swap_numbers(&mut self, pair: [NodeId; 2]) {
        self.note(format_args!("swap the numbers of {pair:?}"));
        pair.into_iter().for_each(|node| self.power_cut(node));
        let starts = pair.map(|node| self.node(node).starts).into_iter().max().unwrap_or(0);
        let addresses = pair.map(|node| self.node(node).card.contact.address);
        self.nodes.swap(pair[0].0 as usize - 1, pair[1].0 as usize - 1);
        for (id, address) in pair.into_iter().zip(addresses) {
            let node = self.node_mut(id);
            node.former_numbers.push(std::mem::replace(&mut node.id, id));
            // Nothing that was meant for an earlier process in this place may reach the next.
            (node.card.contact.address, node.starts) = (address, starts);
        }
    }
}
