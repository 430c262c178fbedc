//! Bad frames are refused or ignored, and never panic the library.

use std::{cell::RefCell, rc::Rc};

use rand::{RngExt, seq::IndexedRandom};
use swarmpost_base::codec::{self, DecodeError};

use super::cluster::{Cluster, GROUP, ms, secs};
use crate::wire::{self, Header};

#[test]
fn a_frame_of_another_version_is_refused() {
    assert_eq!(wire::decode(&vec![1, 0].into()), Err(DecodeError::Version { found: 1, supported: 2 }));
    assert_eq!(wire::decode(&Default::default()), Err(DecodeError::Malformed));
}

#[test]
fn mangled_frames_never_panic_a_node() {
    for seed in 0..40 {
        let mut cluster = Cluster::empty(seed, 6, 5);
        let seen = Rc::new(RefCell::new(Vec::new()));
        let record = seen.clone();
        cluster.lose(move |from, to, note| {
            record.borrow_mut().push((from, to, note.clone()));
            false
        });
        cluster.found(GROUP, 1..=5);
        cluster.save();
        cluster.plan(GROUP, 2..=6, Some(6));
        cluster.run(secs(1));
        cluster.read(2, GROUP);
        cluster.run(ms(10));
        // A peer that lies can make copies differ, so from here on only the absence of a panic is checked.
        cluster.applies = false;
        let notes = seen.take();
        let mut accepted = 0;
        for _ in 0..1000 {
            let (from, to, note) = notes.choose(&mut cluster.random).unwrap();
            let mut frame = Vec::new();
            Header::default().encode_onto(&mut frame);
            codec::encode_onto(note, &mut frame);
            let place = cluster.random.random_range(0..frame.len());
            match cluster.random.random_range(0..4) {
                0 => frame[place] = cluster.random.random(),
                1 => frame[place] = cluster.random.random_range(0..12),
                2 => drop(frame.splice(place..=place, [0xff; 9].into_iter().chain([1]))),
                _ => frame.truncate(place),
            }
            accepted += usize::from(wire::decode(&frame.clone().into()).is_ok());
            cluster.deliver(*from, *to, frame.into());
            cluster.run(ms(3));
        }
        assert!((200..800).contains(&accepted), "{accepted}");
    }
}
