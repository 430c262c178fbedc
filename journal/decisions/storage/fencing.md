# Whose disk it is, and which process speaks

## Problem
Release 0.1.0 trusted any disk that met a watermark, and any process with the right key. On real processes, a copied node folder lost up to
479 acknowledged messages, a watermark left on an old machine vouched for an old folder, and one member on another network's data halted
the four good ones. Nothing on a disk said whose it was.

## Fencing a second process
A random model of one group (partitions, backups, restores, wipes, lost voters, clones) ran each rule 200,000 times with five voters.

| option | failures | verdict |
|---|---:|---|
| the released rule | 1,608 | |
| refuse a process at another address | not modelled | peers hold different maps during a move; it decides who wins, and gives no safety |
| seats, counted once committed | 101 | a counter can hold a seat without knowing that it is committed |
| seats, with votes repeated to the same node | 34 | a clone collects the votes that its original won |
| **the last seat in the counter's log, and one vote a term** | 0 | chosen |

## What the model left open
- **A seat is named by its position, not only its nonce.** The model cannot tell the two apart, since its requests are never late. With
  seats P, Q, P in one leader's log, the last two uncommitted, P would count there at once while Q is current under another leader.
- **A repeated nonce keeps its first seat.** Otherwise a new leader that hears a stale "suspect" would unseat a member that has just become
  current, and with three of five up the new seat could never commit.
- **Only a member that says that it is not current is seated.** One whose seat is taken is told, and draws a new nonce. Seating it directly
  would let a late note from a dead process unseat the live one.
- **The table keeps the newest 24 seats.** Pruning on a change of members looked tidier. But a leader counts from the uncommitted log and a
  follower records the committed one, so they would prune at different moments, and an outgoing voter would lose its seat while still needed.
- The released code voided a member's acknowledgments when "current" came before the barrier. Tying all progress to one nonce replaced that.

## Identity
| where | for | against |
|---|---|---|
| one file at the top of `data` | refuses a whole wrong folder at the start | an operator also copies `groups`, or one shard |
| a new field of the base | read before anything is touched | a new log format, to migrate 27 GB under |
| **the state that the base already holds** | the same, and the migration is one ordinary append | 150 bytes more a batch, in a segment where it changes |

The node has the first, and each log the third. A wrong log is renamed, since halting needed an operator, and the old advice to delete it
could reach the last good copy. A released log has no identity, so it is taken for the opener's.

## What testing found
- A diverged copy with a longer log held up a swarm after a power cut. The leader's probes never went back as far as an entry that both had
  committed. Heartbeats now carry the leader's own commit position.
- The simulator deleted a log just before a new segment began, and the check of the last segment then saw only the new one. It now runs
  before a segment is closed too.
- The simulator restored every disk from Monday, and later one from Tuesday. Both futures had used the same terms, so the logs seemed to
  match, and wrong entries spread to a good member. A candidate that is not current now skips a random number of terms.
- The first random test let each peer hear both twins at once. It was safe, but each frame drew two answers, and 60 seeds took nine minutes
  in place of seconds. The replica relies on the peer links to keep one process for each node.

## Passing errors
`EIO` means both "this sector is gone" and "this disk is away". Taking it always for the first cut sound tails, and stored empty tables.
Waiting a fixed time would delay every real repair, and still be wrong for a longer outage. So the log asks the disk: a sector is bad only
if it fails again after a trial write, fsync and read. A disk that fails at random can still pass for damage, which peers repair.
