//! Seeded stories of two devices that change three labelled messages, with cancels, deletions, blocks, restores and losses.

use std::collections::BTreeMap;

use rand::{RngExt, SeedableRng};
use swarmpost_client::Packed;
use swarmpost_client::social::LineState;
use swarmpost_client::social::testing::{backup_of, take_backup};

use super::revising::Pair;
use super::*;

const LABELS: [&str; 3] = ["road", "0000000000000000000000000000000a", "0000000000000000000000000000000b"];
const WORDS: [&str; 3] = ["open", "closed", "flooded"];
const STEPS: usize = 30;

/// For each label, its texts that stand.
fn standing(pair: &Pair, device: Worker) -> BTreeMap<String, Vec<String>> {
    let mut all = BTreeMap::<_, Vec<_>>::new();
    for line in pair.lines(device) {
        if !line.text.is_empty() && matches!(line.state, LineState::Saved | LineState::Received) {
            all.entry(line.revises.map_or(line.id, |it| it.id)).or_default().push(line.text);
        }
    }
    all
}

/// Gives a label these words, or withdraws it. Returns whether the device took the command.
fn change(pair: &mut Pair, device: Worker, label: &str, words: Option<&str>) -> bool {
    let done = pair.org.world.command(device, |tx| match words {
        Some(words) => tx.post_or_correct(&pair.hers, Packed::new(&Message::text(words))?, label),
        None => tx.withdraw_labelled(&pair.hers, label),
    });
    assert!(matches!(done, Ok(_) | Err(Error::Input(_))), "{done:?}");
    println!("{device:?} gives {label} {words:?}: {done:?}");
    done.is_ok()
}

fn tell(seed: u64) {
    let is_post = seed % 2 == 1;
    let mut pair = Pair::new(seed, is_post);
    let (swarms, mut told) = (pair.org.world.back_up_swarms(), format!("seed {seed}"));
    let (mut backup, mut has_lost) = (pair.on(pair.phone, |tx, _| backup_of(tx)), false);
    let mut choices = swarmpost_base::Random::seed_from_u64(shifted(seed));
    let author = pair.org.world.address(pair.laptop);
    for _ in 0..STEPS {
        let [kind, who, label, words] = [20, 2, 3, 3].map(|end| choices.random_range(0..end));
        let device = [pair.laptop, pair.phone][who];
        told += &format!("; {kind} on {who}, {label} {words}");
        pair.org.world.run(Duration::from_secs(2));
        match kind {
            0..7 => _ = change(&mut pair, device, LABELS[label], Some(WORDS[words])),
            7 => _ = change(&mut pair, device, LABELS[label], None),
            8 | 9 => pair.on(device, |tx, _| {
                let Some(&row) = tx.outbox_rows()?.last() else { return Ok(()) };
                (words == 0).then(|| tx.outgoing().doubt(row)).transpose()?;
                tx.cancel(row)?;
                if kind == 9 { tx.delete(row) } else { Ok(()) }
            }),
            10 => backup = pair.on(device, |tx, _| backup_of(tx)),
            11 => {
                // What a device has never told the others, they cannot act on.
                [pair.phone; 2].into_iter().for_each(|it| pair.org.try_sync(it));
                pair.phone = pair.org.restore(pair.laptop);
                pair.on(pair.phone, |tx, _| take_backup(tx, &backup));
            }
            12 => pair.on(pair.reader, |tx, _| tx.set_blocked(&author, words == 0)),
            13 if !std::mem::replace(&mut has_lost, true) => {
                pair.org.lose_all_since(|world| world.restore_swarms(&swarms))
            }
            14 | 15 => pair.org.try_sync(pair.reader),
            _ => pair.org.try_sync(device),
        }
    }
    pair.settle();
    pair.org.vouch();
    pair.settle();
    pair.on(pair.reader, |tx, _| tx.set_blocked(&author, false));
    pair.settle();

    // Whatever has happened, the last command decides. A device may refuse words only for a withdrawn message.
    for label in LABELS {
        let [who, words] = [2, 4].map(|end| choices.random_range(0..end));
        let (device, mut last) = ([pair.laptop, pair.phone][who], WORDS.get(words).copied());
        told += &format!("; at last {label} {last:?} on {who}");
        for _ in 0..2 {
            pair.org.world.run(Duration::from_secs(10));
            if !change(&mut pair, device, label, last) {
                last = None;
                change(&mut pair, device, label, None);
            }
            pair.org.try_sync(device);
            pair.settle();
        }
        for device in [pair.laptop, pair.phone, pair.reader] {
            for Line { row, id, state, text, former_text, revises, withdrawn, reason, .. } in
                pair.lines(device)
            {
                let name = revises.map_or(id, |it| format!("of {}", it.id));
                println!(
                    "{device:?} #{row} {name} {state:?} {text:?} {former_text:?} {withdrawn} {reason:?}"
                );
            }
        }
        let shown = standing(&pair, pair.reader).remove(label).unwrap_or_default();
        assert_eq!(shown, last.as_slice(), "{told}");
        for device in [pair.laptop, pair.phone] {
            let shown = standing(&pair, device).remove(label).unwrap_or_default();
            assert!(shown.iter().all(|it| Some(&**it) == last), "{shown:?} on {device:?}: {told}");
        }
    }
}

/// `LETTER_SEEDS=0..500` runs more.
#[test]
fn once_the_last_command_is_repeated_its_words_stand_everywhere() {
    let seeds = std::env::var("LETTER_SEEDS").unwrap_or("0..8".into());
    let (first, end) = seeds.split_once("..").expect("FIRST..END");
    (first.parse::<u64>().unwrap()..end.parse().unwrap()).for_each(tell);
}
