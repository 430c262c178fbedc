# Checking the seams of 0.5.0 from outside

Four redesigns came together: [one owner](../decisions/device/one-owner.md), [custody](../decisions/storage/custody.md), [the account's state](../decisions/groups/account-state.md) with [mirrors](../decisions/groups/mirrors.md), and sites.
This check, by somebody who wrote none of them, compared what clients sent and got with `docs/promises.md`, `docs/worker/lost-mail.md` and the changelog.
It ran real processes on loopback for about 16 minutes, mostly at bf22afec and f7d4c52a. All six faults below showed at f7d4c52a.

## What did not hold

Each has a script whose control passes. The causes are from reading the code.

| kind | steps | result | likely cause |
|---|---|---|---|
| Loss, with no fault | Block somebody, sync both devices, unblock on one and sync it. That person writes | The other device discards the message for good, and says nothing: every time with a follower open, and 2 times of 3 by `sync` | Mail does not wait for the list, and a follower does not read it again |
| Wrong | Block on one device and sync it. That person writes | The other's next `fetch` shows it, 17 times of 20 | The same |
| Leak | After a loss, a removed member runs `group move-posts` for one waiting post | Their old posts, saved and read before, go to the other group too | Lost posts wait in the same outbox |
| Leak | Every node goes back to a backup made by 0.4.0, with no `new-history`. A member with a lost post syncs | Their new post reaches somebody whose removal was lost, 12 times of 12. With a backup by 0.5.0 it was 0 of 8 | That loss can be noticed but not proved, and only a proof holds posts |
| Order | Texts 1, 2 and 3 are lost, of which 2 has 200 kB. Then 4 is sent | The rows are 1, 3, 4, 2 | A long text heals as a file does |
| Order | Texts 1, 2 and 3 are lost. 4 is queued, and then 1 again under its `--id` | 2, 3, 4, 1 | `requeue_message` leaves what is in the outbox where it is |

Since then, blocks [are no longer shared](../decisions/groups/account-state.md), which ends the loss and leaves the second fault open as K48. The first leak and both orders [are fixed](../decisions/device/healing.md), and the second leak [in part](../decisions/storage/unproved-losses.md). This check has not been repeated.

## What held

| trial | size | checked |
|---|---|---|
| Owners killed, ended and stopped under `send`, `--json-lines`, a plain `fetch`, and two readers with tokens that were killed too | 50 s, 88 signals, 2,477 messages | None missing or twice, one order, one copy of each file |
| Five people on eight devices send texts, files and posts, and one is removed. Swarms burn, the same one twice; every node is restored twice, or to an earlier backup and then a later. Two runs had followers, killed owners and sends during the faults | 6 runs, 623 messages | None missing or twice, files whole, short texts in order, no later post for the removed. After restores the admin vouched |
| One site of three freezes under load and returns empty; then another dies | 122 messages | The same. Resends were not counted |
| 16 corners of custody, such as a file already called lost, deleted mail, a second device's repeat, a new passphrase, and a lost leave | Each after a burn, `start-over`, and restores from cold, hot and 0.4.0's backups | Nothing but the faults listed here |
| Removals and leaves, and then one swarm of three burns | 18 groups; and 18 with the other swarms down | None that was called done was undone |
| A rolling upgrade from 0.4.0 with each node killed as it starts; a home with queued mail and changes, whose owner is killed 2 to 119 ms into its first command | 176 sends; 39 kills | All mail once, every change made, each home as if never killed |
| Random contacts, blocks and groups on two or three devices | 60 runs of 22 steps | Contacts and blocks always agreed in the end |
| A home locked under a follower, a token after a home's restore, a dead proxy beside other callers, 0.4.0 on the same home, odd JSON lines, cover in low-data mode | Once each | As documented |

## Lesser finds

- Somebody who posted and then left or was removed gets exit 4 from each `sync` after a loss, until they cancel the posts. Trying again cannot help.
- A removed member was once told of their posts that they "lost the right to post after writing them, and have it again". Another saw "no answer yet" as the reason.
- After two restores with no `new-history`, most senders' syncs took 1 to 2 s instead of 0.1. One device's `sync --timeout 6` exited with 5 three times running, with an empty outbox. The cause was not found.
- During a loss, two posts by members were refused with "only the mailbox's owner may do that". Both arrived later.
- In 2 of the 60 runs, devices ended with different names for one group, such as `Ali` and `Ali-2`. In one more, a numbered name passed unasked from a group to a contact. It had been listed, but never used.
- `send --id X --file a/x b/x` is refused with "that ID was used for a different message", and names a row that was never queued.

The exit 4 is left. Giving such posts up was tried and undone, since they go if their author is added again; `sync` should keep them and not count them.
Nobody is now asked about their posts until they may post again. The owner's refusal came from no swarm: it is how a held post is kept, and showed once the hold had ended.

## Wrong guesses

A first device with no contacts does find a list that a second one began. A token is still refused after a restored home has caught up with it.
The random loads found none of the six faults. Those came from short cases, written after asking what else reads the outbox, and what a device throws away.

## Not tried

The page, expiry and long absences, full disks, slow links, partitions with a forked log, homes older than 0.4.0, an owner of another release that has owners, and what guards can tell from cover.
