//! A guard's end of a worker's handshake, which also says whether the guard gives the all-clear.
//!
//! A send leaves with the handshake's last packet, a round trip before any notice could come. So the guard says it by its
//! choice between the two names that a worker offers, which is sealed and costs no packet.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use rustls::ServerConfig;
use swarmpost_base::SigningKey;

use crate::tls::{ALL_CLEAR_NAMES, Identity, Purpose};

/// The settings for workers' handshakes. Its clones share the all-clear.
#[derive(Clone)]
pub struct GuardTls {
    /// Without the all-clear, and with it.
    pub(crate) configs: [Arc<ServerConfig>; 2],
    is_all_clear: Arc<AtomicBool>,
}

impl GuardTls {
    pub(crate) fn new(key: &SigningKey) -> Self {
        let plain = Identity::new(key).server_config(Purpose::Worker);
        let mut clear = ServerConfig::clone(&plain);
        clear.alpn_protocols.splice(..0, ALL_CLEAR_NAMES.map(<[u8]>::to_vec));
        Self { configs: [plain, Arc::new(clear)], is_all_clear: Arc::default() }
    }

    /// Sets what handshakes say from now on.
    pub fn set_all_clear(&self, is_given: bool) {
        self.is_all_clear.store(is_given, Ordering::Relaxed);
    }

    /// For a handshake that begins now.
    pub fn config(&self) -> Arc<ServerConfig> {
        self.choose(&self.configs).clone()
    }

    /// The one of a pair, ordered as `configs` is, that holds now.
    pub(crate) fn choose<'a, T>(&self, pair: &'a [T; 2]) -> &'a T {
        &pair[usize::from(self.is_all_clear.load(Ordering::Relaxed))]
    }
}
