# What a stranger, or a former admin, can make a device do

## Problem
Anyone can add a worker to a group, and the device then treated it as the worker's own. Each row is a test in `tests/groups/trust.rs` of the simulator, or in `worker/names.rs`.

| they could | how |
|---|---|
| Get mail that was typed for another group | Wait for its name to fall free, by a rename or a restore |
| See when the worker is online, and whether they are blocked | Probe for the answer to an invitation; hand the group over, and watch for the new record; or be told of a leave every week |
| Cost megabytes | Make the worker an admin, who fetches the whole tree |
| Fill an admin's queue | Send leaves under fresh keys |

A stranger who made a worker an admin of 5,000 cost them 1,476,774 B in low-data mode, on a simulated satellite link. It is now 162,345 B: the budget, and what was in flight when it ran out.

## One rule
Names had rules about who steps aside, and files had one about requests. Now there is one: a group is a **request** until its inviter is a contact, or the worker joins, posts to or changes it.
Having written to its inviter no longer counts, since "who are you?" vouches for nothing.

| question | option | why, or why not |
|---|---|---|
| What does a restored device trust? | Whatever is on the worker's list | A stranger's group is on it too |
| | Nothing | The worker would join up to 250 groups again, and two that shared a name could swap |
| | **A choice beside each entry, with the name that it had** | It has a shelf of its own, so 0.2.0 still reads the list |
| Who answers an invitation? | Everyone, after a long delay | It still tells of a block |
| | **Only those who take the group up** | The inviter repeats it weekly to the rest: one small message each. That is the price |
| What has the budget? | Posts too | They are text, which anyone can send to the worker's own mailbox. Holding them would lose the mail of honest groups that nobody has joined |
| | **The record, page by page** | Its shape is the stranger's word, so only counting is safe |
| Whose budget? | Each group's | Fifty groups, fifty budgets |
| | All of theirs | One stranger stops the others' groups |
| | **All of theirs, with 8 kB that each keeps** | |
| Which leaves are queued? | Those of known seats | A device that is behind would drop honest ones |
| | **Those, and 64 more for seats that it cannot know yet** | |

## Another network's address
`text.parse::<Address>()` dropped the address's check, so the library saved mail that nobody would read. An `Address` is a key, and comparing two must not depend on how they were written, so it cannot carry the check.
A draft that took either form would not have helped a program that parses first. So `Address` can no longer be parsed: such a program stops compiling, and `Tx::resolve_person` takes its place.

## A fork by a former admin
After a swarm's restore, an admin whose demotion was lost still holds the key that the swarm accepts. Members who had seen the demotion followed their records.

| option | why, or why not |
|---|---|
| Believe the step's `by` | It is its author's own word. Admins share one key |
| Each admin signs their steps | 64 B more for each step, for every reader, and 0.2.0 could not read them. An honest admin who knew nothing could still build on the fork |
| Never follow a record that lacks an admin key which was seen | The swarm never gives up its branch, so the group would be split for good |
| **Follow it only once the lost key has signed the new one** | Only admins who outlasted the demotion hold that key. It costs nothing until there is a fork |

The admin who writes that bridge cannot tell who made the fork, so the same record takes back every seat and admin that the fork gave, even an honest admin's. The log names them, and they can be added again.
If no such admin is left, members would wait for ever while posts expire. So they are told, and `group join` accepts the fork.
