# Checking corrections, receipts, held backlogs and quiet swarms in pairs

A tester (a model) who wrote none of this code ran the command line against real processes on one machine, with debug builds from `60cd059f` and the half hour around it. The load average was 150 to 570 on 32 cores, so nothing was timed. Most trials ran once.

## What broke

| Pair | Bug |
|---|---|
| A correction and `group move-posts` | [N4480](../bugs/N4480-moved-post-loses-its-correction.md) |
| A correction, a sign-out and a program's reading | [N4481](../bugs/N4481-thief-revises-for-programs.md) |
| "Delivered" and a copy of a home | [N4482](../bugs/N4482-unsent-message-called-delivered.md) |
| A withdrawal and a feed's repeat | [N4483](../bugs/N4483-repeat-sends-a-withdrawn-alert.md) |
| A sign-out and `fetch` | [N4484](../bugs/N4484-fetch-names-a-signed-out-device.md) |
| A withdrawal, a second device and a swarm's loss | [N4485](../bugs/N4485-loss-revives-words-withdrawn-elsewhere.md) |
| A withdrawal and a backup | [N4486](../bugs/N4486-given-up-withdrawal-never-goes.md) |
| A voice note and a location | [N4487](../bugs/N4487-ogg-voice-note-names-a-place.md) |
| The fix of N4483 and a second device | [N4490](../bugs/N4490-withdrawal-of-anothers-send.md) |

Reading the code suggested six of these before any trial. N4484 showed by chance in the trial for N4481, as one line without its `doubt`. Three repeats then passed, and it took twenty to see it again.

## What held

**Backlogs.** Twelve readers had 3 to 1,500 texts each and half as many posts, of which 3% were urgent. They read by token through a proxy of 30 or 60 kB/s. Half were killed every 2 to 7 s, and half had their link cut every 1 to 3 s, while nodes of every role were killed or paused. Each got every message once, and the short ordinary ones in order.
A reader also got every message once when another device dropped the backlog in mid catch-up, when half of it was due to expire, and when the swarm was lost. The guard probably held the frames by then, so those trials say little about a read that must ask again.

**Changed records.** In six trials, a group had three additions, two removals and a new timer while members read 30 to 700 posts slowly. Members got every post in order, and a removed follower got no later post.
A revoked colleague read nothing new in a team, in `all-staff` or in a private group, either as a follower or from an old copy of the home. Nor did a signed-out device. A newcomer's first message had their name, and a renamed colleague had the new name.

**Swarms.** Four swarms had 1,281 sends in 170 s, with 10 pauses and one kill of up to five storage nodes, and 7 kills of all 26. Each send was followed by a `fetch`, and none of those lacked a saved message. Followers and restored devices had everything once and in order. The victims were drawn at random, the trial did not check that each swarm had one leader, and a kill drops no unsynced writes.

**Quotas.** A mailbox that dropped all its files refused more at twice the quota, and still took a short message. A full mailbox took answers to a roll call.

**Corrections and replies.** Old words never stood after a timed correction had disappeared, on a linked device, after a restore from the phrase or a backup, or after a withdrawal's deletion. Two devices that corrected at once agreed with the reader. A withdrawn file was not written, saved or found. A quote went with its message's timer. `resend` refused superseded words. Python passed IDs and texts that begin with a dash.

**Receipts.** Nothing was called delivered that was blocked, unfetched or waiting in low-data mode. A signed-out device's "Got it" did not count. An expired urgent message said so, and arrived once after `resend`.

## Left as it is

- N4488 is in the [known issues](../../docs/known-issues.md). [N4489](../bugs/N4489-late-revision-forgets-timer.md) was fixed later.
- A correction that arrives while its author is blocked is discarded like any mail, so the first words stand after an unblock.
- `send --revise` on a device that has not heard of the first message exits with 2. It works after a `sync`.
- A member who has been removed cannot withdraw a post. The command exits with 3, but their own device shows the post as withdrawn, beside the refused withdrawal.
- `group move-posts` also moves a waiting withdrawal of a post that is already saved in the old group. That post then stands, as its author can see.

## Not tried

The page and the web app, QUIC under cuts, wrong clocks, real power cuts, the polls that a timer starts, and hand-over by a late node.
