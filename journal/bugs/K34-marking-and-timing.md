# A read guard can mark a mailbox's reader, and one node can guess from timing

Status: open

**Known** from `swarmpost-lab curious`. The [threat model](../../docs/threat-model.md#what-is-left) has each guess and its odds.

**Cause of marking.** A guard with the pass chooses when and how much it writes to a known address, and the swarm must show that mail to its reader within 5 s. The guard then sees which link is sent that much.

**Tried.** What fits within the five seconds, and costs an idle link nothing: coarser sizes, and a random delay. The padding was built into the member. The delay was modelled, by telling the guard the time of its mark only to within 3 s.
Each cell is the marks that the guard found, of 40, in `swarmpost-lab curious` with seed 0 and no faults.

| | light, push | light, polls | heavy, push | heavy, polls |
|---|---|---|---|---|
| as shipped, with a mark of 5,000 bytes | 40 | 35 | 28 | 3 |
| replies of over 1 KiB padded to a multiple of 8 KiB | 37 | 8 | 16 | 3 |
| every message padded so, and delayed | 32 | 9 | 7 | 4 |
| the same, and the guard writes 8,300 bytes | 39 | 39 | 3 | 1 |

So a text of 400 bytes would cost 8 KiB and up to 3 s, and a quiet guard would only have to write a little more. It was not kept.

**Why the rest cannot be fixed.**

- *Marking.* A link that is sent nothing within 5 s of a mark is not its reader's. So a mark is hidden only among the links that are sent as much at that time, and each repeat strikes more of those out.
  Hiding it for good takes traffic on idle links in every 5 s, as large as any mark. Even 8 KiB would be 6 MB an hour, against a target of 40 kB.
- *Outages.* A follower must have its mail within 5 s of its swarm's return, so it must keep asking. To hide that, every follower would have to ask as often, always.
- *Senders and members.* A delay hides a write only among others of the same seconds, and a quiet swarm has none. Made-up writes would cost idle workers' bytes, and other people's disks.

**A second reading,** by a developer (a model) who did not write the above, looked for ways that it overlooks. These are reasoned, and none was built:

- *Keep the pass from guards,* and give them only a way to check it. Every worker has the pass, so this stops only a guard whose owner knows no worker.
- *Hold strangers' mail back* until the reader's next request. A member would need a token to tell a stranger from a contact, a stranger's mail would lose its five seconds, and a large mark would still show when it was fetched.
- *Push only a note of fixed size.* That is the padding above with a smaller step: its time still marks a quiet link.
- *Add a hop, or spread reads over several guards.* Whoever is first still sees when bytes come, and more guards learn the address.

**A third reading,** by another developer (a model), found a gap: a repeat strikes no link out if the same links get cover each time. Such cover is sent only when mail comes, so a quiet network pays nothing.
It was built into the member. For each head that it applied, it sent empty frames of about that size to every other follower of the shard, or of the swarm. No format changed. These are the marks found, with seed 0, pushes and no faults:

| cover | bytes to readers | 5,000 bytes, light | heavy | a file of 60,000, light | heavy |
|---|---|---|---|---|---|
| none | 2.9 MB | 40 of 40 | 31 of 40 | 37 of 37 | 37 of 39 |
| the shard, of about 10 workers | 31 MB | 4 of 40 | 2 of 40 | 40 of 40 | 35 of 39 |
| the swarm, of about 20 | 56 MB | 5 of 40 | 2 of 40 | 40 of 40 | 37 of 40 |

The bytes are those of the light trial with small marks. For files, the guard summed bursts of 4 s in place of 1.
Cover beats the trial's usual guess, so **a change can pass the test below and fix nothing**. The guard need only write a file, whose parts the true reader alone asks for. It was not kept.

Covering files too was not built, since the brief's own figures rule it out. The guard picks the size, so a link hides a mark only if it downloads at least as much, and so all the mail of everybody whom it covers.
A worker gets 9.5 MB a day (8 TB, 14 days, 60,000 workers). A link of 40 kbit/s that is full all day carries 432 MB, or the mail of 45. Those must also be online whenever the reader is, or the guard tells them apart by who is there, and workers are away for days.
So no cover hides a reader among more than a few of the 60,000. The other way is to let no stranger write, but a worker is known only by a public key, and a guard's owner may be a contact.

**Promises.** It is P4's exception. Against the brief's "no relay may know both who sent a message and whose mailbox got it", the guard learns who *reads* a mailbox. It learns no other person's sends, since a read guard carries none.

**Tests**, expected to fail: three `curious::tests::open_k34_…` in the lab, for marking, outages and senders. The guesses at a group's members, and from knocks, have no trial.
