//! The codecs that are large and slow. A browser's core leaves them out, since it could not catch their panics.

use crate::sketch::{self, Room, Sketched};
use crate::{lepton, ppmd, preview};

type Encode = fn(&[u8]) -> Option<Vec<u8>>;
type Decode = fn(&[u8], usize) -> Option<Vec<u8>>;

pub(crate) struct SlowCodecs {
    pub lepton: (Encode, Decode),
    pub ppmd: (Encode, Decode),
    pub hopeful_ppmd: Decode,
    pub preview: Encode,
    pub sketch: fn(&[u8], &[u8], Room) -> Option<Sketched>,
}

const ALL: SlowCodecs = SlowCodecs {
    lepton: (lepton::pack, lepton::unpack),
    ppmd: (ppmd::pack, ppmd::unpack),
    hopeful_ppmd: ppmd::unpack_hopefully,
    preview: preview::make,
    sketch: sketch::add,
};

#[cfg(not(target_family = "wasm"))]
pub(crate) fn linked() -> Option<&'static SlowCodecs> {
    Some(&ALL)
}

#[cfg(target_family = "wasm")]
static LINKED: std::sync::OnceLock<SlowCodecs> = std::sync::OnceLock::new();

#[cfg(target_family = "wasm")]
pub(crate) fn linked() -> Option<&'static SlowCodecs> {
    LINKED.get()
}

/// Until this is called there is only zstd, and no preview. A module that never calls it has none of their code.
#[cfg(target_family = "wasm")]
pub fn link_slow_codecs() {
    LINKED.get_or_init(|| ALL);
}
