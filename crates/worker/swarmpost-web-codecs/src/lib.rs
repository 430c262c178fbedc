//! Prepares and unpacks files for `swarmpost-web`. It has no key and no store, so a panic here costs one call.

use swarmpost_core::preparing::Job;
use swarmpost_mail::StillPacked;
use wasm_bindgen::prelude::*;

/// Without this, a file is still checked for a location, and goes with no preview and only zstd.
#[cfg(target_family = "wasm")]
#[wasm_bindgen]
pub fn link_slow_codecs() {
    swarmpost_pack::link_slow_codecs();
}

/// Takes a [`Job`], and gives what [`Job::run`] does. Both are in CBOR.
#[wasm_bindgen]
pub fn prepare(job: Vec<u8>) -> Result<Vec<u8>, JsError> {
    let (parsed, mut outcome): (Job, _) = (ciborium::from_reader(&job[..])?, Vec::new());
    drop(job);
    ciborium::into_writer(&parsed.run(), &mut outcome)?;
    Ok(outcome)
}

/// Takes a [`StillPacked`] in CBOR, and gives its file, if it unpacks.
#[wasm_bindgen]
pub fn unpack(packed: &[u8]) -> Result<Option<Vec<u8>>, JsError> {
    Ok(ciborium::from_reader::<StillPacked, _>(packed)?.unpack().ok().map(|message| message.data.into()))
}

/// Takes what `GetSketch` gives, and gives a JPEG, if it unpacks.
#[cfg(target_family = "wasm")]
#[wasm_bindgen]
pub fn unpack_sketch(packed: &[u8]) -> Option<Vec<u8>> {
    swarmpost_pack::unpack_sketch(packed)
}
