//! A client's own posts, as they come back in its groups' pages.
//!
//! It has them already, so it tells of no delivery. A history gives each one a delivery when the cursor passes it, in
//! its place among the others.

use std::collections::{HashMap, HashSet, VecDeque};

use swarmpost_base::{MailboxId, MessageId};
use swarmpost_client::PageSeen;

pub struct Echo {
    pub mailbox: MailboxId,
    pub id: MessageId,
    pub digest: [u8; 32],
}

#[derive(Default)]
pub struct Echoes {
    expected: HashSet<MessageId>,
    /// What each cursor has just passed, from its first echo on.
    passed: HashMap<MailboxId, VecDeque<(MessageId, Option<Echo>)>>,
}

impl Echoes {
    pub fn expect(&mut self, id: MessageId) {
        self.expected.insert(id);
    }

    /// Returns whether any echo waits for its delivery.
    pub fn pass(&mut self, page: &PageSeen) -> bool {
        for &(id, digest) in &page.messages {
            let own = digest.filter(|_| self.expected.remove(&id));
            if own.is_some() || self.passed.contains_key(&page.mailbox) {
                let echo = own.map(|digest| Echo { mailbox: page.mailbox, id, digest });
                self.passed.entry(page.mailbox).or_default().push_back((id, echo));
            }
        }
        !self.passed.is_empty()
    }

    /// The echoes that come before a message which the client has delivered.
    pub fn before(&mut self, mailbox: MailboxId, delivered: MessageId) -> Vec<Echo> {
        let Some(passed) = self.passed.get_mut(&mailbox) else { return Vec::new() };
        let place = passed.iter().position(|(id, _)| *id == delivered).unwrap_or(0);
        passed.drain(..place).filter_map(|(_, echo)| echo).collect()
    }

    pub fn rest(&mut self) -> Vec<Echo> {
        self.passed.drain().flat_map(|(_, passed)| passed).filter_map(|(_, echo)| echo).collect()
    }
}
