//! W11: a home in full use is damaged in many seeded ways, and each repair's account is held against the truth.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

use rand::{RngExt, SeedableRng};
use swarmpost_base::{MessageId, PublicKey, Random, codec};
use swarmpost_map::testing::TestNetwork;
use swarmpost_wire::mail::Refusal;
use tempfile::TempDir;

use super::PAGE_BYTES;
use super::stand_in::{Device, Swarm, sync_all};
use crate::social::InputError;
use crate::{Entry, Error, Home, Identity, Message, Row, Salvage, State, StoreMode};
use swarmpost_mail::Verdict;

const OWNER: u8 = 1;
const ANN: u8 = 2;

/// A home that is not open, the swarm that it has been using, and what it held.
struct Scene {
    home: Home,
    swarm: Swarm,
    groups: [PublicKey; 2],
    before: Contents,
    _folder: TempDir,
}

#[derive(Debug, PartialEq)]
struct Contents {
    messages: BTreeMap<Row, (Entry, Option<Message>)>,
    outbox: Vec<(Row, Vec<u8>)>,
    new: Vec<Row>,
    names: Vec<String>,
}

fn contents(device: &Device) -> Contents {
    device.run(|tx| {
        let rows = tx.tables().messages().rows()?.into_iter();
        let copy = |row| (row, codec::encode(&tx.tables().outbox().record(row).unwrap()));
        Ok(Contents {
            messages: rows.map(|row| (row, (tx.entry(row).unwrap(), tx.content(row).ok()))).collect(),
            outbox: tx.outbox_rows()?.into_iter().map(copy).collect(),
            new: tx.new_messages(1000)?.iter().map(|entry| entry.row).collect(),
            names: tx.conversations()?.into_iter().filter_map(|one| one.name).collect(),
        })
    })
}

fn key(seed: u8) -> PublicKey {
    Identity::from_seed([seed; 32]).address().0
}

fn message(name: &str, number: u8) -> Message {
    let text = format!("{name} {number} {}", "x".repeat(usize::from(number) * 97 % 1500));
    if number % 10 == 9 {
        Message { text, ..Message::file("photo", swarmpost_base::testing::noise(number, 34_000)) }
    } else {
        Message::text(text)
    }
}

impl Scene {
    fn new(passphrase: Option<&str>) -> Self {
        let (folder, swarm, invite) =
            (TempDir::new().unwrap(), Swarm::default(), TestNetwork::new(4, 1, 5, 1).invite);
        Home::create(folder.path(), Identity::from_seed([OWNER; 32]), &invite, passphrase).unwrap();
        let home = Home::unlock(folder.path(), passphrase).unwrap();
        let (owner, ann, ousted) =
            (swarm.device_on(home.store(StoreMode::Scratch).unwrap()), swarm.device(ANN), swarm.device(3));
        owner.run(|tx| tx.add_contact("Ann", &ann.address));
        let groups = [(&ann, &owner, "Theirs"), (&owner, &ann, "Mine")].map(|(admin, other, name)| {
            let group = admin.run(|tx| tx.create_group(name));
            admin.run(|tx| tx.add_members(&group, &[other.address, ousted.address]));
            admin.run(|tx| tx.remove_members(&group, &[ousted.address]));
            sync_all(&[admin, other]);
            group
        });
        let write = |device: &Device, person: u8, name: &str, count: u8| {
            for (number, to) in
                (0..count).zip([key(person), key(person), groups[0], groups[1]].iter().cycle())
            {
                device.run(|tx| {
                    tx.post(
                        to,
                        message(name, number),
                        (number % 2 == 1).then(|| format!("{name} {number}")).as_deref(),
                    )
                });
            }
        };
        write(&ann, OWNER, "received", 30);
        write(&owner, ANN, "saved", 12);
        sync_all(&[&ann, &owner]);
        owner.run(|tx| tx.new_messages(20)?.iter().try_for_each(|entry| tx.mark_shown(entry.row).map(drop)));
        write(&owner, ANN, "unsent", 30);
        owner.run(|tx| {
            let mailbox = ann.address.mailbox();
            let heads = tx
                .outgoing()
                .ready_heads(&mailbox, 9)?
                .into_iter()
                .map(|place| tx.outgoing().head_parcel(&mailbox, place));
            let parcels: Vec<_> = heads.flat_map(Result::unwrap).collect();
            tx.outgoing().close_attempt(&parcels[..5], Verdict::Unknown)?;
            tx.outgoing().mark_refused(&mailbox, &parcels, &Refusal::NoQuorum)?;
            // Neither of these may come back.
            tx.cancel(tx.post(&key(ANN), Message::text("cancelled"), None)?)?;
            tx.delete(tx.post(&key(ANN), message("deleted", 9), None)?)
        });
        let before = contents(&owner);
        drop((owner, ann, ousted));
        Self { home, swarm, groups, before, _folder: folder }
    }

