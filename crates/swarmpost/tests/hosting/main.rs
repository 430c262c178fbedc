//! Real networks of the shipped binary: the five promises, and the commands that run nodes.

mod commands;
mod crashes;
mod disks;
mod fleet;
mod floods;
mod folders;
mod guards;
mod mailboxes;
mod monitoring;
mod nodes;
mod old_disks;
mod operating;
mod outages;
mod promises;
mod tcp;
mod twins;

const PROGRAM: &str = env!("CARGO_BIN_EXE_swarmpost");
