# Decisions on wrong clocks

## Problem
A timer, a block and a contact's name merge by versions, and a version is the device's clock. So a laptop that was three days fast beat whatever the phone decided in the next three days, unless the phone had read the list first ([N2903](../../bugs/N2903-fast-clock-beats-a-later-decision.md)).

We had argued that nothing could be done with no link, since a fast clock's earlier decision has the same bytes as a true clock's later one. That overlooked that the fast device must connect before anybody hears of its decision, and can then measure its clock.

## Options
Only the last was built.

| option | verdict |
|---|---|
| Whatever reaches the list last wins | A device that was in a drawer undoes a later decision, even when all clocks are right |
| Disbelieve a version that lies in the future | It says that a clock is wrong, but not when the decision was made. Three days later it says nothing |
| Date decisions by the error that the last link showed | It misses a clock that has jumped since, and every link would have to carry the time |
| Lower the version before it leaves | A timer's version is also in queued letters and copies, which leave by another link. All would have to wait for the time |
| **Leave the version, list the true time beside it, and make the later decision again** | Versions only rise, so every merge and every stored fact stays as it was |

The second device to reach the list sees both decisions and both times, so it can settle them alone. A block that is made again keeps its place in each mailbox.

A colleague's timer has no such date, but its first letter's time of saving is an upper bound. That can show only that theirs is the earlier, so each side's device upholds its own later timer, and never the other's. A thief's timer therefore never loses the letter by which it is undone.

A group's timer is in its record, and admins share no list. The loser was dropped in silence, and its admin is now told.

## Cost
A timer or a block takes one more read of the list if the command did not make one, and about 15 bytes for the time. A worker with one device reads nothing more for a contact. A `Dated` takes a slot of 128 bytes, and only a clock that is out by over a minute makes one.

## Limits
- **A clock that is changed between a decision and the next link.** Take a device that decides at noon on a true clock, which then jumps a day ahead. Take another that was a day ahead already, and decided at noon the day before. Both store the same, and both measure the same error.
- **A minute.** The time can be that long on its way over a bad link, so a smaller error is not corrected.
- A decision from before 0.7.0 has no date, and counts by its version.

## Tests
In the simulator's `groups::behind`: each of two devices is fast or slow, and each connects first, for a timer, a block and a contact; the same between colleagues; and two admins. The expected failure `open_n2903_…` passes unchanged, as `so_does_one_with_no_link`. All four failed with the fix switched off.
