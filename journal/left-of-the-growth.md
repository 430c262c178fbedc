# What the new links, browsers, staff and fleet work left undone

The README lists the known bugs, and [an earlier list](left-of-the-redesigns.md) what the redesigns left. Most wall times in the entries below are
single runs on a machine with a load average of 25 to 400, so repeat them on a quiet one before building on them.

## Built, and waiting as patches

No speed change lands while a known loss is open, and [the check from outside](staff-check.md) found several late.

| patch | gains | state |
|---|---|---|
| `waking-spare-link.patch` | Half of a storm's handshakes | It or the next breaks two tests of bad links. Try each alone |
| `overload-greeting.patch` | A welcome after a dropped packet in 2.5 s, not 8.5 | Behind a policer it starts a race with TCP that takes 100 s |

## The main job

| area | next, best first |
|---|---|
| Catch-up: [urgent mail](urgent-first.md), [the first seconds](first-seconds.md) | Live mail's p99 on `edge` is 7.5 s, over the promised 5. The cell's p99 for everything rose from 83 to 95 s, and `geo`'s newest 50 from 4.2 to 5.2; slices that are asked again after a guard's pause are the suspect. A guard now holds up to 3 MB for a link, which no storm has tried. Colleagues known only by the book get no early place. A follower over TCP missed its 5 s when every follower dialled its send link early, for no known reason. Not begun: the one-trip send, photos in layers, quiet groups, the tail of lost hops, fewer bytes of text |
| [Overload](overload.md) | A starved guard still misses all three targets: add a notice that needs no refused onion. Members fall to 0.77 of their peak for sends and 0.68 for polls. Late reads of backlogs are still cancelled. Not begun: pushes, hot readers, UDP batching |
| Churn and members | A version that admits a node still rebuilds the peers and writes both copies. The directory and workers still redo the whole map, and versions are no fewer. Not begun: idle upkeep, the group of 60,000 (encode each page once, then copies for reading) |
| `fleet-real` | [Its own entry](whole-fleet.md) has what is left |
| [Obstacles](obstacles.md) | N167: send a handshake's repeats one packet at a time. N520's rest. A guard's state is still four tables. `reading.rs` is over 700 lines |
| [Hostile links](hostile-links.md) | The targets are met only in rehearsal. On real processes, some `reordered` workers take 1.5 times `control` (K46). `rough-links`' `throttled` is 12% slower. `doctor` makes no trial of its own. Each process learns caps afresh. The TLS hello can be fingerprinted. The chain of flows has no fuzz target |
| Sites | A slow site's p99 send wait is three times the usual, against two. The lab's `site-fire` has not been run again. Repair does not yield to mail on the wire. The directory's reserves have run only in the simulator |

## Phones and people

| area | next, best first |
|---|---|
| [The web app](web-app.md) and its [carriers](browser-carriers.md) | By WebTransport on `geo`, the newest 50 and the overview take twice the native time; a page gives the engine no link rates. Opening 100,000 messages on a slowed CPU took 6.1 s, against 2. WebRTC has no window, and runs only part of the suite. CI does not hold the first load to 1.5 MB. Never tried: a phone, Safari, IPv6, a frozen tab, a damaged store. The app cannot forget the phrase |
| [Other systems](other-systems.md), [Python](python.md) | Linux on x86-64 is 16.1 MB, against 15. macOS has never run. No wheel of a cross-built program has been installed. Android is not begun |
| [Enrolment](enrolment.md), [signing out](signing-out.md) | A restore of every node undoes locks until the owner or the registrar connects. A seized registrar cannot be replaced. Each enrolled wake-up asks one shard for the book, and every device holds every name. 60,000 were imported but never enrolled. `Groups::is_handing_over` decodes a whole archive at each wake. The page has no printable sheet. Not begun: linked devices and backups (which must carry `Own::seeds` and timers), tokens, weekly keys |
| Groups | One leave holds the posts of a group of over 200 while all admins are away. K40's entry has a design for a new key without an admin |
| The device | K50 to K52, which are wrong answers, and the [lesser finds](staff-check.md). K23, whose entry has a design. A sender's claims have no test vector or fuzz seed. Nothing bounds the worker's program's size, and a 25 MB upload in a private window is untested |
| Reading | Not begun, except for most of the page's faults |

About 4,500 more of the nodes' seeds and 1,000 of the groups' have passed. A core runs about 175 and 50 a minute: `cargo run -p swarmpost-sim --example seeds -- [groups] FIRST END`.
