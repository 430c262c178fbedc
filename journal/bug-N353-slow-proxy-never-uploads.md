# N353: behind a slow proxy a small file was not saved

Status: open

**Found by** the tester who tried to break the second set of fixes (a model).

**How it shows.** The proxy takes bytes at once, and passes them on at 16 kbit/s for each connection. A file of 40 kB, which needs 20 s, is still
queued after 90 s, and has cost about 260 kB. 0.3.0 saves it in about 40 s, for 220 kB. At 32 kbit/s it takes 11 s and 45 kB.

**Cause.** Not traced. Both releases send the file about five times, so they probably take the guard for dead: the proxy passes on 4 KiB every 2 s,
and a probe waits behind the upload. The later retry budget may then hold back the attempt that 0.3.0 got through with. `046eb80` has it too.

**Test.** `regressions/device/slow_proxy_never_uploads`.

**Why the budget's change stays.** It ended minutes of deafness after an ordinary restart, and it is not shown to be the cause. No fix has been tried.
