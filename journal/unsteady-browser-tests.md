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
- `swarmpost ui` received 113 and 121 MB for 100 MB of files, where the test allows 110. A plain `sync` took 112 once in five there, and 104.55 in all of 24 later runs, eight of them with nodes paused at random. It was not traced.
- A photo of 35 megapixels once took the app over the 30 s that its test allows.
