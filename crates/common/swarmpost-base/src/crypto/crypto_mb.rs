//! X25519 with eight keys at once, by Intel's `crypto_mb`, on processors that have AVX-512 IFMA.

use std::collections::HashMap;
use std::sync::{Mutex, MutexGuard, PoisonError};

use zeroize::Zeroizing;

const LANES: usize = 8;
/// More than wait at a busy member. The rest are for onions that were never opened.
const READY_MAX: usize = 1 << 14;

type Point = [u8; 32];

#[expect(unsafe_code, reason = "no crate wraps this library")]
#[link(name = "crypto_mb", kind = "static", modifiers = "-bundle")]
// The library names two of OpenSSL's functions, in code that X25519 does not reach.
#[link(name = "crypto")]
unsafe extern "C" {
    fn mbx_x25519_mb8(agreed: *const *mut u8, secrets: *const *const u8, keys: *const *const u8) -> u32;
}

/// One secret's agreements with keys that are about to be met.
pub(super) struct Agreements {
    secret: Zeroizing<[u8; 32]>,
    ready: Mutex<HashMap<Point, Zeroizing<Point>>>,
}

impl Agreements {
    pub(super) fn new(secret: [u8; 32]) -> Self {
        Self { secret: Zeroizing::new(secret), ready: Mutex::default() }
    }

    /// A key that is left out is agreed with in the usual way, which also refuses a point of small order.
    pub(super) fn prepare(&self, keys: &[Point]) {
        for keys in keys.chunks(LANES).filter(|keys| keys.len() > 1) {
            let mut agreed = Zeroizing::new([[0; 32]; LANES]);
            let outputs = agreed.each_mut().map(|point| point.as_mut_ptr());
            let inputs: [_; LANES] = std::array::from_fn(|lane| keys[lane % keys.len()].as_ptr());
            // SAFETY: each argument is eight pointers to 32 bytes, which outlive the call.
            #[expect(unsafe_code, reason = "no crate wraps this library")]
            let status = unsafe {
                mbx_x25519_mb8(outputs.as_ptr(), [self.secret.as_ptr(); LANES].as_ptr(), inputs.as_ptr())
            };
            // Some key is bad, or the processor lacks the instructions.
            if status != 0 || agreed.iter().any(|point| point.iter().fold(0, |all, byte| all | byte) == 0) {
                continue;
            }
            let mut ready = self.ready();
            if ready.len() >= READY_MAX {
                ready.clear();
            }
            ready.extend(keys.iter().copied().zip(agreed.iter().copied().map(Zeroizing::new)));
        }
    }

    pub(super) fn take(&self, key: &[u8]) -> Option<Zeroizing<Point>> {
        let mut ready = self.ready();
        // Wiped in place, since a removal leaves its bytes in the table.
        let agreed = ready.get_mut(key).map(std::mem::take);
        ready.remove(key).and(agreed)
    }

    fn ready(&self) -> MutexGuard<'_, HashMap<Point, Zeroizing<Point>>> {
        self.ready.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::{MontgomeryPoint, constants::EIGHT_TORSION};

    use super::*;

    #[test]
    fn it_agrees_with_another_library_on_any_bytes_and_prepares_nothing_for_a_point_of_small_order() {
        let bytes = |seed: u32| *blake3::hash(&seed.to_le_bytes()).as_bytes();
        for round in 0..200 {
            let agreements = Agreements::new(bytes(round));
            let mut keys = Vec::from_iter((0..2 + round % 7).map(|lane| bytes(1000 + 8 * round + lane)));
            // Past the field's prime.
            keys[0] = if round % 2 == 0 { [0xff; 32] } else { keys[0] };
            agreements.prepare(&keys);
            for key in &keys {
                let expected = MontgomeryPoint(*key).mul_clamped(bytes(round)).0;
                let is_supported = std::arch::is_x86_feature_detected!("avx512ifma");
                assert_eq!(agreements.take(key).as_deref(), is_supported.then_some(&expected));
            }
            keys[1] = EIGHT_TORSION[round as usize % 8].to_montgomery().0;
            agreements.prepare(&keys);
            assert!(agreements.take(&keys[1]).is_none());
        }
    }
}
