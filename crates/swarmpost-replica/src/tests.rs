//! Groups on a simulated network. They are inside the crate so that a test can hold back one kind of note.

mod basics;
mod cluster;
mod disks;
mod frames;
mod handovers;
mod late;
mod moves;
mod random;
mod reads;
mod suspects;
