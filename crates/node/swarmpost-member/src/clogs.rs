//! Which middles' long reads may start.
//!
//! A node hears of a clog a few turns late. A link that has just cleared would meanwhile get those turns' whole work, which
//! is a megabyte. So it starts with one read a turn, and gets one more after each turn in which it has used its share.

use std::collections::BTreeMap;

use swarmpost_base::NodeId;

/// A turn starts no more than this anyway.
const SHARE_MAX: usize = 16;

#[derive(Default)]
pub struct Clogs(BTreeMap<NodeId, Share>);

/// Reads in one turn. A clogged link has none.
struct Share {
    whole: usize,
    left: usize,
}

impl Clogs {
    pub fn set(&mut self, middle: NodeId, is_clogged: bool) {
        let whole = usize::from(!is_clogged);
        self.0.insert(middle, Share { whole, left: whole });
    }

    pub fn forget(&mut self, middle: NodeId) {
        self.0.remove(&middle);
    }

    pub fn has_room(&self, middle: NodeId) -> bool {
        self.0.get(&middle).is_none_or(|share| share.left > 0)
    }

    /// Counts a read, if there is room for it.
    pub fn admit(&mut self, middle: NodeId) -> bool {
        self.0
            .get_mut(&middle)
            .is_none_or(|share| share.left.checked_sub(1).map(|it| share.left = it).is_some())
    }

    pub fn end_turn(&mut self) {
        self.0.retain(|_, share| {
            share.whole += usize::from(share.whole > 0 && share.left == 0);
            share.left = share.whole;
            share.whole < SHARE_MAX
        });
    }
}
