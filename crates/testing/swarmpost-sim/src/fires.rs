//! A whole swarm is destroyed, and the operator accepts that.

use swarmpost_base::ShardId;
use swarmpost_directory::admin::Request as Order;
use swarmpost_map::NodeRole;

use crate::World;

impl World {
    /// Destroys every member of `shard`, and runs until new ones serve their shards, empty. No worker is woken.
    pub fn burn_swarm(&mut self, shard: ShardId) {
        let members = self.network.map.members(shard).to_vec();
        members.iter().for_each(|node| self.destroy(*node));
        members.iter().for_each(|_| _ = self.join(NodeRole::Storage));
        self.insist(Order::DeclareLost(members));
        let stranded = self.await_stranded(shard);
        self.give_up(&stranded, &[]);
        self.insist(Order::AcceptLoss(stranded));
        self.settle();
    }
}
