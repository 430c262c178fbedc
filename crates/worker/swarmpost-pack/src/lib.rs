//! Fewer bytes: compression, photos, previews and voice notes.
//!
//! Every call stands alone, so no message's size depends on another's. Whatever unpacks takes a stranger's bytes,
//! and bounds its time and memory. Nothing here touches a socket or a disk.

mod codec;
mod containers;
mod dictionary;
mod enclosed;
mod exif_fields;
mod formats;
mod former_photo;
mod jpeg;
mod lepton;
mod location;
mod metadata;
mod photo;
mod pixels;
mod ppmd;
mod preview;
mod recipe;
mod sketch;
mod slow;
pub mod testing;
mod voice;

pub use codec::{Codec, RATIO_MAX};
pub use containers::is_container;
pub use dictionary::Dictionary;
pub use former_photo::former_photo;
pub use guard::abort_on_other_panics;
pub use location::{Location, holds_location, location, location_warning, without_metadata};
pub use photo::{PHOTO_FILE_BYTES_MAX, PHOTO_PIXELS, Photo, photo};
pub use pixels::PhotoError;
pub use preview::{PREVIEW_BYTES_MAX, is_preview, preview};
pub use sketch::{SKETCH_PIXELS, Sketched, unpack_sketch, with_sketch};
#[cfg(target_family = "wasm")]
pub use slow::link_slow_codecs;
use swarmpost_base::panics as guard;
pub use voice::{VOICE_BYTES_MAX, VOICE_STEP_BYTES, VoiceError, is_voice_note, voice_note};
