# The last check of 0.5.0 from outside

Somebody who wrote none of the product listed its promises, tried to break its newest parts, and checked records of clients under faults. [One command](../../regressions/record/README.md) repeats the records.
All ran on debug builds, most at a load average of 180 to 300 on 32 cores.

## The promises

| Promise | Checked in |
|---|---|
| **Saved** mail survives two bad members, any move, and the loss of a whole site. Queued mail is sent | load, day |
| Mail that a swarm loses is sent again when its sender returns, and seen once | day |
| **Ordered:** one order for a mailbox, which respects real time. A fetch that succeeds skips nothing. What was shown stays, in its row | load, day |
| A follower has mail within five seconds | load; not in a browser |
| **Once:** a resent ID shows once, and its first text stands. Nothing is changed or invented | load, day |
| **Honest:** two members save nothing, and refused mail is not stored | load, day |
| `drop` takes only what a device has, and the others count it | load |
| **Unlinked:** no node keeps a worker's address | load (logs), day (logs and disks); no guess from timing |
| Devices agree on a group's members. A removed one reads and posts nothing new, and a newcomer reads all | load, day |
| Linked devices show what the others sent | day |
| A revoked or signed-out device gets no new direct mail, and no post once the group's admin has connected. Its later mail is marked, and its earlier mail is not | day |
| A board shows each person's last answer, and nothing hides a call for help | day, trials |
| A new device's first mail has its timer | trials |
| The page and the web app keep these too, also if the app's browser is killed | day |
| The network heals unaided, its status is true, and no node fails by itself | load, day |

Not checked here: expiry, quotas, a restore of every node, upgrades, `repair`, passphrases, locations in files, the budget for retries, the libraries, and the limits on input.
In a browser: files, bad links, WebRTC, and anything but Chromium.

## The records

Each run makes three records: two by the **load**, and one of an organisation's **day** on three sites. The messages are those of all three.

| Code | Seed | Messages | Loads' faults | Alarms |
|---|---|---|---|---|
| f211f48b | 2 | 4,004 | 36 | Six posts that a fetch lacked, which is the twelfth find. Three for SIGHUP |
| 831f12c9, with the changes for large groups | 3 | 3,066 | 50 | None |
| 89dedb4d | 2 | 2,911 | 38 | No wrong answer. Two of time |

In the run on 89dedb4d, two `send --timeout 0` took 4.3 and 6.1 s, against a limit of 4, so the command exited with 1.
The three networks and two browsers had three cores, at the lowest priority. The two sends were in different networks and began in the same second, which points to the machine, though nothing proves it.

**After the last change to code,** the same command and seed ran on 27af9ccb, with 16 cores at a load average of about 10. It raised no alarm, missed no plant, and exited with 0.

The last records show all 83 planted violations. Four plants had to be mended first: one wrote the value that was there already, and three failed on a fetch that nobody had interrupted. Seven of the load's rules that these runs use have no plant.

One trial had a group of 400, with two members of its swarm stalling by turns. A follower, a restored device, and a reader on a slow link that was cut each got all 701 posts, once and in order.

## What was found

The trials were 36 short stories on real processes. Most came from reading the code first. The day's random answers showed none of the board's faults, even on the build that had them all.

| | What happened | Now |
|---|---|---|
| 1 | A revoked person's thief said "safe". That replaced their call for help, if the caller heard it before the revocation | fixed |
| 2 | After one "safe" to two calls, "need help" reached only one | fixed |
| 3 | Somebody who needed help and was then removed vanished from the board, if they had joined late, or on the caller's other device | fixed |
| 4 | After the caller's `drop`, their other device's board said safe or silent | fixed |
| 5 | A "safe" from a fast clock or a copied home hid a call for help | fixed |
| 6 | An order whose caller has stopped being an admin cannot be answered by those who fetch it later | a stated limit |
| 7 | A backup lacked a call for help that had not left | fixed |
| 8 | A revoked admin's thief set a timer, which deleted colleagues' later posts | fixed |
| 9 | A revoked person's thief replaced their note and position on the board | fixed |
| 10 | Revoking an inviter made their group a stranger's, so that another admin's roll call went unheeded | fixed |
| 11 | A device that has just been linked knows no colleague or group by name until it syncs. `send` exits with 2 | open; nothing is lost |
| 12 | `drop` deleted an invitation while full disks kept its group off the worker's list. Their other device lacked the group until the first synced again | [fixed](../bugs/drop-takes-an-unlisted-invitation.md) |

