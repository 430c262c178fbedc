# Locks in a half-upgraded swarm, and mail that comes before the book

An outside check of [enrolment](enrolment.md) found both. Each has a script in `regressions/groups`.

## An old leader let a revoked thief drop mail

A lock is logged as a plain record, so members on 0.4.0 stored it without complaint. We had taken that for compatibility. But such a member
takes the address key for the record's admin, so once it led, a revoked device's `drop` went through. In `old_leader_lets_thief_drop`,
1 of 6 mailboxes lost its mail after its revocation had been called in force. With the gate none does.

| Option | |
|---|---|
| Gate on feature level 2, as custody does | Builds from before locks already report 2 |
| Have the device judge by the level | The leader would still take anybody's offer, and a device's map may be old |
| Answer `Busy` | Nobody would learn why it waits |
| **Level 3, and the refusal `NotUpgraded`** | Chosen. The leader goes by the rules in its log, so a member that lacks the level stops before it reaches any lock |

The device keeps offering, and `outbox`, `staff revoke --wait`, `sign-out`, `phrase --forget` and the page say what it waits for. The phrase stays
on the device meanwhile. The cost: until the last node is upgraded, an enrolled worker's `sync` fails, since its lock is owed.

Reading the code for what else assumed that an offer is soon taken gave three more. No script shows these:

- A swarm that keeps no records calls a look malformed. That ended any errand, so an offer counted as in force. Now it ends only a look.
- `drop` signed with the rescue key as soon as a lock was offered, which a swarm without the lock refuses.
- A restored device read nothing while its offer was open.

## A restored device took colleagues for strangers

It needs its lock, its list of groups, the all-staff record and the book, in turn, and mail comes after the first. So a colleague's file was
held against the strangers' budget, and nothing wanted it again. Their text was printed once, without a name and as a request.

Holding mail back for the book would make it wait on another swarm. Instead, held files are judged again whenever people become colleagues.
Printing already waited up to 4 s for a book that was being fetched, and now does so for one that is still being found.
In `restored_device_holds_colleagues_files` the file went from `waiting` to `here`, and the text got its name. The two changes were not run apart.
If the book takes longer than that, a line is still printed without the name, and `history` has it later.
