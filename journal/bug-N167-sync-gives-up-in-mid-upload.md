# `sync` gave up in mid-upload on a slow link

Status: partly fixed

**Found by** the tester of the clients (a model). At 9.6 kbit/s up, four runs of `sync` exited 5 and saved nothing of a 65 kB file.

**Cause.** The timeout counted whole saved parts and bytes received as progress, and one batch took longer than 30 s.

**Fix.** The engine counts each time a send guard acknowledges more while a large request is on its way, and the timeout takes that as progress. Bytes sent would not do, since failed dials and repeats send bytes too.

**What failed.** Leaving out what is heard while the link is in doubt changed nothing on real processes, though the simulator's test passed.

**Left.** The tester's link also drops every packet that would wait half a second, which is less than one full packet takes. With a queue of four seconds one `sync` saves the file in 79 s.
With the short queue only one of a handshake's two packets gets through, and the two duties' dials, their repeats and the probes push one another out. The first link takes 20 to 30 s,
it is often TCP, and TCP's own timeouts then leave gaps of up to 40 s. The file does get out, in about 220 s in the simulator. That link is half as fast as the worst that is supported.
It is no kin of [N353](bug-N353-slow-proxy-never-uploads.md), whose fix changed nothing here. Counting the first link as progress was tried, and only moved the failure to the next gap.
Giving a new link as long for its guard's first word as its handshake had taken, so that no probe or second dial gets in its way, was tried too. All of eight seeds still went 30 s without progress, and it was undone.

**A later attempt.** By 0.6.0 the simulator's upload took 96 s, with no gap over 17 s but the first, of 33. So each duty's first welcome now counts as progress, if it took over 2 s, and the simulator's test passes.
On real processes two of six runs now get the file out, where none of six did. Two still gave up at 30 s, and two after 71 and 87 s. Those were not traced.
Repeating a handshake's two packets in reverse order, so that the second gets through, was worse: 46 s to the first progress, and gaps of up to 50. Smaller bursts on top of that did not help. Neither was kept.

**Cost.** `LinkReport` has one more field. On a slow link, a command whose swarm is down gives up later, by the time that its first links took.

**Test.** `outbox::a_slow_upload_shows_progress_…` and `reaching::stalls::an_upload_over_a_very_thin_link_…` in the simulator.
`an_upload_shows_steady_progress_though_…` there was expected to fail, and now passes. `regressions/links/sync_gives_up_in_mid_upload` is still expected to fail.