The first and the eighth had one cause: a device acts on mail before it has read who is revoked. Timers on linked and restored devices held in every trial.

### Alarms that were the checker's

- Four rules of `load/check.py` were behind the manual. Two now follow `resend`, and still let no new message be called saved without a quorum. One allows the refusal of an ID under which another device has had other words saved.
  The fourth, that queued mail is sent, is unchanged: the load now confirms held posts, as a user must.
- `drop` may now exit with 3 in a fault, if it says that the list was refused. No run has needed that allowance yet.
- The day first wanted a shut-out device to read no post at once. It read three in one run, each before the group's admin had connected, as the threat model says. The rule now ends at that admin's next fetch.
- Two frozen commands died of SIGHUP, in the second in which the shell that had started the run ended.

## Earlier promises that are not kept

These are against 0.3.0, by reading both manuals. The reasons are the checker's reading.

| Then | Now | Why |
|---|---|---|
| No node can know both ends | None is told both. One can guess by timing, or by writing to a known address | Hiding that takes constant cover traffic, which these links cannot carry |
| A resend changes nothing | The reader sees it once, but a dropped file is stored again | Another device may lack the file, and the sender is told that it is saved |
| The first text under an ID stands | Until it expires | A swarm cannot keep every ID for good, and hiding the second would lose saved mail |
| Posts need no admin | They wait if the mirrors are lost too, or after a leave from a group of over 200 | They could reach somebody who is out. Their author can choose to go on |
| Retries cost 1 MB an hour | Up to 8 for a follower whose links keep dying | The five seconds need a handshake after each cut |
| Mail resumes in 15 s after an outage | Time counts from the last try that was lost | A device cannot tell that from the outage itself |
| Restarts need no directory | A swarm that has mostly rebooted asks it | Former members on backups could pass for the swarm |
| Full disks serve reads while a majority has room | Two full disks and a lost leader can stop them | Nobody can tell whether the last entries were committed |
| A silent leader is replaced in 1.5 s | The target is 2 s. It took 1.25, and 3.5 just after slow fsyncs | A slow disk is not to be taken for a dead one |
| Two commands are unsafe to repeat | `accept-loss` and `start-over` are too | A second run may give up more |
| Exit code 3 means that nothing was done | `sync` and `drop` may have done a part | Each is many acts, and the code tells of the one that was refused |
| A send into an outage is refused | In its first seconds it is `unknown` | That is the price of [one round trip](../decisions/link/one-trip-sends.md). It is never falsely saved |
| Small texts are never held | Strangers' are, past 250 MB unread | Anybody could fill the disk |
| A restored device can send at once | It first reads its lock and its list, so their swarms must be up | Its mail would leave without its timer, or as a signed-out device's |
| Any device can `drop` | It takes the phrase | A thief could destroy waiting mail |
| Programs share a home as equals | One `Client` owns it, and a frozen one stops commands (K23) | No frozen command now holds up another |
| New nodes serve 0.2.0's clients | Posts from 0.2.0 and 0.3.0 wait for an upgrade | No code is kept for old programs |

Three that 0.4.0 had weakened are kept again. A resent file is called saved only once it is stored. One swarm's loss needs no admin. A removed member's last posts do not wait for the device's clock.

## The manual and the tests

The rewritten manual had dropped or blurred 16 statements, which are back. Among them: no relay can forge an acknowledgment; a second device is told that its ID is taken; a seized site holds every swarm's mail if there are six or fewer;
and `delete` does not reach what an earlier release freed. No upgrade step was missing. The changelog lacked a restored device's wait.

Each test that changed from 581b612f to 89dedb4d was read again. None that had landed has a looser limit or another seed. Two are not the same test:

- The web app's catch-up of 100 MB now runs in a lasting profile. In a private window it took from 65 to over 120 s, and nothing tests that any more.
- An outsider's call for help is now listed, with a remark, where a test wanted it hidden. That follows from the third find.

CI also runs its timed stages, and `readers_that_take_nothing`, beside less other work than before.
The new test of a leader that keeps stalling had its wait raised from 0.8 to 1 s before it landed, after one case served 36 of 40 where 38 are wanted. At 1 s it still fails without its fix. It shows nothing about 0.8.
