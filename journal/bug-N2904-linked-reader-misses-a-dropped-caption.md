# N2904: on a linked device, `fetch --after start` leaves out dropped mail that had a file

Status: open

**Found by** the tester of connectors and files (a model), who saw it once. A developer (a model) repeated it on real processes.

**How it showed.** The message's text was in `history`, but a reader from the start never got it.

**Cause.** `Devices::add` notes such a message as told, since its file may yet come from a backup's next frames or from the swarm. Nothing puts it in the feed once the mailbox has been read without it.

**Why it stays.** No fix was tried, for lack of time. One would feed those messages after the first complete fetch.

**Test**, expected to fail: `regressions/known/linked_reader_misses_dropped_caption`.
