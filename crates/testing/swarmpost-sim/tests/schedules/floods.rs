//! What the operator learns of a flood.

use swarmpost_directory::admin::{Request, Response};

use crate::*;

fn overloaded(world: &mut World) -> Vec<NodeId> {
    let Ok(Response::Overloaded(nodes)) = world.admin(Request::Overloaded) else {
        panic!("no list of nodes")
    };
    nodes
}

#[test]
fn the_directory_names_a_member_for_as_long_as_a_flood_has_it_turn_mail_away() {
    let (mut world, _, [leader, ..]) = swarm::<5>();
    let write_to_made_up_mailboxes = |world: &mut World, count| {
        for _ in 0..count {
            let (mailbox, item) = (world.mailbox_in(SHARD), world.item(100));
            world.begin_send(leader, &mailbox, &[item]);
        }
        world.run(seconds(1));
    };
    (0..40).for_each(|_| write_to_made_up_mailboxes(&mut world, 500));
    assert_eq!(overloaded(&mut world), [], "all of those were taken");
    (0..12).for_each(|_| write_to_made_up_mailboxes(&mut world, 200));
    assert_eq!(overloaded(&mut world), [leader]);
    world.run(seconds(20));
    assert_eq!(overloaded(&mut world), []);
}
