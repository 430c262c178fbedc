//! Makes the entropy tables for a new dictionary: `cargo run -p swarmpost-pack --example tables dictionaries/NAME.txt`.
//!
//! The tables must describe text that the dictionary has not seen, so every third line is held out of it as a sample.

use std::{env, error::Error, fs, path::PathBuf};

use zstd_safe::zstd_sys::{ZDICT_finalizeDictionary, ZDICT_isError, ZDICT_params_t};

fn main() -> Result<(), Box<dyn Error>> {
    for path in env::args_os().skip(1).map(PathBuf::from) {
        let (mut content, mut samples, mut sizes) = (String::new(), String::new(), Vec::new());
        for (number, line) in fs::read_to_string(&path)?.split_inclusive('\n').enumerate() {
            if number % 3 == 0 {
                samples += line;
                sizes.push(line.len());
            } else {
                content += line;
            }
        }
        // zstd counts every byte value once more than it saw it, which would swamp so few samples.
        let (samples, sizes) = (samples.repeat(20), sizes.repeat(20));
        let mut dictionary = vec![0u8; content.len() + 4096];
        #[allow(unsafe_code, reason = "zstd-safe does not wrap this call")]
        // SAFETY: each pointer comes with its buffer's own length, and `sizes` adds up to that of `samples`.
        let length = unsafe {
            let length = ZDICT_finalizeDictionary(
                dictionary.as_mut_ptr().cast(),
                dictionary.len(),
                content.as_ptr().cast(),
                content.len(),
                samples.as_ptr().cast(),
                sizes.as_ptr(),
                sizes.len() as u32,
                ZDICT_params_t { compressionLevel: 19, notificationLevel: 0, dictID: 0 },
            );
            (ZDICT_isError(length) == 0).then_some(length).ok_or("zstd could not make the tables")?
        };
        fs::write(path.with_extension("tables"), &dictionary[..length - content.len()])?;
    }
    Ok(())
}
