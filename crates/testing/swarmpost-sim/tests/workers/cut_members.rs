//! Members that are cut off from their peers, while the middles still reach them.

use swarmpost_map::NodeRole;

use super::*;

#[test]
fn mail_is_not_called_refused_while_a_majority_of_its_swarm_serves() {
    for cut in 1..=2 {
        let mut world = world(6007, 6, 5);
        let people = [(); 12].map(|()| writer(&mut world));
        world.sync(&people);
        let members = world.nodes(NodeRole::Storage);
        let map = world.network().map.clone();
        let leader = map.placement(map.shard_of(&world.address(people[0]).mailbox())).leader;
        let others = members.iter().copied().filter(|&member| member != leader);
        for member in [leader].into_iter().chain(others).take(cut) {
            world.partition(&[member], &Vec::from_iter(members.iter().copied().filter(|&it| it != member)));
        }
        world.run(10 * SECOND);
        // Each is a new process, which knows of no failure yet.
        for (&from, &to) in people.iter().zip(people.iter().cycle().skip(1)) {
            world.crash_worker(from);
            let id = text(&mut world, from, to);
            world.set_online(from, true);
            world.wait_for("a flush", MINUTE, |world| world.engine(from).is_flushed().unwrap());
            assert_eq!(outcomes(&world, from, id).last(), Some(&State::Saved), "with {cut} cut off");
        }
    }
}
