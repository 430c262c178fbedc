# Accepting a loss

## Problem
`accept-loss` set a flag that weakened each count, in 11 places. The shard kept its terms and indexes, so a member that was off came back
with a later term, won, and halted the good copies: 30 of 38 new messages were unreadable. A live member with a tombstone never voted, so
the command could do nothing at all.

## Options
These were reasoned, and only the last was built.

| option | why not |
|---|---|
| keep the flag, and jump the term | the returning member loses, but its committed entries still meet the new ones under one name; the 11 places stay |
| every survivor switches history, and they elect | the first election needs a rule of its own, which is the flag again; with four voters the best log can lose |
| **the directory names the survivor** | chosen for shards: a roll call makes the reports fresh |
| the survivors compare logs, and the best becomes the only voter | built first (`4c03794`), and kept for the directory's own log; for shards, see below |

The one voter elects itself under the ordinary rule, and grows to five by the ordinary moves. Tombstones and copies that will not open are
not asked for anything.

## Details
- **The number is the map's version**, not a count. A count repeats when one backup is restored twice. The random mark is for readers, and
  separates two members that obey one order apart: the one that never reached five voters gives way.
- **The map fences at once, and the order is only a nudge.** If the old history could heal after half an order, the founder might come back
  weeks later and displace it. If the map alone founded, a restored swarm would start a history that nobody had asked for.
- **Terms jump with the number**, so a member's index, which remembers a position, cannot mistake the new log for the old.

## Why one founder is named
With the survivors comparing logs, the simulator's seed 7692 (at `80eda2e`) split a shard for good. A member that had been declared lost came back 12 ms after the order. It and a
survivor each won their own comparison, and with ten nodes about, each grew to five voters. In seed 5343 a repeated `accept-loss` superseded the history that had just begun.
The signed plan now names one founder until its history is reported, and a repeat changes nothing meanwhile. The founder waits for the directory's order, and does not act on the
map alone, since a backup of it would hold a map that still names it.
- **A backup of the founder, from when it was the only voter, can elect itself.** In a test it then had the four good members set their logs
  aside as diverged. A copy with enough voters now ignores a leader with too few, which stands down on hearing of a commit that it lacks.

## The cost
The other survivors are refilled whole, even if their logs are a prefix of the best. Keeping a prefix would save one copy in four, in a
rare event, and needs a proof that holds across compaction, configurations and seats that are ahead of the log. They keep their old logs, so
they need the room. Until the refill ends, the founder has the only copy in use.