    /// Damages a copy's store, and repairs it if that is noticed.
    fn damaged(&self, damage: impl FnOnce(&Path)) -> (TempDir, Home, Option<Salvage>) {
        let copy = TempDir::new().unwrap();
        for name in ["invite", "mail.db"] {
            fs::copy(self.home.path().join(name), copy.path().join(name)).unwrap();
        }
        let (home, file) =
            (Home::reclaim(copy.path(), self.home.identity().clone()).unwrap(), copy.path().join("mail.db"));
        damage(&file);
        let wreck = fs::read(&file).unwrap();
        let salvage = match home.check() {
            Ok(()) => None,
            Err(Error::Damaged(_)) => Some(home.rebuild(None).unwrap()),
            Err(error) => panic!("{error:?}"),
        };
        if let Some(salvage) = &salvage {
            assert!(fs::read(salvage.set_aside.as_ref().unwrap()).unwrap() == wreck);
            home.check().unwrap();
        }
        (copy, home, salvage)
    }

    /// Returns what the repair reported, having checked that it is true and that mail then moves as promised.
    fn survives(&self, damage: impl FnOnce(&Path)) -> Option<Salvage> {
        let ((_copy, home, salvage), swarm) = (self.damaged(damage), self.swarm.clone());
        let owner = swarm.device_on(home.store(StoreMode::Scratch).unwrap());
        let after = contents(&owner);
        let Some(report) = &salvage else {
            assert!(after == self.before);
            return None;
        };
        self.check_account(report, &after);

        let later = owner.run(|tx| tx.entry(tx.post(&key(ANN), Message::text("later"), None)?));
        assert!(
            self.before
                .messages
                .values()
                .all(|(old, _)| !old.outgoing || old.stamp.device != later.stamp.device)
        );
        owner.sync();
        self.check_received(report, &after, &owner);
        self.check_sent(&after, &swarm);
        salvage
    }

    fn check_account(&self, report: &Salvage, after: &Contents) {
        let before = &self.before;
        let is_unsent =
            |contents: &Contents, row: Row| contents.outbox.iter().any(|(unsent, _)| *unsent == row);
        let gone: Vec<_> = before.messages.keys().filter(|row| !after.messages.contains_key(row)).collect();
        let gone_unsent = gone.iter().filter(|row| is_unsent(before, ***row)).count();
        assert!(report.lost_messages.is_none_or(|lost| lost == gone.len() as u64), "{report:?}");
        assert!(report.lost_unsent.is_none_or(|lost| lost == gone_unsent as u64), "{report:?}");
        assert!(report.lost_names.is_none_or(|lost| lost as usize + after.names.len() >= before.names.len()));
        assert!(!report.is_whole() || (after.names == before.names && after.new == before.new));
        assert!(after.outbox.is_sorted_by_key(|(row, _)| row));

        for (row, (entry, content)) in after.messages.range(..=before.messages.keys().last().unwrap()) {
            let (old, old_content) = &before.messages[row];
            assert_eq!((entry.id, entry.mailbox), (old.id, old.mailbox));
            let listed = [&report.failed, &report.unreadable, &report.lost_files, &report.refetched_files];
            assert_eq!(
                content != old_content,
                listed.iter().any(|rows| rows.contains(row)),
                "{row} in {report:?}"
            );
            let head =
                |contents: &Contents| contents.outbox.iter().find(|(unsent, _)| unsent == row).cloned();
            match entry.state {
                State::Failed => assert!(report.failed.contains(row)),
                // Whatever is no longer certain has to be unknown.
                State::Unknown => assert!(is_unsent(before, *row)),
                _ if entry.outgoing => assert_eq!((&entry.state, head(after)), (&old.state, head(before))),
                _ => {}
            }
        }
    }

