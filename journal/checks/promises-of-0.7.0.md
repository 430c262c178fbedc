# What 0.7.0 promises, and how each promise is checked

A tester (a model) who wrote none of the product made this list from the brief, this release's goals and the manual. It starts from the list for 0.5.0, and keeps that list's codes, which the regressions cite. Related promises share a row. The manual has each one's exceptions.

The **record** column names the [records of clients under faults](../../regressions/record/README.md) that are judged against the promise: the **load**, the organisation's **day**, and the shutdown's **week**. **Upgrade** is [the upgrade's check](release-of-0.7.0.md#the-upgrade). A dash means that no record checks it.
The last column says where the authors' own tests are. Those were found by their names, and not read or run for this list. `sim` is `swarmpost-sim`'s tests, `worker`, `hosting`, `operator` and `releases` are the program's, and `browser` is the page's.

## The brief

| Code | Promise | Record | Other tests |
|---|---|---|---|
| B1, C1, C2 | A send is acknowledged only once it is on three members' disks. It survives any two crashes, lost disks too, and any move | load, day, week | `hosting::promises`, `sim` seeds, the audit |
| B2, C6, C7, C28, C29 | A mailbox has one order. A cursor resumes anywhere, and skips nothing | load, day, week | the same |
| B2, C8, L1 | Saved mail is visible within 5 s, also to a follower | load, in a small network and not in a browser | every lab scenario |
| B3, C10, C11, C37, C38 | A resent ID is seen once, and its first words stand | load, day | `hosting::mailboxes` |
| B4, C12, C13 | Two members acknowledge nothing. `refused` means not stored | load, day | `worker::honesty` |
| B5, B6, P1 to P3 | No node's logs or state link an address to a mailbox | day and week search logs and disks; load searches logs | the audit searches memory too |
| B7, C22, C23, C33, C34 | Mail moves in churn, with nothing lost or doubled | load, with at most 21 storage nodes | `churn`, `broken-moves` |
| B8, C25 | A poll storm and a hot group stall nobody | - | `storm-staff`, `fleet-staff`, `sim` storms. [Performance](../../docs/performance.md) has the misses |
| B9, L2, L17 | Retries have a budget | - | the audit's `story_budget` |

## New in 0.7.0

| Promise | Record | Other tests |
|---|---|---|
| **Corrections.** Superseded words never stand, in any order of arrival and from either of the author's devices. The last words do | week | `sim` staff `letters`, `worker::letters` |
| A withdrawn message shows neither words nor file. A correction leaves the file | week | the same |
| A revision names its message, is as urgent, and reaches a program as a message | week | the same |
| A revision from a revoked or signed-out device changes nothing. It disappears no later than its message. `--revise` is safe to repeat | - | the same |
| **Replies.** A quote is of the right message, and goes when that is corrected or withdrawn | week | `browser/letters` |
| A quote goes with its original's timer | - | [one trial](corrections-and-backlogs.md) |
| **Receipts.** "Delivered" and "Got it" are true, and they reach the sender | week | `worker::letters` |
| "Expired" is never early. Unread urgent mail gets it, and arrives after `resend` | week, at a retention of 30 s | the same |
| No device sends anything merely because direct mail arrived | - | the record sees commands, and not packets |
| **Voice notes** arrive whole | week, as Ogg files | `browser/voice` records and plays |
| Voice notes are padded, and come before photos | - | `swarmpost-pack` |
| **Orders.** An earlier version never replaces a later. Each version asks every member again | week, upgrade | `sim` staff `versions` |
| The board lists everybody, says who has which version, and is true as of its time | week; day for revocations | `sim` staff `boards`, `accounting` |
| Closing or replacing a call takes it off the screens. A full mailbox hides no call for help | - | the same |
| **Posters** announce and call rolls, and change nothing. A former poster's posts are not shown | week, upgrade | `sim` staff `posters` |
| Nobody takes a team from the registrar. No post is sealed under a key that a leaver drew or the revoked hold | day, for the revoked in teams | `sim` staff `shut_out`, `outsiders` |
| **The courier.** Mail, posts, orders and answers cross with no link, once and in order, though files are lost, repeated, late, cut or altered, two drivers carry one, a driver is killed, or the link returns | week | `sim` staff `courier`, `browser/courier` |
| Only a swarm's answer says saved. "Complete up to" is true. A wrong or damaged file gets an error | week | the same |
| A driver's files hold no text, name or address | week, by a search | `curious` tries sizes and times |
| A revoked device gets nothing by courier. An old map works. A file holds three days' text. Carrying takes at most 1.3 times its bytes | - | `sim` staff `courier` |
| **One level.** An older device is refused, and loses no queued mail | upgrade | `operator/upgrade_under_load` |
| **A copy is no witness.** Restored files serve nothing until the operator speaks | - | `sim` schedules `copies` |
| A power cut needs no command | load, upgrade; day and week for one site | the same |
| **One date.** A lost message arrives whole, or its sender is told. Expired mail stays gone | day and week, for the first half | `sim` workers `dates` |
| **A name is written once** | - | `sim` groups `names` |
| Nothing queued is shown as done | load and week, for messages | `sim` staff `in_force` |
| **Appointments.** A crowd waits in line, and followers and sends do not | - | `sim` workers `storms`, the lab |
| Mail comes first on a shared disk. Memory and disk stay flat. Swarms level by bytes | - | `shared-disk`, `sim` workers `refills` |
| **A fleet from one file.** `apply` can be repeated, a bad inventory changes nothing, and an upgrade loses no mail | - | `regressions/fleet`, never on separate machines |
| **Seven languages,** with no string outside the catalogues | - | `browser/language`. No speaker has read them |

## Kept from earlier releases

| Code | Promise | Record | Other tests |
|---|---|---|---|
| C3, W13, W20, W35 | Only `drop` or the operator deletes mail early. What was missed is counted | load | `worker::deleting` |
| C4, C5, C30, C31 | Mail expires by its swarm's running time, and leaves the disk | - | `short-retention`, `wrong-clocks` |
| C9, M1 to M4 | After a loss, readers are told, what was shown stays, and senders send again | day, week | `sim` schedules `losses`, `custody` |
| M5 to M8 | A returning node hands mail over. Resends have cover | - | `sim` schedules `late_losses` |
| C14 to C17, C26, C35, C40 | Three of five serve. A swarm recovers alone, and without the directory | load | `failover`, `power-cut` |
| C18 to C21, C32, C36, C39 | A copied, damaged, full or old disk costs only itself | load, in part | `hosting::disks`, `twins`, `old_disks` |
| C24, C27 | A silent node is replaced. An empty one starts no shard | - | `sim` directory |
| S1 | A whole site can burn or be cut off | day, week | `site-fire` |
| S2 to S7 | Placement by site, slow sites, and the pace of repair | - | `sim` sites |
| P4 to P19 | What one node, a site or a thief cannot learn | - | `swarmpost-lab curious`. [The threat model](../../docs/threat-model.md) has what they can |
| L3, L4 | Mail resumes after an outage | load, within 90 s | `worker::routes` |
| L5 to L16 | Bad links, proxies and TCP. The newest and the urgent come first | - | `regressions/links`, `sim` workers |
| W1, W2, W4 to W12, W14, W15, W18, W19, W30 | Exit codes, the outbox, `cancel`, rows, and printing once | load | `worker` |
| W40, A3, A4, A7 | A reader's token resumes exactly | upgrade, once | `worker::resuming` |
| W3, W16, W17, W21 to W29, W31 to W39, W41, W42 | Shared homes, invites, deleting, passphrases, `repair`, batches and `wipe` | - | `worker`, `regressions/device` |
| G1, G2, G4 to G6, G8, G13, G21 | Groups keep the five promises. Devices agree on members, and the removed are out | load, day | `sim` groups |
| G3, G7, G9 to G12, G14 to G20, G22 to G24 | Held changes, leaves, mirrors, vouching and limits | - | `sim` groups |
| E1, E5, E6 | Enrolment. The revoked fetch nothing, and their later mail is marked | day, upgrade | `sim` staff |
| E2 to E4, E7 to E11 | Imports, reinstating and replacing | - | `worker::staff` |
| V1, V2, V6, V9 | Linked devices keep in step. A signed-out one is shut out | day, upgrade | `sim` staff `devices` |
| V3 to V5, V7, V8, V10 to V12 | Merged contacts, a forgotten phrase, and backups | - | `worker::seizure`, `sim` groups `account` |
| T1 to T5 | Timers | - | `regressions/device` |
| H1 to H5 | A board has each last answer, and nothing hides a call for help | day, week | `sim` staff `roll_calls` |
| H6 to H9, Q1 to Q3 | Reminders, CSV, `needs` and search | - | `worker::roll_calls`, `browser/search` |
| F1, F7, F8, F10 | A file arrives whole, or is called lost | load, day | `worker::pictures` |
| F2 to F6, F9, F11 to F13 | Locations, scaling, budgets and unpacking | - | `swarmpost-pack`, the fuzzers |
| U4, J1, J3 | The page and the web app keep the five promises, also if the browser is killed | day, for texts in Chromium | `browser`. Never on a phone or in Safari |
| U1 to U3, U5 to U11, J2, J4 to J7 | The page's isolation, drafts, storage and updates | - | `browser` |
| A1, A2, A5 to A11, Y1 to Y5 | The Rust and Python libraries | [0.6.0's Python tests](release-of-0.7.0.md#the-manual-of-060) | `regressions/library`, `python/check` |
| O2, O3, O5 to O7, O24, O32 | The status, `check` and `ok-to-stop` are true. No node fails by itself | load; day and week for the last | `operator`, `hosting::operating` |
| O1, O4, O8 to O23, O25 to O31, O33 to O37 | Retiring, evicting, restoring, passes, keys and monitoring | - | `regressions/operator` |
| R1, R2 | Every release's data opens whole | upgrade | `releases` |
| R3, R5 to R7, X1 to X8 | Later formats are left alone. Input and floods have limits | - | `parsers`, `hosting::floods` |
| Z1, Z2 | The worker's program runs on Windows, macOS and ARM | - | CI only compiles it for Windows. macOS has never been run |

## No longer promised

- **R4 and R8:** new nodes serve older workers, and a network upgrades a host at a time. That now holds only within a level.
- **A restore needs no command.** A network that is restored from copied files now waits for the operator.
- **An urgent post passes a silent staff list.** Its author must now choose that.
- **A lost message's text goes again without its deleted file.** Its sender is told instead.
- **A team can have admins besides the registrar,** and **a name can move to another address.**

## Less than the brief

- An old disk or a clone uses up one of the two crashes. After anything worse, mail returns only if its sender's device or a node that holds it does.
- The five seconds leave out the worker's own link, and a waking worker's time in line. [The known issues](../../docs/known-issues.md) have the cases in which they are missed.
- A send into an outage can be `unknown` rather than refused.
- No node is told both ends, but a read guard that writes to a known address can find its reader, and nodes that collude can match times.
- 8 TB has been stored with its copies counted, and not before replication. Nothing has run for 14 real days.
