//! A client's own posts, as they come back in its groups' pages.
//!
//! It has them already, so it tells of no delivery. A history gives each one a delivery when the cursor passes it, in
//! its place among the others.

use std::collections::{HashMap, HashSet, VecDeque};

use swarmpost_base::{MailboxId, MessageId};
use swarmpost_client::PageSeen;
use tokio::sync::watch;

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
    /// The client's changes, which it signals at the end of a step. It is marked as seen at each page.
    steps: Option<watch::Receiver<()>>,
}

impl Echoes {
    pub fn expect(&mut self, id: MessageId) {
        self.expected.insert(id);
    }

    pub fn follow(&mut self, changes: watch::Receiver<()>) {
        self.steps = Some(changes);
    }

    /// If any echo waits for its delivery, returns the wait for the end of the client's step.
    pub fn pass(&mut self, page: &PageSeen) -> Option<impl Future<Output = ()> + use<>> {
        for &(id, digest) in &page.messages {
            self.steps.iter_mut().for_each(watch::Receiver::mark_unchanged);
            let own = digest.filter(|_| self.expected.remove(&id));
            if own.is_some() || self.passed.contains_key(&page.mailbox) {
                let echo = own.map(|digest| Echo { mailbox: page.mailbox, id, digest });
                self.passed.entry(page.mailbox).or_default().push_back((id, echo));
            }
        }
        let steps = (!self.passed.is_empty()).then(|| self.steps.clone())?;
        Some(async move {
            if let Some(mut steps) = steps {
                steps.changed().await.ok();
            }
        })
    }

    /// The echoes that come before a message which the client has delivered.
    pub fn before(&mut self, mailbox: MailboxId, delivered: MessageId) -> Vec<Echo> {
        let Some(passed) = self.passed.get_mut(&mailbox) else { return Vec::new() };
        let place = passed.iter().position(|(id, _)| *id == delivered).unwrap_or(0);
        passed.drain(..place).filter_map(|(_, echo)| echo).collect()
    }

    /// Whether the client may have yet to tell of deliveries from its last page. They come before the rest.
    pub fn is_in_mid_step(&self) -> bool {
        self.steps.as_ref().is_some_and(|steps| matches!(steps.has_changed(), Ok(false)))
    }

    pub fn rest(&mut self) -> Vec<Echo> {
        self.passed.drain().flat_map(|(_, passed)| passed).filter_map(|(_, echo)| echo).collect()
    }
}

#[test]
fn an_echo_waits_for_the_deliveries_of_its_own_step() {
    use futures_util::FutureExt;

    let (mut echoes, (step, changes)) = (Echoes::default(), watch::channel(()));
    let page = |ids: [u8; 2]| PageSeen {
        mailbox: MailboxId(swarmpost_base::PublicKey([1; 32])),
        cursor: 0,
        next: 2,
        expired: 0,
        end: true,
        pushed: false,
        started: Default::default(),
        messages: ids.map(|id| (MessageId([id; 16]), Some([0; 32]))).into(),
    };
    echoes.follow(changes);
    [2, 4].into_iter().for_each(|id| echoes.expect(MessageId([id; 16])));
    step.send_replace(());

    let mut first = Box::pin(echoes.pass(&page([1, 2])).unwrap());
    assert!(first.as_mut().now_or_never().is_none() && echoes.is_in_mid_step());
    step.send_replace(());
    assert!(first.now_or_never().is_some());
    // The next step begins before that waiter has had its turn.
    let second = echoes.pass(&page([3, 4])).unwrap();
    assert!(echoes.is_in_mid_step());
    step.send_replace(());
    assert!(second.now_or_never().is_some() && !echoes.is_in_mid_step());
    assert_eq!(echoes.rest().len(), 2);
}
