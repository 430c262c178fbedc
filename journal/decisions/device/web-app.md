# The web app: one page, and the core in a browser

**The problem.** Nearly all workers have a phone, and the client ran only on Linux. A prototype had shown that the engine and store run as wasm. It had no page, died for good at a codec's first panic, and was 1.24 MB before any API.

## One page for every shell

| Option | Cost | |
|---|---|---|
| The service worker answers the page's HTTP routes | The page is unchanged. But each route is written twice or moved, and a forced reload passes the service worker by | not built |
| Move the server's `Action` enum into the core | 130 lines that only rename requests | not built |
| The page calls the core's requests by name | `api.rs` fell from 421 lines to about 190. A new screen needs no server code | **chosen** |

A shell is six functions. Preparing messages and metering data moved into the core, since both hosts need them.

**One suite.** The page's tests look at the worker's home with commands, which a browser's store does not have. Rewriting 70 tests would have made a second suite. A stand-in owner that forwards commands to the browser
needs the owner's handshake in JavaScript. Instead the store travels: a test script takes the turn as another tab would, hands the file to the command, and puts it back. So each command in a test also restarts the core, and shows that both shells read one format.
What a command does on the network is then the native client's work, so the app has its own tests on bad links. Two races were the shuttle's: a command that began while the store was on its way, and a store left in a closed tab.

## Tabs
Forwarding calls from other tabs to one owner keeps all of them live. But a phone freezes the tab behind, which would hold the files and the WebRTC link. So the tab that was touched last takes the turn, and the others wait.
A switch costs a new link. Unanswered commands are repeated under their keys, which the core already had for a killed owner.

## Codecs
The core's module leaves out Lepton, PPMd and pictures: they sit behind a table that only the codecs' module fills, so the linker drops them. A Cargo feature would have had to pass through five crates.
Lepton reads the clock in two files, and 0.5.9 mends only one. The build edits a copy. A test checks that the app packs a JPEG to the very bytes that the program does.

**A wrong first plan** was to deliver files untried, to spare the phone. That is the bug that the native client had just lost, so trials run in the codecs' thread.
A dead trial was first left for the engine to repeat. Nothing stirred the engine, and the file waited for ever. It now counts as failed, as a dead thread's does natively.

## The store
It uses a rollback journal, not the log. The native client guards its log against damage with code that reads files, which a browser would need anew. The price is flushes: 100 texts, queued and saved one by one, took 2.6 s, and 1.35 s of that was in `flush`.
A catch-up hardly pays it: 2,500 texts came in 2.1 s, with 0.07 s in `flush` and a third in X25519 and Ed25519. The log was not measured.

**Chromium's estimate of free room is no use.** With 200 kB of quota left, a 3 MB file passed the check for room, and SQLite failed. Files would so have filled the quota and stopped texts.
The worker now lengthens an empty file to 128 MB, or to halves of that, and takes what fits.

## The first load

Bytes by brotli, with the page. The core grew meanwhile, so each gain is against the build before it.

| Change | Before | After |
|---|---:|---:|
| No regex engine in `sanitize-filename`, no JSON in SQLite, a larger window; the carriers came in | 1,592,862 | 1,492,347 |
| Thin zstd, no `tracing`, fewer parts of SQLite | 1,492,334 | 1,473,771 |
| *Enrolment and other work landed* | | 1,586,227 |
| Only the requests that the page names | at least 1,586,227 | 1,516,225 |
| No comments in scripts | 1,516,225 | 1,503,307 |
| No upgrades from before 0.5.0 | 1,503,906 | 1,486,962 |

`wasm-opt -Oz` took 6% off the module, and made it 0.7% larger by brotli. It is not used.
Little is to spare. Next would be curve25519's tables, of about 37 kB, and the registrar's code, which few workers need.

Devices, search and roll calls then brought it to 1.65 MB. [A patch](../../experiments/web-app-smaller.patch) took 1,648,631 bytes to 1,529,320, on trees a few commits apart. Each of its parts alone:

| Change | Gain in bytes |
|---|---:|
| The standard library built for size, with panics that say nothing | 83,000 |
| Functions sorted by name, so that like code lies together | 20,000 |
| `wasm-opt -Oz` without inlining and three merging passes, beside that sorting. With them it loses 2,000 | 15,000 |
| Names without their generic types, for that sorting | 1,700 |

It was not used then, and [most of it is now](web-app-size.md). It still missed, cost every panic's message, needed unstable flags and two more tools, and the suite had not run on it. SQLite without its date functions did not link.

## Speed

Built for size, AES-GCM spent half of its time in calls that were not inlined. `swarmpost-base` at `"s"` costs 600 bytes, and a 10 MB upload fell from 5.6 to 4.7 s, in one run each.
Flushes and writes of 4 kB are then the largest part.

A 25 MB file took over 30 s in a test, and the ciphers were blamed. In a lasting profile it is queued in 4 s. The test had a private window, where merely storing it took about 10 s.

[The docs](../../../docs/reference/web-app.md#figures) have the catch-ups. The newest 50 pay for the app's start and WebTransport's further round trip, which on `geo` is more than the target leaves.
A first script timed "the newest 50" by the order of writing. Texts overtake files in the outbox, so it measured the overview.
No run had a quiet machine. Two later ones on `geo`, at loads of 200 to 350, had the newest 50 after 6.5 and 5.5 s against 2.5 and 2.2, and the overview after 31 and 35 s against 26 and 28.

Opening 100,000 messages has no one cause. Of 3.7 s, slowed four times, the page's modules and the turn took 1.1, the worker and its wasm 0.6, the files and first step 0.8, and the list of 270 conversations 1.0. That list's 1,300 reads take 5 ms.
[Loading the core beside the page](../../experiments/web-app-early-core.patch) gave medians of 2.3 s against 2.5, and slowed, 8.6 against 8.1, at a load of 320. That showed nothing. It is [now used](web-app-catch-up.md), for the sake of an early dial.

## Left undone
- No background sync: a service worker has no synchronous files.
- A damaged store is set aside whole. The native salvage reads files page by page, in `swarmpost-client`.
- The app cannot forget its phrase, or scan a contact's code.
- No gap is shown in a conversation where mail expired, since the swarm cannot say whose it was.
