# Checking headcounts, one-trip sends and linked devices from outside

A tester (a model) who wrote none of these checked them against the manual, on real processes, through the command line. The builds were from 19846bee to 09391c34.
Each failure below was shown by a script, which passes without its trigger.

## What failed

| | what happened | cause, as read in the code |
|---|---|---|
| 1 | A linked device printed 2,000 waiting texts as 1802–1887, 0–1801, 1888–1999. Its rows were out of order too | A carried message takes the next row, and is delivered at once |
| 2 | So did one restored from a backup that was taken in mid catch-up: 845–899, then 0–844 | The same |
| 3 | A phone sent, synced and was signed out. The device that was left never got that mail | The mailbox of copies changes with the key, unread |
| 4 | On a linked device, the worker's own posted file stayed `lost`, and a long post empty. A restored device got both | History has no parts, and the swarm's are not fetched for sent mail |
| 5 | A second device never got what was sent between its restore and a third's | Only the newest device's age counts |
| 6 | A message was cancelled on one device, and sent under its `--id` on the other. The first still called it cancelled, with no reason | The copy finds the row, and leaves it |
| 7 | Once all of a conversation had disappeared, a new device got no timer. What it sent then stayed on both devices | Timers are found through surviving messages |
| 8 | A backup older than a conversation's timer silently left out its unsent mail | A timer that has not begun is counted from the backup |
| 9 | After a sign-out, a device restored from an earlier backup sent its first message without the name or urgency, and no sync gave them back | Not traced. It needs a backup that has a lock; a plain restore is right |
| 10 | With all middles frozen for 25 s on a quiet network, a send was left `unknown`. The manual said 8 s. Before one-trip sends it stayed `queued` | No guard pings a quiet middle. The manual was changed, and the behaviour was not |

Smaller, and perhaps meant:

- `fetch` starts a message's timer but leaves no read mark. So it disappears there, and stays unread on the other device. So does a timed note to oneself.
- The manual says that `fetch` prints each message once on each device. A linked one may skip what the old one had printed, and any skips what a backup brings as printed.
- A sent message that is deleted before the next sync never reaches the other device.

## After the fixes

At 3fcb4d7f the scripts for 1 to 9 pass, and the trial of copies below holds again, with 1,062 messages. Variants then found:

- A message that is sent straight after `device join`, before any sync, has no timer. It stays on both of the worker's devices.
- A timer for an address that is no contact, and has no messages, does not reach a restored device.
- On a linked device, history that was dropped from the swarm takes rows after newer mail.

The first two are fixed (`first_send_of_new_device_has_no_timer.py`). Timers' addresses are now listed. An older device that reads an untimed copy starts the timer that was on, and names the message to the others. Two other ways were weighed, and not built:

- Timers in the grant do nothing for a restored device.
- A new device that applied timers backwards by itself could hear of one before hearing that it had been turned off, and delete mail that was meant to stay.

That timer started only once an older device had synced. The letter had gone without it, so a recipient who never heard of the timer kept the message, and posts have no copies.

## Timers on the list

So timers are now facts on the worker's list. A new device sends nothing until it has read that, and then gives what it has queued the timers that were set before it was written.
The list has only the latest setting, which answers the second objection above. One mechanism serves links, the phrase and backups, with no older device online.

- **Waiting, or sending regardless when the list's swarm is down.** A letter cannot be called back, so it waits. A new device's first send now needs that swarm, and takes one more round trip.
- **The subject is a keyed hash.** Facts are never removed, and an address would outlast the deletion of its conversation. The timer now does outlast it.
- **A stranger's timer is not listed** until the worker writes back, or strangers could fill the list.
- **An older device's late timers stay,** for a timer that was set offline and had not reached the list.
- **A thief's timer is undone.** A letter is taken in before the book says that its sender was revoked, so their timer of 2 s deleted colleagues' later posts. Waiting for the book would not do, since word of a sign-out can be days late.
  A device now remembers who set each timer, and puts the honest one back, on messages too. What disappeared before it heard is gone.

The tests are `staff::devices::what_a_new_device_writes_…` and the one after it. Of the smaller finds, the manual now states the last two. The first is meant: a timer runs from reading, on each device.

## What held

| | trial | result |
|---|---|---|
| Headcounts | Eight pairs fetched straight after each send. Members were cut off both ways or one, or paused. Two of a bare majority came back old or empty, and met the two that were behind. Five nodes joined. Two of the three runs began with a rolling upgrade from 0.4.0 | None of 9,050 fetches that succeeded lacked saved mail |
| The five promises | `regressions/record/load`, seeds 301 and 302, the second with one-trip sends and 15 ms between nodes: 10,107 commands, 58 faults | Nothing lost, repeated or reordered. See its alarms below |
| Refusals | Sends at 0, 1.2, 4 and 9 s into an outage of members, each then cancelled | Refused at once after kills, by 1.2 s after a split, and by 4 s after pauses or lost answers. None that was refused arrived |
| Copies | Three workers with three devices each, for 90 s. Two commands in five were sent a kill, and up to three members failed | All devices ended with their worker's whole history, 891 messages in all, and the same count of unread |
| Backups | Kills while writing and restoring; deleted mail; a wrong phrase; a path that is taken; a post after a removal that the backup predates | Right. A killed `backup` leaves its temporary file |
| Photos | To and from 0.4.0; kills, an upgrade, a backup and a link in mid-download; resends after `drop` | The same bytes. A resend from a second device on 0.4.0 brings no dropped file back, whichever release first sent it |
| Names and blocks | Sign-outs, an overruled thief, a revocation, a block and its end; read on linked, restored and backed-up devices | Alike on all once synced, but for 9 |
| Search | 225 random queries against a scan of up to 5,600 messages, with deletions, copies and a backup; 20 pairs in various scripts; late long texts, timers, blocks | No difference |

## Alarms that were the checker's

`record/load/check.py` raised 37, under three rules that no longer fit the manual. It was not changed, so it fails on a sound build.

- 20 expect the exit code to follow `state`. For a resend it follows `resend`.
- 10 expect a device to refuse only an ID that it used itself. Copies now tell it of the others'.
- 7 expect posts to go after their author was removed and added again. They are held for an answer.

## Not tried

The page, the web app and Python. Expiry, a swarm's loss or a restored network with copies. Wrong clocks and full disks on devices. Damaged backups. What nodes can learn from copies or sketches, and what the index leaves on disk.
Sketches over UDP, or as shown: the commands do not say that one has come. Long-lived send links behind a NAT. No violation was planted in the two new trials of fetches and refusals, and none counts which fetches a headcount proved.
