//! TLS and QUIC links with pinned keys.