    /// What was lost comes back, and nothing that was kept is delivered again.
    fn check_received(&self, report: &Salvage, after: &Contents, owner: &Device) {
        let synced = contents(owner);
        let received = |contents: &Contents| {
            let received = contents.messages.values().filter(|(entry, _)| !entry.outgoing);
            let mut all: Vec<_> =
                received.map(|(entry, content)| (entry.id, entry.conversation, content.clone())).collect();
            all.sort_by_key(|(id, ..)| *id);
            all
        };
        let (now, then) = (received(&synced), received(&self.before));
        let absent: Vec<_> =
            then.iter().filter(|message| !now.contains(message)).map(|(id, ..)| id).collect();
        assert!(absent.is_empty(), "{absent:?} after {report:?}");
        assert!(now.windows(2).all(|pair| pair[0].0 != pair[1].0));
        let was_shown = |row: &&Row| after.messages.contains_key(row) && !self.before.new.contains(row);
        assert_eq!(synced.new.iter().find(was_shown), None);
        assert_eq!(owner.run(|tx| tx.summary()).expired, 0);
        // A change to the admin's group is made to its true members.
        owner.run(|tx| tx.add_members(&self.groups[1], &[crate::Address(key(9))]));
        owner.sync();
        let members = BTreeSet::from_iter(owner.run(|tx| tx.members(&self.groups[1], 10)));
        assert_eq!(members, [OWNER, ANN, 9].map(|seed| crate::Address(key(seed))).into(), "after {report:?}");
        assert!(["Mine", "Theirs"].iter().all(|name| synced.names.contains(&name.to_string())));
    }

    /// The recipient gets each salvaged message once, as it was written, and text in order.
    fn check_sent(&self, after: &Contents, swarm: &Swarm) {
        let ann = swarm.device(ANN);
        ann.sync();
        for conversation in [key(OWNER), self.groups[0], self.groups[1]] {
            let heard = ann.run(|tx| tx.history(&conversation, None, 1000));
            let heard: Vec<(MessageId, _)> =
                (heard.iter().filter(|entry| !entry.message.text.starts_with(['r', 's', 'l'])))
                    .map(|entry| (entry.id, ann.run(|tx| tx.content(entry.row))))
                    .collect();
            let to = if conversation == key(OWNER) { key(ANN) } else { conversation };
            let sent = after.outbox.iter().filter_map(|(row, _)| self.before.messages.get(row));
            let sent = sent.filter(|(entry, _)| entry.conversation == to);
            assert!(
                heard
                    == sent.map(|(entry, content)| (entry.id, content.clone().unwrap())).collect::<Vec<_>>()
            );
        }
    }

    fn store_bytes(&self) -> usize {
        self.home.path().join("mail.db").metadata().unwrap().len() as usize
    }
}

fn edit(change: impl FnOnce(&mut Vec<u8>)) -> impl FnOnce(&Path) {
    |file| {
        let mut bytes = fs::read(file).unwrap();
        change(&mut bytes);
        fs::write(file, bytes).unwrap();
    }
}

#[test]
fn w11_flipped_bits_cost_only_the_rows_that_they_hit() {
    for passphrase in [None, Some("open sesame")] {
        let (scene, mut random) =
            (Scene::new(passphrase), Random::seed_from_u64(passphrase.is_some().into()));
        let mut noticed = 0;
        for flips in [1, 1, 1, 10, 100].repeat(24) {
            let flip = |bytes: &mut Vec<u8>| {
                for _ in 0..flips {
                    // Each table has a page of its own, which may be nearly all unused.
                    let is_used = |place: &usize| bytes[*place..].iter().take(64).any(|byte| *byte != 0);
                    // A flip that is drawn again moves no later one.
                    let mut own = Random::from_rng(&mut random);
                    let mut places = std::iter::repeat_with(|| own.random_range(0..scene.store_bytes()));
                    let place = places.find(is_used).unwrap();
                    bytes[place] ^= 1 << random.random_range(0..8);
                }
            };
            let Some(report) = scene.survives(edit(flip)) else { continue };
            noticed += 1;
            let unsent_lost =
                scene.before.outbox.len() as u64 - report.unsent.min(scene.before.outbox.len() as u64);
            assert!(flips > 1 || unsent_lost <= 1, "{report:?}");
        }
        assert!(noticed > 80, "{noticed}");
    }
}

