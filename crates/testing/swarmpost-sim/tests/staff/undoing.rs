//! A restore of every node must not undo a ruling, and a reinstatement must undo all of one.

use super::*;

#[test]
fn a_colleague_who_never_had_their_mail_puts_back_a_revocation_and_a_sign_out() {
    for (seed, follows) in [(50, false), (51, true)] {
        let (mut org, [leaver, owner, colleague]) = Org::of(seed, 2);
        let (backups, thief) = (org.world.back_up_swarms(), org.seize(owner));
        assert!(org.sign_out(owner, false));
        org.order(|tx| tx.revoke_staff("0"));
        org.settle(&[colleague]);
        org.world.restore_swarms(&backups);
        org.world.run(Duration::from_secs(60));
        assert!(org.can_fetch(leaver) && org.can_fetch(thief));
        if follows {
            org.world.set_receive(colleague, Receive::Push);
            org.world.set_online(colleague, true);
        }
        org.world.start_new_history();
        org.world.run(Duration::from_secs(10));
        if !follows {
            org.try_sync(colleague);
        }
        assert!(!org.can_fetch(leaver) && !org.can_fetch(thief) && org.can_fetch(owner), "{seed}");
    }
}

#[test]
fn somebody_who_is_reinstated_while_their_swarm_is_down_gets_their_teams_back() {
    for seed in 52..58 {
        let (mut org, [amina, _]) = Org::of(seed, 3);
        let team = org.key(amina, TEAM);
        org.order(|tx| tx.revoke_staff("0"));
        org.try_sync(amina);
        let (mailbox, map) = (org.world.address(amina).mailbox(), &org.world.network().map);
        let nodes = map.swarms[&map.placement(map.shard_of(&mailbox)).swarm].clone();
        nodes.iter().for_each(|&node| org.world.power_cut(node));
        org.world.command(org.registrar, |tx| tx.reinstate_staff("0")).unwrap();
        org.world.set_online(org.registrar, true);
        org.world.run(Duration::from_secs(20));
        nodes.into_iter().for_each(|node| org.world.start(node));
        org.world.run(PATIENCE);
        org.settle(&[]);
        (0..2).for_each(|_| org.try_sync(amina));
        assert_eq!(org.world.look(amina, |tx| tx.membership(&team)), Some(Membership::Active), "{seed}");
    }
}

#[test]
fn a_team_takes_posts_after_each_of_several_restores_from_one_backup() {
    for seed in 62..65 {
        let (mut org, [amina, _]) = Org::of(seed, 3);
        let (team, backups) = (org.key(amina, TEAM), org.world.back_up_swarms());
        for round in 0..4 {
            org.world.restore_swarms(&backups);
            org.world.run(Duration::from_secs(60));
            org.world.start_new_history();
            org.vouch();
            org.try_sync(amina);
            org.settle(&[]);
            org.try_sync(amina);
            let post = org.write(amina, team, "still here");
            let reason = org.world.look(amina, |tx| tx.line(tx.entry(post)?)).reason;
            let word = org.world.look(org.registrar, |tx| tx.own_word(&team));
            assert_eq!(org.state(amina, post), State::Saved, "{seed}, {round}: {reason:?}, {word:?}");
        }
    }
}

#[test]
fn lost_mail_and_an_invitation_wait_for_a_reinstatement() {
    let (mut org, [amina, bosco]) = Org::of(66, 1);
    let (backups, [to, from]) =
        (org.world.back_up_swarms(), [amina, bosco].map(|one| org.world.address(one)));
    let row = org.write(bosco, to.0, "lost");
    org.world.restore_swarms(&backups);
    org.world.run(Duration::from_secs(60));
    org.world.start_new_history();
    org.vouch();
    org.order(|tx| tx.revoke_staff("0"));
    org.try_sync(bosco);
    let reason = org.world.look(bosco, |tx| tx.line(tx.entry(row)?)).reason.unwrap();
    assert!(reason.contains("lost") && reason.contains("revoked"), "{reason}");
    // A colleague would hear of the revocation, and add nobody.
    let outsider = device(&mut org.world);
    let friends = claims::found(&mut org, outsider, "friends", amina);

    org.order(|tx| tx.reinstate_staff("0"));
    org.world.run(Duration::from_secs(5));
    org.world.leap(Duration::from_hours(8 * 24));
    [bosco, outsider, amina, amina].into_iter().for_each(|worker| org.try_sync(worker));
    assert!(org.line(amina, from.0, "lost").is_some());
    assert_eq!(org.world.look(amina, |tx| tx.membership(&friends)), Some(Membership::Active));
}
