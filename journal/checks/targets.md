# The targets of 0.5.0, and what was measured

Misses are in bold. Waits are p99 in seconds, unless a row says otherwise. *Real* means real processes, *rehearsed* the lab on a simulated clock, and *simulated* the simulator.
Each figure is from the linked page, which has its method. Most real ones are single runs on a busy machine, and few were taken on the release's last commit.
[The known issues](../../docs/known-issues.md) say what can still lose mail. Two lists, [of the redesigns](left-of-the-redesigns.md) and [of the rest](left-of-the-growth.md), say what to do next.

## Lost mail, the device and groups

| | target | measured |
|---|---|---|
| [Mail lost](../decisions/storage/custody.md) whose sender returns | none | 0 of 340,000 in a model, from 7,677. A restore heals on real processes |
| New seeds of the nodes' simulator | 200,000 | **12,000 to 17,000** by the entries' counts, before headcounts |
| A send guard's right guesses [after a loss](../decisions/device/healing.md) | 1 in 10 | **26 of 245,** simulated. The resend that first proves a loss has no cover |
| [Queueing 20,000 reports](earlier-figures.md) | 10 s | 4.0 s, real |
| Commands on a million messages | 100 ms | 14 to 36 ms, real, on tmpfs with one conversation |
| New seeds of the [groups'](../decisions/groups/group-merge.md) simulator | 25,000 | **About 2,100** |
| The teams' load on new seeds | clean | **One of four** reduced runs left a post held, real |
| A removal from 60,000 | 4 s | Under 4 s, real. Making the group took 174 s |
| The groups' code | under 8,000 lines | **11,363,** with the account's state |

Not ended: a frozen program holds its home (K23), the rest of K35 and K40, and a message that is damaged on every disk (K21). A full fleet's map after a power cut is not measured.

## Sites

| [Failures of one site](../decisions/directory/site-failures.md), of 3, 5 or 8 | target | measured |
|---|---|---|
| Saved mail lost, or sent again | none | None lost in scaled real runs. None sent again, simulated |
| Sending again after a slow or cut-off site | 10 | 6.7 at worst, simulated with no loss between nodes. **13 to 31,** real, before workers left hampered guards |
| Catch-up, over the calm one | 15 more | Up to 6.9 more, simulated. **20 to 43 more** in those real runs |
| Send wait beside a slow site | twice the usual | **Three times,** simulated |
| A power cut from which a host never returns | `replace_after` and 15 s | 56 s of 60, real |

Repair does not yield to mail on the wire. Two of six ordinary failures still wait for a person.

## Hostile links

| [`hostile-links`](../decisions/link/hostile-links.md) | target | [rehearsed](../decisions/link/tails-of-bad-links.md) | real, 6 workers |
|---|---|---|---|
| `policed`; `bloated`; `reordered`, over `control` | 1.3 | 1.01; 1.00; 1.11 | 0.82; 0.84; **1.51** |
| `udp-throttled`; `udp-capped`, after `tcp-only` | 10 | 6.3; none | 2.4; none |
| `all-capped` finishes | all | All 75, with a p99 of 37 | p99 20.1 |
| Most bytes down, over `control` | 1.5 | 1.23 | not measured |

The rehearsal has half the scenario's workers. Other scenarios were to get no worse, and **`throttled`'s median rose from 25.4 to 28.5.** [The budget for retries](../decisions/link/obstacles.md) was to hold always, and **links cut every second cost 2.6 MB an hour, of 1.** N167 and K46 are open.

## Catching up

[Rehearsed](../../docs/performance.md#the-figures). [On real processes](against-0.4.0.md), with the lab short of cores, most p99s are higher and miss their targets. A cell has the value, and the target in brackets.

| | `homecoming-real`: `geo` | `edge` | `homecoming-text`: `geo` | `edge` | cell |
|---|---|---|---|---|---|
| newest 50 | **3.32** (3.3) | 5.9 (6.5) | **3.6** (3) | **6.2** (6) | **18.1** (16) |
| overview | 26.8 (27) | **25.1** (25) | | | |
| legible | 72 (80) | 49 (70) | | | |
| everything | **156** (150) | 116 (122) | 26.4 (28.5) | **55** (54) | **78.3** (78) |
| live wait | 1.7 (2.7) | 2.1 (2.5) | 3.0 (4) | 4.2 (5) | |
| a send meanwhile | **3.8** (3) | **4.3** (3.5) | **4.0** (3.5) | **5.3** (4) | 7.6 (8) |
| urgent | | | **9.8** (8) | 13.8 (14) | 29.1 (33) |

| [`peak`](against-0.4.0.md), real | target | measured |
|---|---|---|
| Send wait on `geo`: median; p99 | 1.2; 2.0 | 0.98; **2.2** |
| On `mobile` | 0.6; 1.1 | 0.42; 1.04 |
| Attempts | 1.10 | 1.086 |

N521's targets are **still missed.**

## The fleet

| [`fleet-real`](../decisions/testing/whole-fleet.md), real, 2,000 nodes | before | target | measured |
|---|---|---|---|
| Catch-up of 39,800 who wake | 31 | 8 | **11.3** |
| Three days on `geo`: newest 50; overview; everything | 27; 58; 168 | 6; 30; 150 | **8.2; 31; 168** |
| Send wait | 6.7 | 1.8 | 1.2 |
| Its median in a join or leave, over the calm one | 1.9 | 1.1 | 1.04 |
| Failed fetches; attempts | 10.3%; 1.25 | 5%; 1.10 | 4.7%; 1.099 |
| Nodes' CPU for a send; peak memory | 31 ms; 76 MB | 14 ms; 50 MB | **18 ms; 52 MB** |

| One machine, real. Ratios are to 0.4.0 | target | measured |
|---|---|---|
| [A storm](../decisions/relays/overload.md) on six cores; on 32 | 0.4; 0.6 | not measured; **0.96** |
| [CPU](../decisions/storage/members-cpu.md) for a send of 2 KiB; 11 KiB; an empty poll | 0.55; 0.6; 0.65 | **0.91; 0.91; 0.83** |
| For a waking worker; [a large group's reader; a push](../decisions/storage/one-large-group.md) | 0.5; 0.4; 0.6 | No paired ratio. **The last two are not met** |
| For an idle node | 0.5 | **0.68** |
| Sends a second over NATS JetStream's, at 2; 11 KiB | 1.3; 2 | **1.03;** 2.08 |
| Three times saturation: answered in 1 s; of the peak; normal after | 99%; 0.9; 3 s | Middles meet it. Guards: **75 to 81%; 0.36 to 0.39; 3.2 to over 5.6 s.** Members keep **0.70 to 0.94** of their sends |
| `fleet-sites`: a post reaches 99% of followers | 3 | **19.7**, with the fire counted, in an invalid run before its two bugs were fixed |
| [A member's depth](depth-of-0.5.0.md) | 27 GB | **3.6 GB** |

## Phones and laptops

| | target | measured, real |
|---|---|---|
| [The web app's](../../docs/reference/web-app.md#figures) first load | 1.5 MB | **1.66 MB** |
| Opening 100,000 messages on a slowed CPU | 2 s | **6.1 s** |
| WebTransport over QUIC on `geo`: newest 50; overview; everything | 1.5 | **2.3; 2.0;** 0.98 |
| On `edge` | 1.5 | 1.3; 1.09; not measured |
| WebRTC | twice TCP, and 5 s | Met in all five that were measured |
| [A worker's program](../../docs/worker/platforms.md) | 15 MB | **16.7** on x86-64 Linux, and 11.8 to 14.7 elsewhere |
| A killed [Python](../decisions/device/python.md) consumer gets 20,000 | each once | Met |

No phone, Safari or macOS has run it. Android is not begun. WebRTC runs only part of the page's tests.

## Staff, and acting on mail

| | target | measured |
|---|---|---|
| [Importing](../decisions/groups/enrolment.md) 60,000 rows | 60 s | 15.5 s, real. They were never enrolled |
| Enrolling 2,000 | 600 s | 498 s, real |
| Revoking | 10 s | 0.4 to 0.6 s, real. A colleague on `geo` hears in 5.3 s, simulated |
| More bytes in a catch-up | 2% | 0.3%, simulated with 300 staff |
| Waits under a flood from ten invites | twice the quiet ones | **Not built** |
| [Search](../decisions/device/search.md) of a million messages | 100 ms | 42 to 85 ms, real. **The first takes 24 s** |
| [A roll call's board](../decisions/device/roll-call.md) for 60,000 | 1 s | 0.3 to 0.5 s in the core. Not measured on the page, or beside a million messages |
| A curious node, with receipts | no better | not measured |

A restore of every node undoes a revocation until somebody who holds it connects. Not begun: tokens, forward secrecy, post-quantum sealing, "delivered", replies, corrections, mentions, reactions, forwarding, muting, pinning, positions in messages, voice notes, the data budget and languages.

## Tests and the upgrade

| | target | measured |
|---|---|---|
| [CI](../decisions/testing/ci.md) from a clean clone | 20 minutes, or 30 with other platforms | **About 37 minutes,** by the sum of its stages, since the timed ones run last. Side by side they took 22. [Some tests were unsteady](../decisions/testing/unsteady-tests.md) |
| [The upgrade](upgrade-check.md) under load, with kills | nothing lost | Nothing lost in 1,151 sends and 211 kills, real. Not run under systemd |
| The 27 scripts that showed faults of 0.4.0 | all right | All right, in one real run near `f41cfb0a` |
| Data of all four releases | opens whole | Met, through 824 kills |

[The advisories' database](new-libraries.md) was never reached.
