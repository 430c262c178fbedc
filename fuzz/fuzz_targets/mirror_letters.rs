#![no_main]

swarmpost_fuzz::fuzz!(MirrorLetters);
