//! Alone in its process, since it sets the panic hook.

use std::sync::atomic::{AtomicUsize, Ordering};

use swarmpost_pack::testing::{lepton_from, lepton_pieces, picture};
use swarmpost_pack::{Codec, abort_on_other_panics};

#[test]
fn a_panic_in_a_decoder_fails_its_file_and_does_not_abort() {
    static PANICS: AtomicUsize = AtomicUsize::new(0);
    let file = picture(320, 240);
    let mut pieces = lepton_pieces(&file);
    // The limits let this through: more bits are left over than a byte has.
    let partition = pieces[1].windows(3).position(|found| found == b"HH\x01").unwrap();
    pieces[1][partition + 10] = 200;
    abort_on_other_panics();
    let hook = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        PANICS.fetch_add(1, Ordering::Relaxed);
        hook(panic);
    }));
    assert_eq!(Codec::Lepton.unpack(&lepton_from(&pieces), file.len()), None);
    assert_eq!(PANICS.load(Ordering::Relaxed), 1);
}
