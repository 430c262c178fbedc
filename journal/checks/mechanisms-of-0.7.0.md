# Checking the mechanisms of 0.7.0 in pairs

A tester (a model) who wrote none of the code read the changes since 0.6.0, and played about 60 short stories on real processes through the command line.
Each story paired a new mechanism with second devices, backups, timers, revocations, a lost swarm or the data of 0.6.0. Every find got a script with a control, and each fix was checked with that script.

## What was found

| | The pair | What went wrong | Now |
|---|---|---|---|
| [N4260](../bugs/N4260-departed-callers-correction-is-ignored.md) | an order's versions, and a revocation or a leave | A member ignored the correction, and kept the old order on top | fixed |
| [N4261](../bugs/N4261-lost-book-revokes-nobody.md) | shutting people out, and a loss or a restore | A lost staff list revoked nobody, so a revoked device read new posts | fixed |
| [N4262](../bugs/N4262-untimed-file-gets-a-later-timer.md) | a timer, and a file that is queued or sent again | A file that was written with no timer was deleted at its reader. 0.6.0 does that too | fixed |
| [N4263](../bugs/N4263-members-post-misses-the-groups-timer.md) | a group's timer, and a member who is behind | A later post missed a timer that was shown as in force | fixed. A timer that is turned off is now shown as unconfirmed, and such a post still disappears |
| [N4264](../bugs/N4264-loss-brings-back-a-superseded-order.md) | an order's versions, two devices and a loss | Only the superseded order was sent again | fixed |
| [N4265](../bugs/N4265-first-sync-after-upgrade-and-loss-hangs.md) | the upgrade, and a loss | The first `sync` timed out on a healthy network | fixed |
| [N4266](../bugs/N4266-queued-leave-listed-as-done.md) | a leave, and no link | A queued leave was listed as done | fixed |
| [N4267](../bugs/N4260-departed-callers-correction-is-ignored.md) | the fix of N4260, and a former poster | A correction counted though it was saved after its author's posting had ended | fixed |
| [N4268](../bugs/N4268-deputys-timer-waits-after-the-upgrade.md) | the upgrade, posters and a timer | A deputy's timer is shown as in force before the others have it | fixed |

N4260 and N4267 came from reading the code. N4262, N4263 and N4265 came from stories that were written for something else, and showed only because each story printed every message's timer and every exit code.

## What held

- **Power cuts needed no command:** straight after founding, three in a row, with one directory node dead, with one directory node's disk empty or copied, after the whole directory was moved or replaced, and straight after `network resume`.
- **Restores from copied files served nothing until `new-history`:** with no reboot, over the old files, with empty directory disks, and with a power cut straight after the command. The signed-out device read nothing, and lost mail arrived once. `resume` refused a backup.
- **One date.** Expired mail stayed gone after a loss and a longer retention, also from a backup. Mail in doubt was named to its sender, and arrived once though two devices sent it again. A hand-over brought back no message that had disappeared by its timer.
- **Names.** No mail went to a former address from a device, a link or a backup of 0.6.0, or after an import swapped two colleagues' names.
- **Posters** posted from linked and restored devices, and after a leave and a sign-out. A poster's removal survived a loss.
- **Shutting out** held for a connected outsider, for restored and linked devices, after `staff replace`, and for a revocation that was made on 0.6.0. Leaves that raced 27 posts lost none.
- **The upgrade** kept queued posts, files, long captions, a call for help and a home with a passphrase. Mail of 0.6.0 went again after a loss on either side of the upgrade.

`regressions/record/check` passed with seed 1 at `d3279f7d`, with the web app of `2477ba32`. Its three records have 8,098 commands and 3,436 messages, and no violation. It found all 90 planted violations.

## Corners that only cost time

- With one directory node's files copied and another node dead, a power cut leaves the swarms waiting for the operator. The status says why.
- An order that a later roll call has replaced is not marked in the conversation, though a corrected order is.
- After a loss, a device that is restored from a backup and has no groups can exit from `sync` with 3, saying that it has found none.

## What was not tried

- Drafts, and the page in general, beyond what the record's two browser users do.
- Appointments at a crowded guard, and the pacing of scrubs and refills on a slow disk. The record only refills members under load.
- Groups of over 200, wrong clocks, and altered programs. So no story shows which keys a leaver could still use.
- A loss of one swarm among several was played once, without knowing whether that swarm had the staff list.
