# A post could be shown under a removed person's key

Status: fixed, as far as the record allows

**Found by** an earlier issue and the documents' caveats. A member who had a removed person's secret key could seal a post with an earlier group key,
and readers showed it.

**Cause.** A reader judged an author by the key that the post was sealed with, which the forger chooses.

**Fix.** With each record the swarm says at which post it, and up to 63 before it, came into force. A reader passes over a post that was stored after
its author was put out. Those turns travel in a slot that older programs pass over. An admin who changes the keys asks for the turn before reading on,
which costs one round trip.

**Test.** `trust::a_post_that_is_stored_after_its_authors_removal_is_not_shown_whatever_key_it_is_sealed_with` in the simulator's tests of groups,
seen to fail without the fix.

A reader who had missed more than 64 turns could at first not place the older posts. They now ask for the earlier turns before reading on, at one round
trip for each 64, and keep all that they have yet to read past. An older node sends only the latest. `trust::a_reader_who_missed_many_changes_…` was
seen to fail without that.

**Left.** A group of over 200 that only 0.2.0 has changed has no roll until
an admin connects, and nothing else that a member holds names its members. Refusing its posts would lose them.

**Tried.** With no roll, only those whom the record names were let pass. The outsider was then refused, and so was a real member, whose posts would be lost. It was undone.

Holding such posts on the device until a roll comes was weighed, and not built. Every real post would then wait for an admin who may never return.

## Saying so
Each leaf names its holder only to the admins, so a real member and an outsider look the same to a reader. Any rule that shows the one shows the other, and leaving both unread lets real posts expire.
The fault that could be mended was that the reader took them for checked. An `unchecked` event now comes before the first such post. The device keeps the authors, and once the roll has come it names each whom the record does not.
An event for each author was weighed, and would bury a group of thousands. `groups/unchecked_authors_are_told` runs that with 0.2.0 as the admin.
