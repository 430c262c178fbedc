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

## A founder that is half filled, or damaged

**Half filled.** A snapshot is made at the index that has expired in both lanes, by a ledger that is further on, so its expiry index for heads lies past
it. That is harmless while the same log follows. A founder in mid-refill has the snapshot and not that log, and new mail took indexes that counted as expired:
it lost its ID check, and went with the next expiry of parts. Capping the index at the snapshot's own would have let a resend be called saved when the snapshot had already counted it as gone.
So the ledger caps it at the first entry whose term is later than the snapshot maker's, which every replay finds at the same place.

My first test passed without the fix. A short retention writes four stamps a second, which used up the doomed indexes before the letter was sent.

**Damaged.** One flipped bit in the founder stopped every copy. With one voter nothing is proposed, so it never expired either.

| option | |
|---|---|
| read the whole log before founding | minutes more of outage for every loss, and no help against damage that comes during the refill |
| **answer from logs that were set aside** | chosen: an index and a term name one entry in every history, so ordinary repair works |
| cut the log at the damage | loses up to 14 days for one bit |
| blank the entry unasked | a member that is away may hold it, and then two copies differ under one index and term |
| **blank it in one more history, when the operator says** | chosen for when nobody has it: every other copy is set aside, and readers are told |

A blank leaves a gap in a mailbox's numbers. A flag in the ledger would not survive a compaction between the blank and the next message, so gaps are
allowed in any entry from before the history began, and an empty item stands in. The founder's index knows the old entry, so it is rebuilt.

The status first spoke of damage only after ten seconds without a repair. The clumsy operator restarted the node every eight, and never heard of it.

The new disaster then lost mail in 52 of 255,000 seeds, in two ways that no directed test had. A bad sector in the founder's tail failed the write that
begins the history; the log was opened again, cut, and founded on all the same. And a survivor that the plan had no place for was dropped before it was asked for repairs.
The directory now withholds the order from a founder that has shrunk below another member. It does not choose again by itself, since the first order may still be on its way.
All 52 pass on the same build with both changes. The clumsy operator found that a shard with no copy at all was stranded without the status naming the remedy.

Seed 680919 then lost mail by bad luck alone. The founder asked one random peer at each tick, and 56 draws among eight never named the only survivor: odds of 1 in 1,800.
The second acceptance blanked three entries that were sound in its `set-aside`. I first took it for a survivor missing from the list; printing the list showed it there every time.
A founder that damage holds up now asks every peer at each tick. Other repairs still ask one, since nothing is given up when they are slow.

## Evictions

An evicted leader sent the signed map to itself, left, and told nobody; with a second node down, nobody could sign it again. It now sends the map to all first.
Evictions and revocations are answered only once every reporting node holds the version. I chose to refuse an eviction that leaves a majority of signers only on paper:
a seized node alone can sign nothing, while a directory whose absent node never returns can never change again.
