//! A random story for each seed. After each step, everybody is held against what has been decided.

use rand::RngExt;
use swarmpost_client::social::Doubt;

use super::*;

const PEOPLE: usize = 4;
const STEPS: usize = 10;

struct Person {
    device: Worker,
    is_revoked: bool,
    /// Copies that were signed out, and devices of an address that was replaced.
    shut_out: Vec<Worker>,
    /// What the swarm has saved for the present address, with its senders' keys.
    mail: Vec<(PublicKey, String)>,
}

struct Story {
    org: Org,
    people: Vec<Person>,
    old_swarms: Vec<swarmpost_sim::Backup>,
    old_registrar: Worker,
    told: Vec<String>,
}

/// `STAFF_SEEDS=0..500` runs more.
#[test]
fn random_stories_shut_out_whom_they_must_and_nobody_else() {
    for seed in swarmpost_sim::seeds_from("STAFF_SEEDS", 0..6) {
        let (mut org, devices) = Org::of::<PEOPLE>(100 + seed, 3);
        let person = |device| Person { device, is_revoked: false, shut_out: Vec::new(), mail: Vec::new() };
        let (old_swarms, old_registrar) = (org.world.back_up_swarms(), org.seize(org.registrar));
        let told = vec![format!("seed {seed}")];
        let mut story = Story { org, people: devices.map(person).into(), old_swarms, old_registrar, told };
        for _ in 0..STEPS {
            story.step();
            story.check();
        }
    }
}

impl Drop for Story {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("{}", self.told.join("; "));
        }
    }
}

impl Story {
    fn step(&mut self) {
        // The first person is never touched, and writes to the rest.
        let (kind, place) =
            (self.org.world.random().random_range(0..11), self.org.world.random().random_range(1..PEOPLE));
        let (org, person, id) = (&mut self.org, &mut self.people[place], place.to_string());
        let mut tell = |what: &str| self.told.push(format!("{what} {place}"));
        match kind {
            0 | 1 if !person.is_revoked => {
                tell(["seize", "seize, and the thief is first,"][kind]);
                let thief = org.seize(person.device);
                if kind == 1 {
                    assert!(org.sign_out(thief, false));
                    org.settle(&[]);
                }
                assert!(org.sign_out(person.device, kind == 1));
                person.shut_out.push(thief);
            }
            2 if !person.is_revoked => {
                tell("take the only device of");
                assert!(org.sign_out(person.device, false));
                org.settle(&[]);
                let restored = org.restore(person.device);
                assert!(org.sign_out(restored, true));
                person.shut_out.push(std::mem::replace(&mut person.device, restored));
            }
            0..=4 => {
                person.is_revoked ^= true;
                tell(if person.is_revoked { "revoke" } else { "reinstate" });
                org.order(
                    |tx| if person.is_revoked { tx.revoke_staff(&id) } else { tx.reinstate_staff(&id) },
                );
            }
            5 => {
                tell("replace");
                org.order(|tx| tx.replace_staff(&id));
                person.shut_out.push(std::mem::replace(&mut person.device, org.join(place)));
                (person.is_revoked, person.mail) = (false, Vec::new());
                org.world.sync(&[person.device]);
            }
            6 => {
                tell("back up");
                (self.old_swarms, self.old_registrar) =
                    (org.world.back_up_swarms(), org.seize(org.registrar));
            }
            7 => {
                tell("restore every node");
                org.world.restore_swarms(&self.old_swarms);
                org.world.run(Duration::from_secs(60));
                org.world.start_new_history();
                org.vouch();
            }
            8 => {
                tell("burn the swarm of");
                let (mailbox, map) = (org.world.address(person.device).mailbox(), &org.world.network().map);
                let nodes = map.swarms[&map.placement(map.shard_of(&mailbox)).swarm].clone();
                org.world.burn(mailbox, nodes);
                // Mirrors bring each lock back, with no device connected.
                assert!(person.shut_out.iter().all(|&device| !org.can_fetch(device)));
                assert_eq!(org.can_fetch(person.device), !person.is_revoked);
                self.old_swarms = org.world.back_up_swarms();
                org.vouch();
            }
            _ => {
                tell(["restore the registrar's backup", "restore the registrar's phrase"][kind - 9]);
                org.registrar =
                    if kind == 9 { org.seize(self.old_registrar) } else { org.restore(org.registrar) };
                org.world.set_device_clock(org.registrar, clock(&org.world));
                org.import();
            }
        }
    }

    fn check(&mut self) {
        let (org, first, text) = (&mut self.org, self.people[0].device, format!("after {}", self.told.len()));
        // Owners put their locks back, then the registrar and the writer hear of it.
        self.people.iter().for_each(|person| org.try_sync(person.device));
        org.settle(&[]);
        org.try_sync(first);
        let (team, sender) = (org.key(first, TEAM), org.world.address(first).0);
        let post = org.write(first, team, &text);
        assert_eq!(org.state(first, post), State::Saved);
        let mut active = vec![Address(sender)];
        for (name, person) in NAMES.iter().zip(&mut self.people).skip(1) {
            let address = org.world.address(person.device);
            let row = org.write(first, address.0, &text);
            assert_eq!(
                org.state(first, row),
                if person.is_revoked { State::Refused(Refusal::Revoked) } else { State::Saved }
            );
            let shown = org.world.look(first, |tx| tx.name_of(&address));
            assert_eq!(shown.as_deref(), Some(*name).filter(|_| !person.is_revoked));
            org.try_sync(person.device);
            assert_eq!(org.can_fetch(person.device), !person.is_revoked);
            assert_eq!(org.line(person.device, team, &text).is_some(), !person.is_revoked);
            if !person.is_revoked {
                active.push(address);
                person.mail.push((sender, text.clone()));
                assert!(
                    person.mail.iter().all(|(from, text)| org.line(person.device, *from, text).is_some())
                );
                org.write(person.device, sender, &text);
                org.try_sync(first);
                assert_eq!(org.line(first, address.0, &text).unwrap().doubt, None::<Doubt>);
            }
            for &device in &person.shut_out {
                assert!(!org.can_fetch(device));
                // A copy, so that the thief's own program never helps by putting a lock back.
                let copy = org.seize(device);
                org.try_sync(copy);
                assert!(org.line(copy, team, &text).is_none() && org.line(copy, sender, &text).is_none());
            }
        }
        active.sort();
        assert!(org.members(TEAM) == active && org.members("all-staff") == active);
    }
}
