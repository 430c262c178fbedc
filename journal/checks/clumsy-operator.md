# The clumsy operator

## The problem

Two looks at release 0.1.0 each found new ways to lose mail, all just outside what the audit's named episodes did: a copied folder, a trial's backup,
a command run twice. Naming one more episode for each would leave the next one to be found in the field.

## Options

| option | for | against |
|---|---|---|
| more faults in the simulator only | 0.2 s of CPU a seed, and exact replays | no folders, locks, cards, sockets or command line, which is where an operator's mistakes land |
| random mistakes on real processes, mended by undoing them | simple | says nothing of whether the product's advice works |
| **random mistakes on real processes, mended only as the product says** | also tests the status and the refusals | 20 s of CPU a seed, and timing does not replay |

The first and the third were both built. They found different things.

## Choices

- **The status decides when harm is over.** The next round harms two other disks as soon as it is content. So false comfort becomes lost mail, and needs no check of its own.
- **An unharmed node is never mended**, except by starting it. "One bad member never stops a good one" then needs no check either.
- **A file that is changed in place under a running node** may go unread until the scrub, so that node is restarted before its harm counts as over. Deleting or replacing a whole `data` folder gets no such help.
- **Each machine has its own `/dev/shm`**, by a bind mount, and nodes use their default runtime folders. Naming one in `node.toml`, as the episodes do, would hide what a copy on the same machine shares.
- **A runtime folder is never restored.** That is restoring a machine's memory, which stays a stated limit.
- **One blunder is an ambush**: mail is saved without two members, and then all that have it are harmed or stopped. The simulator had shown that random faults hardly ever line up so.

## On release 0.1.0

100 seeds of the audit at 51453bb, 60 of them without other networks' disks, on a busy machine:

| | seeds |
|---|---:|
| passed | 19 |
| lost a saved message | 4 |
| never recovered: no remedy worked in 90 s | 40 |
| ran two processes with one key, and the status never said so | 69 |
| a directory node panicked, at a report of a shard that its network does not have | 1 |

A seed can be in several rows. Most that never recovered ended before their last reading, so 4 is a least figure.

## What it found in the fixes

| fault | fix |
|---|---|
| Only part of a foreign folder is copied in, so a file that names the folder's owner is not enough. | Each log names its network and holder, and is set aside. |
| A copy's newer card is admitted, and the copy dies. The original's card is older, so the status's remedy did nothing, for good (6 of 48 seeds). | `admit` says to delete `card`, which makes a newer one. |

Its load also showed that a restored device, reading the newest mail first, kept the later of two texts that were sent under one ID. That needs no fault, and an ordinary episode met it too.

## Wrong guesses

- The first version believed a status that was asked half a second after a folder had been swapped. Nodes look once a second, so it now waits two.
- It expected a relay to notice that its `data` had been replaced. A relay keeps no log, and finds out at its next start.
- It was expected to find the most. Once the named faults were fixed it found the one about cards, and [the simulator](../decisions/testing/simulator.md#clones-foreign-disks-and-restores) ten. Those showed once in
  thousands of seeds, and this runs hundreds. What it is good for is advice that does not work, which the simulator cannot see.
