# What the new links, browsers, staff and fleet work left undone

[The known issues](../../docs/known-issues.md) list the bugs, and [an earlier list](left-of-the-redesigns.md) what the redesigns left. Most wall times in the entries below are
single runs on a machine with a load average of 25 to 400, so repeat them on a quiet one before building on them.

## First

- `links/repeated_hangs_deafen_tcp_follower` failed 2 of 96 runs at 27af9ccb, and once in CI, with waits of 9.3 s against the promised 5. Nothing shows whether that is new: 8ae93085 passed its only 8 runs.
  In a trace, a dial that sat through the hang came up with a round trip of 9.9 s. The guard then said nothing on it, as on 4 of 745 such links, for no known reason. `Link::silent_at` waits one such round trip for the welcome.
  Untried: bound that wait by `timing::REST`, and check that links with a true round trip of 13 s still come up.
- [The check of linked devices](devices-check.md) left two small finds: a killed `backup` leaves its temporary file, and a linked device gives dropped history later rows than newer mail.
- [Two tests of bad links are looser than they were](../decisions/link/limits-and-luck.md#a-second-reading). `a_slow_upload_is_never_taken_…` allows no dial in 64 runs, and had one on two shifts of four. The one that was traced was over TCP.
- [The last check](last-check.md) lists its two open finds, and the earlier promises that are not kept. Nobody has tried a revoked sender's leaves.
- A restored device can show the posts of a group from 0.1 out of order, [if no device of 0.5.0 has written its list](../decisions/testing/unsteady-tests.md#every-stage-at-a-load-average-of-300).
- [Seven timed scripts](../decisions/link/tails-of-bad-links.md#the-timed-scripts) have failed on an overloaded machine, probably for want of a core. `long_round_trip_costs_when_idle` fails if one ping is 130 ms late.
- `live::a_second_backlog_…` has two safeguards, and fails only without both.

## The main job

| area | next, best first |
|---|---|
| [The whole fleet](../decisions/testing/whole-fleet.md) | A slow middle keeps its share of onions. In a storm's first seconds wakers probe and leave guards that are only late. `fleet-sites` has had one run, which was invalid, before [its two bugs](../decisions/storage/one-large-group.md#the-swarm-that-collapsed) were fixed. A batch still writes a large record in one piece. After a whole fleet stops, each waker fetches about 100 kB of map |
| [Catch-up](../decisions/link/thin-way-up.md#what-is-left-and-why) | Two ways to [a false cap](../decisions/link/tails-of-bad-links.md#false-caps) are closed, but nothing refutes one that is believed. Failover makes most tails. A request for files that is asked again goes to the back. `throttled`'s median rose from 24 to 26.5 s, untraced. Quiet groups cost an onion each. The handshake's last packet, if both copies are lost, waits 1.9 s |
| [Sends](../decisions/link/one-trip-sends.md) | A send in a catch-up's first seconds waits for its handshake, behind the groups' requests. A waking browser may still probe. One swarm that is out sets the whole fleet probing |
| [Sketches](../decisions/link/sketches.md) | Every reader fetches them, even on a fast link, which adds 11 to 16% to everything. PNG and WebP have none |
| [Overload](../decisions/relays/overload.md) | A small storm is at 0.96 of 0.4.0, against 0.6. A starved guard misses all three targets, and its slower reading has no test. `journal/experiments/overload-greeting.patch` and `journal/experiments/waking-spare-link.patch` gain, but break tests of bad links |
| [Members](../decisions/storage/members-cpu.md) | Wakings are most of the cost at the fleet's rate. Untried: a pool for fsyncs that reuses its warmest thread. A version that admits a node still rebuilds the peers and writes both copies. Unsaved heads may reach 24 MB |
| [Obstacles](../decisions/link/obstacles.md) | N167: send a handshake's repeats one packet at a time. N520's rest. A guard's state is still four tables |
| [Hostile links](../decisions/link/hostile-links.md) | The targets are met only in rehearsal. K46's tail remains on real processes. Over TCP a sharp fall still costs sound guards. `doctor` makes no trial of its own. Each process learns caps afresh. The TLS hello can be fingerprinted |
| [Depth](depth-of-0.5.0.md) | This release's deepest swarm had 3.6 GB a member, of 27. A refill on a shared disk makes the p99 send wait 7.3 times as long, against 1.5. A cold catch-up read four times its bytes. One starved fill had 954 `unknown` sends, untraced |
| [The upgrade](upgrade-check.md), [libraries](new-libraries.md) | The upgrade has not run under systemd. The advisories' database was never reached. Four small parsers have no fuzz target, and the rest ran for two minutes at most |
| Sites | A slow site's p99 send wait is three times the usual, against two. The lab's `site-fire` has not been run again. Repair does not yield to mail on the wire. The directory's reserves have run only in the simulator |

## Phones and people

| area | next, best first |
|---|---|
| [The web app](../decisions/device/web-app.md) and its [carriers](../decisions/link/browser-carriers.md) | The first load has grown to 1.66 MB, against 1.5, and CI does not hold it. By WebTransport on `geo`, the newest 50 take over twice the native time, and the overview 1.2 to 2 times; a page gives the engine no link rates. Opening 100,000 messages on a slowed CPU took 6.1 s, against 2. WebRTC has no window, and runs only part of the suite. Never tried: a phone, Safari, IPv6, a frozen tab, a damaged store. The app cannot forget the phrase |
| [Other systems](../decisions/device/other-systems.md), [Python](../decisions/device/python.md) | Linux on x86-64 is about 17 MB, against 15, and nothing bounds it. macOS has never run. No wheel of a cross-built program has been installed. Android is not begun |
| [Enrolment](../decisions/groups/enrolment.md), [signing out](../decisions/groups/signing-out.md) | A restore of every node undoes a lock until its owner, the registrar or one of about 64 colleagues connects. A seized registrar cannot be replaced. Every device holds every name. 60,000 were imported but never enrolled. `Groups::is_handing_over` decodes a whole archive at each wake. The page has no printable sheet. Not begun: tokens, weekly keys |
| [Several devices](../decisions/groups/several-devices.md) | Whether copies link a sender to a mailbox is reasoned, not measured: give `curious` workers with two devices. A sent file reaches other devices only as a preview. One device cannot be signed out alone. A second device takes an idle hour from 44 to 104 kB. A restored device cannot send while its own swarm is down |
| Groups | One leave holds the posts of a group of over 200 while all admins are away. K40's entry has a design for a new key without an admin |
| The device | K23, whose entry has a design. A 25 MB upload in a private window is untested |
| Reading | The first [search](../decisions/device/search.md) of a million messages takes 24 s, since nothing indexes when idle. [The roll call](../decisions/device/roll-call.md#what-is-left) has no trial in `curious`, and a call for help waits behind the caller's backlog. Not begun: delivery receipts, replies and corrections, mentions, positions in messages, voice notes, the data budget and languages |

About 4,500 more of the nodes' seeds and 1,000 of the groups' have passed, before headcounts. A core runs about 175 and 50 a minute: `cargo run -p swarmpost-sim --example seeds -- [groups] FIRST END`.
Sweep with `SWARMPOST_SEED_SHIFT` and `STAFF_SEEDS` too: 35 of the staff's seeds showed two bugs in two minutes.
With headcounts and the guards' pings, the nodes' seeds 9004500..9005480, the groups' 931000..931296 and the staff's 7000..7040 have passed.
