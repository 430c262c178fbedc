# Signing devices out, and revoking a mailbox

**Problem.** A copy of a home read its owner's mail for good, and gave up the phrase. A leaver still sent urgent mail under their name. The only remedy was a new address.

## What changes at a move

| Option | Outcome |
|---|---|
| A new address, with a pointer from the old | Groups need no change. But a thief who moves first gets mail that the phrase can never open, and every conversation splits. Rejected |
| A new key that mail is sealed to, and each head sealed to the phrase's key too | The modelled design. It needs a new head with a shared ephemeral key, a refusal and two more round trips for senders, and earlier releases cannot write to such a mailbox. Not built |
| A sealing key for each term, derived from the phrase, and used by senders who know of it | No refusal. But a device that is restored after the lock was lost cannot tell which terms there were, so the phrase might not open saved mail. Rejected |
| **The swarm changes who may fetch, and mail stays sealed to the address** | Chosen. Senders do nothing, and the phrase opens everything by construction |

The cost is that a thief who also gets a storage node's disk, or who fetches between a restore of every node and the owner's next connection, reads direct mail. Weekly keys would close that, and belong with forward secrecy.

Groups could not rely on the swarm, since anybody may fetch a record and open a leaf with the address's key. So a leaf names the key that it is sealed to, and an admin reseals it as a chore.
A wish for that was the first plan. A chore follows from the record, so it also comes again after a fork has lost it.

## The phrase must leave the device

Keeping the expanded Ed25519 key would let old identities forget their phrase too. It needs a backend's unsafe interface, and a stored key for each of some twenty purposes of `derive_secret`, which any new purpose would silently break.
Instead a new phrase stands above its key, and marks itself with 64 bits of hash. It has 192 random bits. Identities from before need a successor.

The phrase stays until `phrase --forget`. Erasing it when first shown would lose it for anybody who did not write it down then. `status` reminds an enrolled worker.

## The lock

A record with one admin cannot hold three authorities. With compare-and-set, each put-back would be a read and a write with ancestors. So the leader merges an offer, and logs the result as an ordinary record:
no new entry, snapshot or mirror code. The same merge runs on devices, so "offer until the swarm lacks nothing" ends.

- **Drops take the phrase.** The model let the phrase's fetch ignore drops, which needs the index to keep what is dropped. Refusing a device's drop gives the same promise in one line.
- **No receipts for rival moves.** After a whole restore the first device to move wins again, and the phrase settles it.
- **A revoked mailbox takes devices' moves.** A rule against that was written and removed: anybody can offer the ruling together with the move. The reader is the rescue key either way.

## What was saved before a move

An outside check lost a group: its invitation was saved, its sender signed devices out, and a reader with a backlog heard of that first and dropped it.

| Option | Outcome |
|---|---|
| Whatever precedes the move's notice in the mailbox counts | If that notice is late, it blesses a thief's letters. Rejected |
| Compare two swarms' times of saving | The only one that covers everything. But a page gives only its first item's age, and a lock that is put back would get a later time. Not built |
| **The device that stays claims what it sent** | Chosen. It needs no clock, and costs 32 bytes a letter at a sign-out |

A doubted notice is kept until it is claimed. A doubted invitation shows at once as a request, since the lost device may have sent it.
Notices also wait while their sender's lock is being read. That was first blamed for a thief's leave that took effect, but a trace showed the notice unheard:
until an admin connects, a thief could still take the owner out of a group, by a leave note in its record ([K50](../../bugs/K50-signed-out-thief-leaves-a-group.md)).

That left posts, the lost device's own mail and a revoked person's without their names. So the second option was [built after all](../../bugs/K51-earlier-mail-loses-its-name.md).

## Wrong guesses

- The lock's extra was first 4, which a group's record already uses for a stopgap secret. Such a group would have become unchangeable. A search for the number found it, before any test.
- `restore` on an existing home only read the list again, so a signed-out device stayed out. The test on a real network found it; the simulator restores only onto new devices.
- A new table moved the store's pages, and the test of random damage then failed: opening a store whose flipped bit hid the sign of an upgrade ran the upgrade on it. It now checks the store first.

**Tests.** `swarmpost-sim/tests/staff`, `swarmpost/tests/worker/staff.rs`, and `lock::` in `swarmpost-wire`.
