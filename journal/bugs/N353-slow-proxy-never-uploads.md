# Behind a slow proxy a small file was never saved

Status: fixed

**Found by** the tester who tried to break the second set of fixes (a model).

**How it showed.** The proxy takes bytes at once, and passes them on at 16 kbit/s for each connection. A file of 40 kB, which needs 20 s, was still
queued after 90 s, and had cost about 260 kB. 0.3.0 saved it in about 40 s, for 220 kB.

**Cause.** The detector takes it that a knock waits in the same queue as the guard's bytes. Such a proxy answers every knock at once, while a probe waits behind the upload.
The first sign of the upload came after 4.1 s, and the guard was left for dead just before, each time. Both releases did that, so the retry budget was not the cause.
A download through such a proxy made a needless dial every few seconds.

**Fix.** A transfer over TCP may stand still for a while before its guard is probed (`grace.rs`). An upload always gets 2 s. Each standstill that costs a dial
gives the next one twice as long and 2 s more, up to 20 s, and a minute without one forgets that. The file is now saved in 23 s, for 45 kB.

**Cost.** A send guard that really dies in mid-upload over TCP is left 2 s later, and a second one that does so within a minute 6 s later. So is a second read guard in mid-download, by 2 s.

**What failed.** Learning only from guards that were left missed the downloads, where the old guard spoke again before the dial had finished.
The download's test then failed on one seed in four: a file's first frame came after its read had been given up, and the proxy still passed all of that answer on.
Over TCP, a backlog or a file now has 2 s more to begin. At 8 kbit/s down, a fifth of the worst supported link, a read whose first frame takes over 4 s still costs a dial. The file arrives all the same.

**Tests.** `reaching::stalls::files_get_out_through_a_proxy_…` and `files_come_in_through_a_proxy_…` in the simulator, and `regressions/device/slow_proxy_never_uploads`.
