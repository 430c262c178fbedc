# N2361: refused copies were uploaded again at every sync

Status: fixed

**Found by** a model, by reading.

**How it showed.** While the mailbox of copies or its disks were full, each `sync` sent the whole batch again, which is up to 128 KiB.

**Cause.** Only the process that met the refusal remembered it.

**Fix.** The store remembers it. The next write is an empty batch of 1 KiB, and the real one follows at once if that fits.

**Cost.** One more request when room comes back.

**Tests.** `copies_that_were_refused_go_again_only_once_an_empty_batch_has_fitted`.
