# Sends: what an answer may promise

## Problem
A send has three outcomes, and two are promises: saved, and certainly not stored. Both are easy to break at the edges: a duplicate
that needs no write, a leader that has been deposed and does not know, a forwarded send whose answer is lost. These choices were
reasoned, not measured against each other; the tests named hold each one.

## One entry for each item
A batch could be one log entry, which would save Raft's cost for each entry. But a record's checksum covers all of it, so reading one
200-byte message would mean reading everything that shared its flush, and the index would need an offset and a length beside the log
index. Items are separate entries, and a flush still makes one write and one fsync for all of them.

## A duplicate waits for an entry, not a read index
A read index would show that a quorum is alive without an fsync. It would also acknowledge a duplicate while three of five disks are
full, when the swarm cannot save anything. So a duplicate, and a probe that says yes, wait for any entry of the same flush, or for a
two-byte `Confirm` if there is none. (`a_leader_that_is_cut_off_acknowledges_neither_a_duplicate_nor_a_probe`)

## The member carries a send across a change of leader
The simple answer to a lost leader is `unknown`, which costs the worker a round trip on a bad link and the body again. The member
still has the body, and IDs make a second attempt harmless, so it passes the send to the next leader itself. It keeps one bit, "some
leader had this and did not answer", which turns any later refusal into `unknown`. The leader never queues a request that it cannot
judge yet, so a send that only waited for an election is still refused truthfully.
(`a_send_in_flight_when_the_leader_dies_is_saved_by_the_next`, `a_send_that_reached_a_log_is_unknown_and_not_refused`)

## The whole log, without reading it
A new leader takes nothing until it has applied its whole log. From then on the unapplied tail is only its own proposals, which it
keeps in a small table beside the ledger. Scanning the inherited tail instead would save part of one round trip at each election, for a
second code path that runs rarely.
