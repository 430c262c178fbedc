//! A worker's flows, through the shipped binary and a real local network.

mod catching_up;
mod deleting;
mod disk;
mod field;
mod groups;
mod guesses;
mod harness;
mod home;
mod honesty;
mod input;
mod labels;
mod mail;
mod mending;
mod names;
mod overlapping;
mod oversized;
mod owner;
mod people;
mod pictures;
mod printing;
mod remembering;
mod resuming;
mod routes;
mod sharing;
mod telling;
mod upgrade;
