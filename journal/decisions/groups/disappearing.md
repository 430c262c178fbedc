# Disappearing messages, and wiping

**Problem.** A seized device held everything that its owner had not deleted by hand.

- **Every letter carries the timer,** with the time that it was set, and the later one wins. A notice would need its own delivery, order and repeats, and would miss newcomers to a group. The cost is 9 bytes a letter, and that others hear only with the next one.
- **The sender's timer runs from saving.** The first design kept a sent message for 14 days, so that it could be [sent again](../storage/custody.md). That would leave a one-hour message on its sender's device for two weeks. So it ends custody, as `delete` does.
- **The reader's runs from reading,** so that nobody who was away loses mail unseen.
- **`fetch` writes no copy of such a file.** Removing copies takes files and a comparison, which the core has no means for, and the core is what runs at the right moment in every shell.
- **A query erases what is due first.** The engine's timer does not count a laptop's sleep, and a command may be answered before the first flush.
- **`wipe` needs no passphrase and no owner.** It may be wanted in haste, or for a damaged home. A running owner finds its store gone, and ends.

**Tests.** `swarmpost/tests/worker/seizure.rs` and `swarmpost-ui/browser/seizure.test.js`.
