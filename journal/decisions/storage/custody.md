# Custody: the nodes' half

**Problem.** Saved mail was lost after a whole restore (K4, N944), behind a cut after `accept-loss` (N900), and to damage in every copy (K21).
Those entries show that nodes cannot prevent it. But the sender still has the message, and sending it again by hand healed each case. Only the trigger was missing.

A model without Raft, of 1,000 runs and 340,000 messages, gave the outline:

| variant | lost, though the sender lives | other harm |
|---|---|---|
| 0.4.0 | 7,677 | 772 lost from destroyed devices |
| epochs and stubs | 0 | 105 from destroyed devices |
| epochs only for declared losses | 2,377 | |
| epochs counted, not random | 1,586 | |
| blanks not published | 35 | |
| no hand-over | 0 | 149 from destroyed devices |
| sends name no epoch | 0 | 7,550 out of order |
| no clock | 0 | 11,607 expired messages revived |
| a lease of an hour for cut-off sites, in place of all this (forks only) | 3,333 | mail stops with the directory |

[The protocol](../../../docs/protocol/custody.md) has the result. The options below were weighed on paper, unless a number is given.

## What the model had wrong

**An index is not enough.** In the model a log is only ever cut. In seed 1572 the sole survivor was a deposed leader, whose log ended in its own uncommitted entries.
The accepted loss committed those, so the epoch kept index 18, while the majority had saved another message at 17. That message was lost, and its stub looked sound.
A stub now has the acknowledging leader's term, and an epoch the last term that it kept. The entry's own term would not do, since a later leader may commit it.
Nor would the term of the last mail, since a duplicate that was acknowledged later would then look lost after a plain reboot.

It was found because the simulator asks for a stub with every single send, in every seed. After each healing it checks both ways: all that is missing is called lost, and nothing is called lost where there was no loss.

**Forgetting an epoch revived mail.** An unknown epoch counts as lost unless its mail had expired when the first listed epoch began. So dropping an epoch after 90 days made the two weeks before it look lost. A unit test of years of reboots showed that. The list now says how far it has forgotten.

## Choices

| question | chosen | rejected |
|---|---|---|
| When does an epoch begin? | When the term is 256 past the last one's. Cold elections already jumped at random, and now jump at least that far, also when a current member wins among suspects | A flag in the winner's memory: it may die after it has made the others current, and before it has logged anything |
| What does a send name? | The epoch, which is the same for every sender | Its last stub. That would save the round trip after a reboot, but would link one sender's messages at the member |
| Blanked entries | They lower `kept`. Later mail is resent needlessly, in one shard | Ranges in the epoch, and a first index in each stub for its parts |
| The clock | In the roster, so it costs workers no update. It stands while any shard is out, as that shard's mail does not age | The map, at an update an hour for every worker. Wall clocks, where a fast one would call waiting mail expired |
| A device whose map is ahead of a restored network | Four bytes in a fetch's padding tell it to ask | Handing its map in: the version is inside the signed hash, so the proof is the whole map. Skipping versions by the wall clock at each cold start |
| The founding epoch | Unnamed, so a network that has never lost power has no rows | A row of about 25 bytes for every shard from the start |
| The key of the stubs | The shard's log | The roster, where a seized relay would have it |
| New fields | Tagged extras after a request or reply. Zero padding reads as none, and 0.4.0 takes them for padding | A twin of each request |
| What does a member hand over? | What the senders' own rule calls lost | All past a common index, which has the deposed leader's flaw. Everything, which would revive what has expired since |

Workers of 0.4.0 cannot read a map with epochs. Their guards leave the annex out and give its hash, which costs every update 33 bytes once there is an epoch, and a hello that asks for a map 20.

## A mistake

For ten minutes, a request that exactly filled its padding was refused as malformed, since no byte was left to read as "no extras". The onion's own tests passed, and 41 of the simulator's first 200 seeds failed. A test now tries every length.

A resend after `new-history` proved the same loss again, so groups needed a second `vouch`. The election that follows the command begins one more epoch, and the time, which the restore had taken back,
could not show that the stub was older. Putting the declared epoch after that election would have left the same fault at the next reboot. The key now changes at each declared loss. `new_history_twice_stops_groups` found it.

## Left

Only 5,250 new seeds have been run, and 4,500 more since copies compare their jumps. In the forks that they draw, nobody reads until the cut has healed, and no test hands a group's post over.

## Not measured

The size of a full fleet's map after a power cut, which should be about 25 bytes for each shard and 15 for each further epoch; and the time that a hand-over takes for a log of gigabytes.
