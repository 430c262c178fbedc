# A follower on TCP waited ever longer for guards that died in mid-download

Status: fixed

**Found by** a developer working on links (a model), in the figures of `regressions/links/cut_links_outlast_90_s`: a text took 18 s, which that script allows.

**How it showed.** In the simulator, six guards in turn hung during one download over TCP. New mail took 1.7, 3.8, 7.9, 15.4, 21.7 and 21.7 s.

**Cause.** A slow proxy looks like a dead guard, so each standstill that cost a dial gave the next one longer, up to 20 s.

**Fix.** A follower's read link gets at most 2 s, or a round trip. Uploads and other reads keep the longer wait.

**Cost.** Behind a proxy that holds a download back for over about 3 s at a time, a follower dials again each time. What has come of a file is kept.

**Test.** `guard_after_guard_hangs_…` in the simulator's `reaching::five_seconds`, which gave those figures without the fix.
