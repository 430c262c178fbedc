//! A node process: configuration, sockets, timers and metrics.
