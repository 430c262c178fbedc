//! The real protocol logic on a simulated network, disk and clock.
