# N2904: on a linked device, `fetch --after start` left out dropped mail that had a file

Status: fixed

**Found by** the tester of connectors and files (a model), who saw it once. A developer (a model) repeated it on real processes.

**How it showed.** The message's text was in `history`, but a reader from the start never got it.

**Cause.** `Devices::add` notes such a message as told, since its file may yet come from a backup's next frames or from the swarm. Nothing put it in the feed once the mailbox had been read without it.

**Fix.** It enters the feed, with its file marked as not on this device, once its mailbox has next been read to its end, or if the worker is out of its group. Feeding it at once would have called files lost that were about to come. A plain `fetch` still takes it for printed.

**Cost.** It comes after the texts that followed it, as any file may. A reader who stays connected during the link gets it with their next mail. On a device that was linked earlier, readers with tokens get those messages once after the upgrade.

**Test.** `regressions/device/linked_reader_misses_dropped_caption`, which had been expected to fail.
