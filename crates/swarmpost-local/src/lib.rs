//! A whole network of node processes on one machine.
