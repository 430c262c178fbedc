//! A repair in the middle of healing.

use swarmpost_base::{MessageId, WallTime};
use swarmpost_client::{Draft, Error, Home, Identity, Message, StoreMode, Tx};
use swarmpost_map::{EpochName, testing::TestNetwork};
use swarmpost_wire::custody::Stub;
use swarmpost_wire::mail::Item;

#[test]
fn a_repair_loses_no_message_or_notice_that_is_being_sent_again_and_invents_none() {
    let (folder, network) = (tempfile::TempDir::new().unwrap(), TestNetwork::new(4, 1, 5, 1));
    Home::create(folder.path(), Identity::from_seed([1; 32]), &network.invite, None).unwrap();
    let (home, map) = (Home::unlock(folder.path(), None).unwrap(), &network.network.map);
    let to = Identity::from_seed([2; 32]).address();
    let mailbox = to.mailbox();
    let heads = |tx: &Tx| {
        let places = tx.outgoing().ready_heads(&mailbox, 9).unwrap().into_iter();
        Vec::from_iter(places.flat_map(|place| tx.outgoing().head_parcel(&mailbox, place).unwrap()))
    };
    let waiting_after = |work: &dyn Fn(&Tx) -> Result<(), Error>| {
        let ids = |tx: &Tx| work(tx).map(|()| Vec::from_iter(heads(tx).iter().map(|head| head.item.id)));
        home.store(StoreMode::Scratch).unwrap().write(WallTime(0), ids).unwrap().0
    };

    let before = waiting_after(&|tx| {
        tx.queue(&Draft::to(to, Message::text("lost")))?;
        let (head, mut stub) = (heads(tx).remove(0), Stub::default());
        // The map has no such epoch.
        stub.saved.epoch = EpochName([7; 4]);
        tx.outgoing().mark_saved(&head)?;
        tx.custody(map).keep(mailbox, mailbox, &head, stub)?;
        tx.custody(map).keep_notice(mailbox, &Item { id: MessageId([9; 16]), ..head.item }, stub)
    });
    let salvage = home.rebuild(None).unwrap();
    assert!(salvage.is_whole() && (salvage.messages, salvage.unsent) == (1, 1), "{salvage:?}");
    let after = waiting_after(&|tx| tx.custody(map).follow_map());
    assert!(before.len() == 2 && after == before, "{before:?} {after:?}");
}
