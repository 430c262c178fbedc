//! Runs under libFuzzer the targets that `cargo test` runs with a fixed seed.

#[path = "../../crates/swarmpost/tests/parsers/targets/mod.rs"]
pub mod targets;

use std::{fs, path::Path};

/// Adds a target's samples to its corpus, before libFuzzer reads that.
pub fn seed_corpus<T: targets::Target>(name: &str) {
    // As in the product, a panic in a codec is caught.
    swarmpost_pack::abort_on_other_panics();
    let corpus = Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus").join(name);
    fs::create_dir_all(&corpus).expect("the corpus is writable");
    for (number, sample) in T::samples().into_iter().enumerate() {
        fs::write(corpus.join(format!("sample-{number}")), sample).expect("the corpus is writable");
    }
}

/// Makes a binary of one target.
#[macro_export]
macro_rules! fuzz {
    ($target:ident) => {
        use $crate::targets::{Target, $target};

        libfuzzer_sys::fuzz_target!(init: $crate::seed_corpus::<$target>(env!("CARGO_BIN_NAME")), |input: &[u8]| {
            $target::run(input);
        });
    };
}
