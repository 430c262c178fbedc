//! What a member gives to an altered program that collects.

use swarmpost_base::{Extras, MailboxId, SigningKey};
use swarmpost_onion::open_collected;
use swarmpost_wire::courier::{COLLECT, Collect};
use swarmpost_wire::mail::Span;

use super::*;

impl Org {
    /// The plain replies to a read that nobody has signed, and its chunks.
    fn collect(&mut self, mailbox: MailboxId, fetch: Fetch) -> (Vec<Reply>, Vec<Bytes>) {
        let leader = self.world.leader(self.world.network().map.shard_of(&mailbox)).unwrap();
        let extras = Extras::default().with(COLLECT, &Collect { frames: 3, parts: Vec::new() });
        let exchange = self.world.ask_with(leader, Request { mailbox, op: Op::Fetch(fetch) }, &extras, None);
        let (mut plain, mut chunks) = (Vec::new(), Vec::new());
        for reply in self.world.finish(exchange) {
            match reply {
                Reply::Collected(chunk) => chunks.push(chunk),
                reply => plain.push(reply),
            }
        }
        (plain, chunks)
    }

    fn read_key(&self, worker: Worker, mailbox: MailboxId) -> SigningKey {
        self.world.look(worker, |tx| tx.incoming().mailbox(&mailbox)).unwrap().key
    }
}

#[test]
fn only_the_read_key_in_force_tells_a_groups_mail_from_padding() {
    let (mut org, [amina, bosco]) = Org::of(4678, 1);
    let list = org.world.look(amina, |tx| tx.all_staff_mailbox()).unwrap();
    let old_key = org.read_key(amina, list);
    org.order(|tx| tx.revoke_staff("0"));
    let (_, before) = org.collect(list, Fetch::default());
    org.jot(org.registrar, ALL_STAFF, Message::text("an order"));
    org.settle(&[bosco]);
    let (plain, after) = org.collect(list, Fetch::default());
    assert!(plain.is_empty() && open_collected(&old_key, &after).is_empty());
    assert!(before.iter().map(Bytes::len).eq(after.iter().map(Bytes::len)));
    let replies = open_collected(&org.read_key(bosco, list), &after);
    assert!(matches!(&replies[..], [(Reply::Page(page), _)] if page.end && page.items.len() == 1));

    // A subscription or a branch would pass the seal by.
    for fetch in
        [Fetch { follow: true, ..Fetch::default() }, Fetch { span: Span::Newest(1), ..Fetch::default() }]
    {
        assert_eq!(org.collect(list, fetch).0, [Reply::Declined(Refusal::Malformed)]);
    }
}

#[test]
fn a_persons_mailbox_is_collected_only_with_a_proof() {
    let (mut org, [amina]) = Org::of(4679, 1);
    for mailbox in [amina, org.registrar].map(|worker| org.world.address(worker).mailbox()) {
        assert_eq!(org.collect(mailbox, Fetch::default()).0, [Reply::Declined(Refusal::NotOwner)]);
    }
}