#[test]
fn w11_a_store_that_is_cut_short_keeps_what_lay_before_the_cut() {
    for passphrase in [None, Some("open sesame")] {
        let (scene, mut random) =
            (Scene::new(passphrase), Random::seed_from_u64(passphrase.is_some().into()));
        let mut cuts: Vec<_> =
            (0..60).map(|_| random.random_range(0..scene.store_bytes())).chain([0, 1, 100]).collect();
        cuts.sort_unstable();
        let kept = |cut| scene.survives(edit(|bytes| bytes.truncate(cut))).map(|report| report.messages);
        let kept: Vec<_> = cuts.into_iter().filter_map(kept).collect();
        assert!(
            kept.is_sorted() && kept[kept.len() - 1] as usize > scene.before.messages.len() * 3 / 4,
            "{kept:?}"
        );
    }
}

#[test]
fn w11_lost_pages_flipped_bits_and_a_cut_together_are_accounted_for() {
    let (scene, mut random) = (Scene::new(None), Random::seed_from_u64(11));
    let pages = scene.store_bytes() / PAGE_BYTES;
    for _ in 0..300 {
        let report = scene.survives(edit(|bytes| {
            for _ in 0..random.random_range(1..12) {
                // The small tables, which hold keys and cursors, lie near the start.
                let among = if random.random() { pages / 4 } else { pages };
                let start = random.random_range(0..among) * PAGE_BYTES;
                random.fill(&mut bytes[start..start + PAGE_BYTES]);
            }
            (0..random.random_range(0..400))
                .for_each(|_| bytes[random.random_range(0..pages * PAGE_BYTES)] ^= 8);
            bytes.truncate(random.random_range(0..3 * pages * PAGE_BYTES));
        }));
        assert!(report.is_some());
    }
}

#[test]
fn w11_no_one_page_holds_the_only_copy_of_a_queued_text() {
    let scene = Scene::new(None);
    for page in 0..scene.store_bytes() / PAGE_BYTES {
        let wipe = |bytes: &mut Vec<u8>| bytes[page * PAGE_BYTES..][..PAGE_BYTES].fill(0);
        let report = scene.survives(edit(wipe)).unwrap_or_default();
        assert!(report.lost_unsent.is_none_or(|lost| lost == 0), "page {page}: {report:?}");
    }
}

#[test]
fn w11_a_page_that_changes_its_type_is_noticed_even_if_it_is_empty() {
    let scene = Scene::new(None);
    let owner = scene.swarm.device_on(scene.home.store(StoreMode::Scratch).unwrap());
    let roots = owner.run(|tx| {
        Ok(tx.tables().column::<u32>("SELECT rootpage FROM sqlite_schema WHERE rootpage > 0", [])?)
    });
    drop(owner);
    for (root, bit) in roots.into_iter().flat_map(|root| (0..8).map(move |bit| (root as usize, bit))) {
        let report = scene.survives(edit(|bytes| bytes[(root - 1) * PAGE_BYTES] ^= 1 << bit));
        assert!(report.is_some(), "bit {bit} of page {root}");
    }
}

#[test]
fn a_message_that_loses_one_copy_at_each_of_two_repairs_is_still_whole() {
    let scene = Scene::new(None);
    let (_copy, home, _) = scene.damaged(|_| {});
    let (row, _) = scene.before.outbox[0];
    let [first, second] = ["messages", "outbox"].map(|table| {
        let owner = scene.swarm.device_on(home.store(StoreMode::Scratch).unwrap());
        owner.run(|tx| Ok(tx.tables().execute(&format!("DELETE FROM {table} WHERE row = ?"), [row])?));
        drop(owner);
        home.rebuild(None).unwrap()
    });
    assert_eq!((first.unreadable, second.failed), (vec![], vec![]));
    let after = contents(&scene.swarm.device_on(home.store(StoreMode::Scratch).unwrap()));
    assert!(after.outbox == scene.before.outbox && after.messages[&row].1 == scene.before.messages[&row].1);
}

