//! Real networks of the shipped binary: the five promises, and the commands that run nodes.

mod commands;
mod fleet;
mod guards;
mod nodes;
mod promises;
mod tcp;

const PROGRAM: &str = env!("CARGO_BIN_EXE_swarmpost");
