# A read guard can mark a mailbox's reader, and one node can guess from timing

Status: open

**Known** from `swarmpost-lab curious`. The [threat model](../docs/threat-model.md#what-is-left) has each guess and its odds.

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

So the argument stands: only traffic on idle links hides a mark.

**Tests**, expected to fail: three `curious::tests::open_k34_…` in the lab, for marking, outages and senders. The guesses at a group's members, and from knocks, have no trial.
