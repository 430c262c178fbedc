//! A worker's flows, through the shipped binary and a real local network.

mod field;
mod harness;
mod input;
mod mail;
mod oversized;
mod people;
mod printing;
