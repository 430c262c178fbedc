# Checking the courier and the fleet's inventory from outside

A tester who wrote neither ran about 40 stories with the real program on the smallest local network, at `33a0a5de`. Each ran once, unless it showed something.
No mail was lost or doubled, and nothing was called saved that was not.

## Found

- [N4840](../bugs/N4840-courier-names-a-thief.md): a signed-out device's mail bore its owner's name. Fixed.
- [N4841](../bugs/N4841-courier-hides-a-waiting-file.md): mail was called complete while a message waited for its file. Fixed.
- [N4842](../bugs/N4842-cut-sync-vouches-for-groups.md): a sync that was cut vouches for groups that it had not read. Fixed.

## The courier: what held

| Paired with | What was done |
|---|---|
| Damage | Eight trips whose files were cut, had bits flipped, 4 KiB zeroed or their line ends changed. The true files were then opened twice in a random order. All 160 messages came once and in order, and 8 went out once. |
| Kills and disks | `pack`, `carry` and `open` were killed, with the home's owner, after 20 ms to 1.6 s; 7 of 24 kills met a running command. The stick was full in `pack` and in `carry`, and the home nearly full in `open`. |
| Drivers | One file was carried twice, by its own worker, and after the link had returned and the reader had dropped the mail. A driver who left out a call for help's answer was noticed. |
| Devices | Two devices on one trip, with their files swapped. A backup between `pack` and `open`, restored to a new home and to the same. A drop by the other device. |
| Changes after packing | A correction, a withdrawal, a cancellation, `move-posts`, and "need help" after "safe". The older "safe" was carried last, and the board kept the call for help. |
| Messages | Timers, replies, "Got it", receipts, blocks, low data, a long text, 301 texts, and outgoing files over the size. |
| Roll calls | A corrected order, and a coordinator in camp. |
| Shutting out | The worker, the recipient or the sender was revoked or signed out after packing. Removed and added again, over changes of key. A removal or revocation that waited in camp held the posts behind it. |
| Swarms | Two and three of five members down. The swarm burnt between two trips, whose files were opened in reverse. Expiry under a retention of 45 s. |
| Clocks | 400 days slow, and 20 and 70 days fast. |
| Names | A space, a leading dash, a newline and an escape, 255 bytes and bytes that are not UTF-8. A folder, a pipe, an empty file and `._1` among the driver's files. |
| The driver's view | No text, name or team is in either file. "Safe" and "need help", with and without a note, give files of one size. |

**Not tried:** the web app, voice notes other than as files, a map that is really old, full mailboxes, slow links and timing.

## The courier: corners that cost time

- **If a swarm has no quorum while the driver carries, all eight routes are spent within about a minute.** Carrying again after it has mended brings nothing, so a short outage costs a trip. This was the dearest of these, and [half the routes are now kept back](../decisions/device/courier.md#an-outage-while-the-driver-carries).
- If two drivers carry one file on different days, only the copy that is opened first counts. The other says "opened already", though it may have later mail.
- Two `carry` commands that write the same file at once both exit with 0, and leave it damaged. `open` says so.
- A device that has never had a lock learns of its sign-out on the second trip. It gets no mail on the first.
- A device that is restored in camp gets its mail on the third trip, and its groups' on the fourth.
- An urgent text waits a trip behind 256 others to the same person.
- A registrar in camp who revokes somebody can post nothing to `all-staff` until a link returns.
- "What you have written since" leaves out answers to roll calls. `roll-call list` shows them as not saved.
- A message that has expired by the time that its answer is opened is shown as saved.
- After a swarm's loss, a file from before it that is opened after a later one brings nothing. Its mail came when the sender sent it again.

## `fleet plan`

Thirty inventories written by hand and 24 saved in other ways were planned against the twelve hosts of `regressions/fleet`, before any network was made. Nothing changed on a host or in the operator's folder.
Each one that could not be read named its line, or else what the whole file lacks. `fleet apply` was not run.

These were taken without a word:

- A lost or commented `[site.…]` line, which puts its hosts into the site above. The plan of a new network shows no sites, so nothing gives that away.
- An `address` that the machine does not have, when `ssh` names the right one.
- `port = 22`, and `expect_nodes` of 0 or 6,000,000.

Two errors name the line but not the cause: an unquoted `host.example.org` is an "unknown field `example`", and an unquoted address an "invalid float".

[N5070](../bugs/N5070-inventory-slips-pass-the-plan.md) mends all of these.
