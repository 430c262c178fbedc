//! One label has one head, whichever device sends first.

use swarmpost_base::{MessageId, NodeId};
use swarmpost_wire::mail::{Found, Item, ItemKind, Op, Refusal, Reply, Sought};

use crate::fleet::{DAY, Fleet, nodes};
use crate::worker::{Mail, Owner, head, part, refused_after, saved, text, texts};

const LEADER: NodeId = NodeId(1);

/// One of the messages under a label, as it is stored.
fn version(number: u8) -> Item {
    let mut id = MessageId([0xee; 16]);
    id.0[15] = number;
    Item { id, ..text(number.into()) }
}

fn labelled(number: u8) -> Vec<Item> {
    vec![Item { kind: ItemKind::LabelledHead { parts: 0 }, ..version(number) }]
}

#[test]
fn a_second_head_under_a_label_is_told_of_the_first_until_that_expires() {
    let (mut fleet, ada) = (Fleet::new(5), Owner::new(1));
    let taken = refused_after(0, Refusal::IdTaken(version(1).id));
    let racing = [1, 2].map(|number| fleet.begin(LEADER, &ada, Op::Send(labelled(number))));
    assert_eq!(racing.map(|circuit| fleet.replies(circuit)), [[saved(1)], [taken.clone()]]);
    assert_eq!(fleet.read(LEADER, &ada, 0), Mail::of(vec![version(1)]));
    assert_eq!(fleet.send(LEADER, &ada, labelled(2)), taken);

    // By now it is in the index, and dropped.
    fleet.store(LEADER, &ada, &texts(1..=200));
    fleet.drop(LEADER, &ada, 201);
    assert_eq!([1, 2].map(|number| fleet.send(LEADER, &ada, labelled(number))), [saved(1), taken]);

    fleet.age(DAY * 14 + DAY / 2);
    assert_eq!(fleet.send(LEADER, &ada, labelled(2)), saved(1));
    // IDs that only happen to start alike are not matched.
    assert_eq!(fleet.send(LEADER, &ada, vec![version(3)]), saved(1));
}

#[test]
fn a_leader_that_is_cut_off_does_not_say_that_a_label_is_taken() {
    let (mut fleet, ada) = (Fleet::new(5), Owner::new(1));
    assert_eq!(fleet.send(LEADER, &ada, labelled(1)), saved(1));
    fleet.isolated.extend(nodes([1]));
    assert_ne!(fleet.send(LEADER, &ada, labelled(2)), refused_after(0, Refusal::IdTaken(version(1).id)));
}

/// Stores a file, drops it, and sends its head twice more as `kind`. Returns the heads that the mailbox then has.
fn after_a_drop_and_a_resend(kind: ItemKind) -> Vec<Item> {
    let (mut fleet, ada) = (Fleet::new(5), Owner::new(1));
    let file = Item { kind, ..head(1, 2) };
    fleet.store(LEADER, &ada, &[part(1, 0), part(1, 1), file.clone()]);
    assert_eq!(fleet.drop(LEADER, &ada, 1), Reply::Dropped);
    assert_eq!(fleet.ask(LEADER, &ada, Op::Probe(vec![file.item_id()])), Reply::Probed(vec![true]));
    (0..2).for_each(|_| assert_eq!(fleet.send(LEADER, &ada, vec![file.clone()]), saved(1)));
    let heads = Vec::from_iter(
        fleet.pages(LEADER, &ada, ada.fetch()).unwrap().into_iter().flat_map(|page| page.items),
    );
    assert_eq!(fleet.has_parts(LEADER, &ada, 1, 2), [!heads.is_empty(); 2]);
    heads
}

#[test]
fn a_late_retry_does_not_undo_a_drop() {
    for kind in [ItemKind::Head { parts: 2 }, ItemKind::LabelledHead { parts: 2 }] {
        assert_eq!(after_a_drop_and_a_resend(kind), []);
    }
}

#[test]
fn a_sender_finds_a_head_by_its_id_or_its_label_and_hears_of_a_drop() {
    let (mut fleet, ada) = (Fleet::new(5), Owner::new(1));
    let sought = [(1, false), (2, true), (2, false)]
        .map(|(number, is_labelled)| Sought { id: version(number).id, is_labelled });
    let find = |fleet: &mut Fleet| fleet.ask(LEADER, &ada, Op::Find(sought.to_vec()));
    let found = |is_dropped| {
        let first = Some(Found { id: version(1).id, is_dropped });
        Reply::Found(vec![first, first, None])
    };
    assert_eq!(find(&mut fleet), Reply::Found(vec![None; 3]));
    fleet.store(LEADER, &ada, &labelled(1));
    assert_eq!(find(&mut fleet), found(false));
    assert_eq!(fleet.drop(LEADER, &ada, 1), Reply::Dropped);
    assert_eq!(find(&mut fleet), found(true));
    fleet.age(DAY * 14 + DAY / 2);
    assert_eq!(find(&mut fleet), Reply::Found(vec![None; 3]));
}
