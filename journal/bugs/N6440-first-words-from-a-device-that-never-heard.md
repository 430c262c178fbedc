# N6440: a device that has never heard of an ID cannot go back to its first words

Status: open

**Found by** the fixer of [N6063](N6063-earlier-words-from-a-device-that-is-behind.md) (a model), by reading.

**How it shows.** One device sends OPEN and then CLOSED under one ID. Another, which has heard of neither, sends OPEN with `--revise`. That is saved, and the reader keeps CLOSED. Running the command again mends it. Any other words are refused, since the ID is taken.

**Cause.** The device sends a first version. The swarm has that very message, and does not say whether it has stored it anew.

**Ways out,** all weighed on paper.

| way | why it was not taken |
|---|---|
| Follow every first `--revise` with a repeat, if the worker has several devices | It doubles a feed's letters. If the ID is taken by other words, the command fails and the repeat still corrects them |
| Send the repeat only if the stub is older than the letter | That trusts the device's clock, and the command has answered before the repeat is saved |
| Have the swarm say which heads it had already, and the command wait for a repeat | This would mend it. It changes the reply and what a command waits for, and there was no time to test that |

**Test.** `revising::open_n6440_…` is expected to fail.