#[test]
fn w11_damage_to_the_header_or_the_schema_costs_nothing() {
    let (scene, mut random) = (Scene::new(None), Random::seed_from_u64(1));
    let bytes = fs::read(scene.home.path().join("mail.db")).unwrap();
    let schema = (0..bytes.len())
        .filter(|&at| bytes[at..].starts_with(b"CREATE TABLE"))
        .flat_map(|at| [at - 2, at + 15, at + 30]);
    // SQLite's own check passes these, and they only stop writes: the write version, and a letter's case.
    let sequence = (0..bytes.len()).filter(|&at| bytes[at..].starts_with(b"sqlite_sequence("));
    let quiet = sequence.map(|at| (at, 5)).chain([(18, 0)]);
    for (at, bit) in (0..108).chain(schema).map(|at| (at, random.random_range(0..8))).chain(quiet) {
        let (_copy, home, salvage) = scene.damaged(edit(|bytes| bytes[at] ^= 1 << bit));
        assert!(salvage.as_ref().is_none_or(Salvage::is_whole), "byte {at}: {salvage:?}");
        let owner = scene.swarm.device_on(home.store(StoreMode::Scratch).unwrap());
        assert!(contents(&owner) == scene.before, "byte {at}");
        owner.post(&key(ANN), "later");
    }
}

#[test]
fn a_message_that_lost_its_file_goes_once_if_it_is_sent_again_under_its_id() {
    let scene = Scene::new(None);
    let (_copy, home, _) = scene.damaged(|_| {});
    let open = || scene.swarm.device_on(home.store(StoreMode::Scratch).unwrap());
    open().run(|tx| Ok(tx.tables().execute("DELETE FROM parts WHERE part = 1", [])?));
    let failed = home.rebuild(None).unwrap().failed;
    let (owner, label) = (open(), Some("unsent 9"));
    let other = owner.refusal(|tx| tx.post(&key(ANN), message("other", 9), label));
    assert_eq!(
        (other, owner.run(|tx| tx.entry(failed[0])).state),
        (InputError::IdReused(failed[0]), State::Failed)
    );
    let again = owner.run(|tx| tx.entry(tx.post(&key(ANN), message("unsent", 9), label)?));
    assert_eq!((again.row, again.state), (failed[0], State::Unknown));
}

#[test]
fn an_admin_whose_group_tables_are_lost_is_told_changes_nothing_blindly_and_can_change_the_group_after_a_sync()
 {
    let scene = Scene::new(None);
    let (_copy, home, _) = scene.damaged(|_| {});
    let open = || scene.swarm.device_on(home.store(StoreMode::Scratch).unwrap());
    let wipe = "DROP TRIGGER groups_DELETE; DROP TRIGGER group_archives_DELETE; DELETE FROM groups; DELETE FROM group_archives";
    open().run(|tx| Ok(tx.tables().sql().execute_batch(wipe)?));
    assert_eq!(home.rebuild(None).unwrap().lost_keys.len(), 2);
    let owner = open();
    let remove = |tx: &crate::Tx| tx.remove_members(&tx.resolve("Mine")?, &[crate::Address(key(ANN))]);
    // The group's keys and members are in its swarm's record, and nothing left on the device leads to them.
    assert!(matches!(owner.attempt(remove), Err(Error::Input(InputError::KeysLost))));
    owner.sync();
    assert_eq!(owner.run(|tx| tx.members(&scene.groups[1], 10)).len(), 2);
    owner.run(remove);
    owner.sync();
    assert_eq!(owner.run(|tx| tx.members(&scene.groups[1], 10)), [owner.address]);
}

#[test]
fn reading_a_mailbox_again_calls_nothing_expired_that_had_been_fetched() {
    let scene = Scene::new(None);
    // Page 3 is the tally, without which a repair cannot tell what is lost.
    let (_copy, home, _) = scene.damaged(edit(|bytes| bytes[2 * PAGE_BYTES..3 * PAGE_BYTES].fill(0)));
    let owner = scene.swarm.device_on(home.store(StoreMode::Scratch).unwrap());
    assert!(owner.run(|tx| tx.incoming().mailboxes()).iter().all(|mailbox| mailbox.cursor.number == 0));
    scene.swarm.expire_everything();
    owner.fetch();
    assert_eq!(owner.run(|tx| tx.summary()).expired, 0);
}
