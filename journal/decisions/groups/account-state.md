# One state for a worker's devices

**Problem.** The list held groups, one name for each, and hashes of used names. It could not say who had chosen a name, or that a name had changed hands. Each device compared two lists and guessed.
At least eight bugs sent mail to the wrong recipient that way, and N1144 stayed open. A restored device had no contacts or blocks.

## What a name is

| Option | Outcome |
|---|---|
| The last writer wins, for each name | A laptop and a phone each have a different "Mum". After the upgrade one of them writes to the wrong person, with no sign. Rejected |
| The last writer wins, for each conversation | The same, and nothing remembers that a name was once another's |
| Version vectors | Exact, but they need an ID for each device, and a copied home has its original's |
| **One register for each pair of name and owner** | A choice ends the claims that its device has heard of. Any other stays, and shows as a dispute. Chosen |

The pairs also replace the reserved and former names, and give `group remove NAME` the keys that a contact had before.

## Versions

A counter alone lets a restored backup lose the worker's newest decision to an older one with a higher count. So a version is the clock, or one past the highest heard.
A wrong clock can then misorder only two decisions about the same pair, neither of which knew of the other. It cannot give a name to a second owner.

## Names that nobody chose

If a device claimed a group's name on hearing of the group, then a phone that read an invitation before the list would dispute a contact's name with the laptop, and both would lose it.
So such a name is claimed only in a record that the swarm takes, or when the worker uses it. The swarm's compare-and-set does the rest.

## One slot for each fact

One sealed blob would hide the count, but each new contact would upload everything: 310 kB for 2,000 contacts, against one slot of 156 bytes. Slots also let a device keep kinds of fact that it does not know.

## The list before the mail

At first a restored device asked for both at once. Whatever a blocked sender had sent in 14 days was then shown if the mail came first. The mail now waits one round trip, once in a device's life.

## Blocks were shared, withdrawn, and shared again (K48)

Sharing them [lost mail with no fault](../../checks/seams-check.md). A device discarded a blocked sender's mail for good. It heard of a block from the list, but read that person's next message before it heard of the unblocking: 2 times of 3 by `sync`, and always with a follower open.
For a while a block acted only where it was made. [The present design](shared-blocks.md) reads the mailbox again.

## Left out

- **Whether the worker has answered a stranger.** It would write to the list with each first message, which would help to pair the two mailboxes.
- **Writing the old shelves.** A second device on 0.4.0 still gets new groups by their invitations.
- **Repair.** What a damaged store has lost of a group's queued changes is no shared state, so that part of `mending.rs` stays. Names and contacts now come back from the facts.

**Tests.** `swarmpost-group/tests/account.rs` has the properties of the merge. `names::` and `account::` in the simulator's tests of groups use real engines.
