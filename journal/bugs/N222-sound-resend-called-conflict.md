# N222: a sound resend of what 0.3.0 had sent was called a different message

Status: fixed

**Found by** the tester of the groups' fixes (a model), in the fix for K11.

**How it showed.** A restored device sent a message again, and `send` exited 2, if the `--id` was over 128 bytes or `--no-compress` differed.

**Cause.** An earlier release's ID can only be recognised by working it out again. That was done from the label that travels, which for a long one is a stand-in, and for this device's packing alone.

**Fix.** A long label's name is kept when its message is queued. The old ID is worked out for the parts both compressed and not.

**Cost.** If an uncompressed message's label is taken, it is compressed once, inside that transaction.

**Tests.** `what_an_earlier_release_sent_is_known_under_any_label_and_packing`, and `sound_resend_called_conflict`.
