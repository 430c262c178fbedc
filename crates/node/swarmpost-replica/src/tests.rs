//! Groups on a simulated network. They are inside the crate so that a test can hold back one kind of note.

mod ailing;
mod basics;
mod cheap_disk;
mod clones;
mod cluster;
mod disks;
mod frames;
mod handovers;
mod headcounts;
mod health;
mod histories;
mod late;
mod moves;
mod quiet;
mod random;
mod reads;
mod released;
mod resting;
mod shared_disks;
mod stops;
mod suspects;
