//! Random runs of losses, restores, reboots and changes of retention, while a sender is mostly away.
//!
//! The swarm itself says what it holds before and after each. What it lost must go again, and nothing else.

use rand::RngExt;
use swarmpost_facts::Setting;
use swarmpost_map::{NodeRole, Policy};
use swarmpost_wire::mail::{ItemId, Op, Reply, Request};

use super::healing::{burn, finish, pair_in, reboot, restore, times_saved};
use super::*;

const STEPS: usize = 16;
const RETENTIONS: [u32; 3] = [60, 200, 420];
/// The directory's time is this far off at most.
const SLACK: Duration = Duration::from_secs(150);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fate {
    Waiting,
    Lost,
    /// It expired a moment ago, so a loss now may revive it.
    JustExpired,
    Expired,
    /// Such a loss came, or a restore took the time back.
    MayGoAgain,
}

struct Story {
    world: World,
    sender: Worker,
    reader: Worker,
    /// Each with how often it has been saved.
    mail: Vec<(MessageId, usize, Fate)>,
    told: Vec<String>,
}

/// `LOSS_SEEDS=0..500` runs more.
#[test]
fn random_runs_of_losses_bring_back_what_was_waiting_and_nothing_else() {
    for seed in swarmpost_sim::seeds_from("LOSS_SEEDS", 0..3) {
        let policy = Policy { retention: RETENTIONS[1] * SECOND, ..Policy::default() };
        let (world, sender, reader) = pair_in(1000 + seed, Layout { policy, ..Layout::default() });
        Story { world, sender, reader, mail: Vec::new(), told: vec![format!("seed {seed}")] }.run();
    }
}

/// A member counts at most a second of each freeze, so the mail outlives two retentions by the clock on the wall.
#[test]
fn mail_that_waits_in_a_swarm_which_keeps_freezing_goes_again_when_that_swarm_burns() {
    let policy = Policy { retention: 100 * SECOND, ..Policy::default() };
    let (mut world, sender, reader) = pair_in(1100, Layout { policy, ..Layout::default() });
    let (id, members) = (text(&mut world, sender, reader), world.nodes(NodeRole::Storage));
    finish(&mut world, sender);
    for _ in 0..50 {
        for (is_paused, millis) in [(true, 4000), (false, 400)] {
            members.iter().for_each(|&member| world.set_paused(member, is_paused));
            world.run(Duration::from_millis(millis));
        }
    }
    let witness = world.restore_from_phrase(reader);
    finish(&mut world, witness);
    assert_eq!(delivered(&world, witness), [id]);

    burn(&mut world, reader);
    world.sync(&[sender]);
    world.sync(&[reader]);
    assert_eq!(delivered(&world, reader), [id]);
}

impl Drop for Story {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("{}", self.told.join("; "));
        }
    }
}

impl Story {
    fn run(&mut self) {
        let (mut backup, mut is_undeclared) = (self.world.backup_everything(), false);
        for _ in 0..STEPS {
            let (kind, world) = (self.world.random().random_range(0..12), &mut self.world);
            let mut tell = |what: &str| self.told.push(what.to_owned());
            match kind {
                0..3 => {
                    tell("send");
                    self.connect();
                    let id = text(&mut self.world, self.sender, self.reader);
                    finish(&mut self.world, self.sender);
                    self.mail.push((id, 1, Fate::Waiting));
                }
                3..6 => {
                    tell("wait");
                    world.run(SLACK);
                    self.change(Fate::JustExpired, Fate::Expired);
                }
                6 => {
                    let count = if world.random().random_bool(0.5) { 34 } else { 1 };
                    tell(&format!("{count} reboots"));
                    (0..count).for_each(|_| reboot(world));
                }
                7 | 8 => {
                    let seconds = RETENTIONS[world.random().random_range(0..RETENTIONS.len())];
                    tell(&format!("retention {seconds}"));
                    world.insist(world.setting(Setting::Retention(seconds * SECOND)));
                    world.run(5 * SECOND);
                }
                9 | 10 => {
                    tell("burn");
                    // A device that holds a lost map would never hear of the new swarm.
                    if std::mem::take(&mut is_undeclared) {
                        world.start_new_history();
                        world.settle();
                    }
                    burn(world, self.reader);
                    backup = world.backup_everything();
                    self.change(Fate::Waiting, Fate::Lost);
                    self.change(Fate::JustExpired, Fate::MayGoAgain);
                }
                _ => {
                    tell("restore");
                    restore(world, &backup);
                    is_undeclared = true;
                    // No backup here has any mail.
                    self.change(Fate::Waiting, Fate::Lost);
                    self.change(Fate::JustExpired, Fate::MayGoAgain);
                    self.change(Fate::Expired, Fate::MayGoAgain);
                }
            }
            self.note_expiries();
        }
        self.connect();
    }

    fn change(&mut self, from: Fate, to: Fate) {
        self.mail.iter_mut().filter(|(.., fate)| *fate == from).for_each(|(.., fate)| *fate = to);
    }

    fn note_expiries(&mut self) {
        let mailbox = self.world.address(self.reader).mailbox();
        for (id, _, fate) in self.mail.iter_mut().filter(|(.., fate)| *fate == Fate::Waiting) {
            self.world.wait_for("an answer to a probe", 120 * SECOND, |world| {
                let Some(leader) = world.leader(world.network().map.shard_of(&mailbox)) else { return false };
                let op = Op::Probe(vec![ItemId { id: *id, part: None }]);
                let exchange = world.ask(leader, Request { mailbox, op }, None);
                let Some(Reply::Probed(is_held)) = world.finish(exchange).pop() else { return false };
                *fate = if is_held[0] { Fate::Waiting } else { Fate::JustExpired };
                true
            });
        }
    }

    fn connect(&mut self) {
        finish(&mut self.world, self.sender);
        for (place, (id, times, fate)) in self.mail.iter_mut().enumerate() {
            let before = std::mem::replace(times, times_saved(&self.world, self.sender, *id));
            let went_again = *times > before;
            let is_right = *fate == Fate::MayGoAgain || went_again == (*fate == Fate::Lost);
            assert!(is_right, "message {place} was {fate:?}; went again: {went_again}");
            match *fate {
                _ if went_again => *fate = Fate::Waiting,
                Fate::MayGoAgain => *fate = Fate::JustExpired,
                _ => {}
            }
        }
    }
}
