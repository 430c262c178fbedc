# Why the web app's tests failed at random

**The problem.** CI's `app` stage failed in three of four runs, each time in another test, and a failure said only what had not appeared.
A failed test now prints each page's text, console, errors and locks. The stages were then run in loops, up to five at once on eight cores, at load averages of 170 to 400.

| Failure | Cause | How it was shown | Change |
|---|---|---|---|
| No Unlock button | Locking reloads every tab, and each took the turn as it started. The one in use could lose it, and said "Opening" until touched | Stuck in 4 of 20 locks, and in 0 of 20 after | A tab that is hidden, or reloads for another's sake, waits for its turn and says so |
| A touched tab stayed away | The other tab's next queued post took the turn back | 2 of 5 runs, and 0 of 6 after | Only the worker's own action takes it |
| None: found by reading | A redraw between press and release replaced a conversation's link | A new test | Links are spared, as buttons were |
| "Failed to fetch" | Chromium's network service crashed, which cut the shuttle's waiting request | 4 crashes in 89 outages | The shuttle reconnects. The app already did, and a test now kills that service |
| No read mark on the laptop | A mark needs 0.4 to 0.8 s on screen, and the test could reload sooner | Still unread just before the reload in 1 of 6 runs. The failure itself did not recur | The test waits for the mark |
| The stage hung | Chromium forgets a notification if they are listed while it is being shown | 1 of 60, and 0 of 60 when listed afterwards | The test lists them afterwards |
| 100 MB took over 120 s | A private window's files | 65 s at a load of 115 | It uses the lasting profile |
| A photo had not come | Texts overtake it, and the test waited only for those | The page said "Queued" | It waits for all |

**Two wrong guesses about "Failed to fetch".** The first was a worker that is ended while it loads its wasm: 800 such ends threw nothing. The second was the reload, which does reject a waiting request with those words, but 1,200 reloads never reported it.
Silencing that request only moved the failure to another test, whose printed console showed it with no reload near. Chromium's crash dumps then all had one address, and one dated from the failed run.
The code there looks like WebTransport's loop of connection states, so the likely trigger is a guard that stops in mid-handshake. Dials to closed ports, and sessions whose guard stops later, did not cause it.

**Not mended.** Each was seen only with five stages at once, at a load near 300.
- A photo of 35 megapixels once took the app over the 30 s that its test allows.

## A catch-up of 100 MB took up to 126

On a loaded machine `swarmpost ui` received 113, 121 and 126 MB, where the test allows 110. Pausing nodes at random never showed it. Stalling the worker's disk always did.

**Cause.** While the engine waits for its disk, the transport fills its window of 8 MiB, and the link falls quiet. A second later the reads whose answers lay unread in that window were late. They were cancelled, and asked for again.

**Change.** A read's timer starts again when the device has lagged: the engine ran 125 ms later than it asked to, or was handed a frame that long after the link's last packet. The two signs were not measured apart.
A late wake counts once after any data. Without that, a device that always wakes late, as a hidden tab does, never repeats a lost request. Reads of the newest mail keep their timers, and a read that later ones overtake is still found out.

| `sync` of four files of 25 MB on loopback, MB received | Before `a4858b8e` and `0a72f753` | With them | With the change |
|---|---|---|---|
| A write sleeps 1.5 s after each 30 MB, at a load near 200 | 123, 135 | 134, 135 | |
| The same at a load near 30, side by side on one core | | 119, 119, 122 | 104.5 to 104.6 in three |
| The owner is stopped four times for 1.5 s | 106, 108 | 106, 114 | 104.6 in four, as the load fell |

So those two changes to the timers, which were suspected, did not bring it.

**Tests.** `stalls::a_worker_that_waits_for_its_own_disk_fetches_nothing_twice` takes 6.6 MB for a file of 4 without the change. `a_worker_that_always_wakes_late_still_makes_a_lost_request_again` fails if every late wake counts.

## A registrar's rows without buttons

On a quiet machine, `a registrar imports and revokes` once found no Invite button. The page had listed the first import before it heard that it was the registrar's, and `showAll` keeps a row whose item is unchanged.
Whether it is the registrar's is now part of the item. A test holds that news back, and fails without the fix.
