# Enrolling an organisation

**Problem.** Giving 300 people each other's names took 89,700 commands, and nothing said who still worked there.

The registrar is an ordinary client, so nodes learn no name and gain no duty. A worker's request is mail, a team is a group, and a revocation is [a lock](signing-out.md).

## Where the names live

| Option | Outcome |
|---|---|
| Posts to `all-staff`, with a snapshot now and then | Posts expire, so a newcomer needs a snapshot and the registrar must keep making them. Rejected |
| A book for each office | Smaller, but a name from another office then costs a round trip that tells a node whom you hear from. Not built |
| **One record, with a slot for each hash of an ID** | Chosen. Records never expire, have mirrors, and send only the slots that changed. A restored registrar reads it back |

- **Slots by hash,** and not in order of arrival, so that two histories of the book agree on where an entry is and can merge.
- **Each epoch's key is a hash of the next.** Sealing the book anew at each departure would make every worker fetch all of it. Now a leaver can open only the slots that they could already.
- **Followers hear of a change through the list.** The registrar touches the `all-staff` record after each write, which a follower is subscribed to anyway. The book adds nothing to a poll or a map.
- **`fetch` holds its printing for the book,** for up to 4 s. Otherwise a leaver's mail is printed under their name a moment before the news. The request goes beside the fetch, so no round trip is added.

## The spreadsheet

The `variants` library saved one staff list in 52 ways. None was misread. Eight are refused, each with its cause. A file that has lost rows looks like a mass departure, so revoking many takes their count.
Choosing the best of a QR code's eight masks was most of an import's time, so the mask is fixed. All 500 codes of a sheet decode with `zxing-cpp`.

## A registrar's home that is behind

An outside check found two leaks. A restored registrar compared a file with an empty table, and called a leaver's import in force. An old backup put somebody back in a team when she signed a device out.
Reading the code found more of the kind: reinstating and admitting used old teams too, and a revocation missed teams that the home had never heard of. The network held nothing that said a row's teams had changed.

| Option | Outcome |
|---|---|
| No longer add people back after a sign-out | Fixes one case of four. Rejected |
| Teams in the book, sealed for the registrar | A restore would need no import, but it is a new format, and every worker fetches up to 100 teams a row. Not built |
| Raise a row's version when its teams change | A restored home cannot tell whether they have, so its first import rewrites the whole book. Not built |
| **A keyed hash of the teams in the version** | Chosen: four more bytes before padding. A home forgets teams that do not match, and changes no group until the book, its list and that group's record have answered |
| Import offline, and compare again when the book comes | The printed differences would be wrong, and nobody is there to agree to many revocations. Rejected |
| **An import reads the book first** | Chosen. No home can tell that it is an old copy, so every import now needs the network. `revoke` still queues offline |

Left: a home restored from the phrase does not publish the rows of unused invites. If an older home admits one of those, they have its teams until the newer home syncs.

## A group whose admins are all revoked

Nobody could put them out, so they read on. Members' devices now hold posts there, by the book alone, so a reinstatement frees them. There is no going on regardless, since that group could never shut anybody out again.
At first a sync that heard of the reinstatement never ended, since nothing told the sender to look at those posts again. The simulator found that.

## Restores and reinstatements

A restore of every node undid a revocation until the registrar connected, which may take weeks.

| Option | Outcome |
|---|---|
| Serve no enrolled mailbox until the registrar has vouched | Closes it once the restore is declared, and stops everybody's mail while the registrar is away. Rejected |
| Locks among the operator's facts | The folder has only what came before its last command, and would list every leaver's mailbox. Not built |
| Every colleague keeps every lock | 120 more requests in a three-day catch-up at 60,000 people, and 60,000 offers of each after a restore. Rejected |
| **About 64 colleagues keep each** | Chosen. It is 0.13 requests in that catch-up, whatever the size. One who is connected has put it back within 10 s of `new-history`, in the simulator |

A thief who is faster than all of them still reads what waits, and the book stays old for a new device until the registrar syncs.

Running the random stories on 75 more seeds found two faults, three times each.

- **A reinstated person lost their teams for good.** The invitation overtook the lock, was refused, and was deleted. The registrar now waits for the lock, and any admin keeps such an invitation as an unanswered one.
- **After a second restore, a group asked to be vouched for twice.** The first guess was that the registrar had synced before the new map. In fact `new-history` calls for an election, which began a second epoch with no loss named.
  A stub from the history that was given up then proved a loss in it. That epoch now counts as part of the restore.

## Figures

All are from one run of a development build, on a shared machine with a load of 30 to 40.

| What | How | Result |
|---|---|---|
| Importing 60,000 rows | `staff import`, with invites and sheets | 15.5 s, and 450 MB of files |
| Enrolling 2,000 people into 141 groups | `local up`, 16 commands at a time: each `init`, one `sync` of the registrar, each `sync` | 498 s: 27, 63 and 408. A worker received 0.86 MB |
| Revoking one of them | `staff revoke --wait`, three people | 0.4 to 0.6 s |
| The book | | 158 bytes a person, and 275 for one change |
| A colleague on a geostationary link loses the name | simulated, while following | 5.3 s |
| A sync, with 300 staff | simulated, in `staff/costs.rs` | 13.5 kB with no organisation, 17.7 kB with no change, and 38.6 kB after nine have left and nine joined. That adds 0.3% to a three-day catch-up of 8.35 MB |

Every device holds every name, which is 9 MB at 60,000 people. The book's swarm answers one small request for each worker's wake-up.

**Tests.** `swarmpost-staff/tests`, `swarmpost-sim/tests/staff`, `swarmpost/tests/worker/staff.rs` and `swarmpost-ui/browser/staff.test.js`.
