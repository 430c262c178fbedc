# `sync` gave up in mid-upload on a slow link

Status: partly fixed

**Found by** the tester of the clients (a model). At 9.6 kbit/s up, four runs of `sync` exited 5 and saved nothing of a 65 kB file.

**Cause.** The timeout counted whole saved parts and bytes received as progress, and one batch took longer than 30 s.

**Fix.** The engine counts each time a send guard acknowledges more while a large request is on its way, and the timeout takes that as progress. Bytes sent would not do, since failed dials and repeats send bytes too.

**What failed.** Leaving out what is heard while the link is in doubt changed nothing on real processes, though the simulator's test passed.

**A short queue.** The tester's link also drops every packet that would wait half a second, which is less than one full packet takes. With a queue of four seconds one `sync` saves the file in 79 s.
With the short queue only one of a handshake's two packets gets through, and the two duties' dials, their repeats and the probes push one another out. The first link takes 20 to 30 s,
it is often TCP, and TCP's own timeouts then leave gaps of up to 40 s. The file does get out, in about 220 s in the simulator. That link is half as fast as the worst that is supported.
It is no kin of [N353](N353-slow-proxy-never-uploads.md), whose fix changed nothing here. Counting the first link as progress was tried, and only moved the failure to the next gap.
Giving a new link as long for its guard's first word as its handshake had taken, so that no probe or second dial gets in its way, was tried too. All of eight seeds still went 30 s without progress, and it was undone.

**A later attempt.** By 0.6.0 the simulator's upload took 96 s, with no gap over 17 s but the first, of 33. So each duty's first welcome now counts as progress, if it took over 2 s, and the simulator's test passes.
On real processes two of six runs now get the file out, where none of six did. Two still gave up at 30 s, and two after 71 and 87 s. Those were not traced.
Repeating a handshake's two packets in reverse order, so that the second gets through, was worse: 46 s to the first progress, and gaps of up to 50. Smaller bursts on top of that did not help. Neither was kept.

**Traced,** packet by packet on real processes, by a developer (a model). Two runs of 18 gave up. There were five causes:

| Cause | Fix |
|---|---|
| The queue dropped the second packet of every handshake's pair, each way. QUIC never came up, and its repeats crowded TCP out | After a loss the two take turns to go first. Only the worker's were reversed before, and the guard's were not |
| TCP began at 2.5 s, just before UDP's first answer, and won | A sender's TCP then stands back for 16 s |
| A finished handshake was no progress, nor was a later link's, and no step could be seen without a link to report | Up to four slow handshakes and welcomes count since an upload last moved. Commands ask the engine for the count |
| Over TCP the link was full for 36 s while the guard read nothing. It seems that new data pushed out each repeat of one lost packet | A worker adds no data after 5 s with no answer |
| Once QUIC did come up, a lost last packet was repeated only after 23 s, since repeats had spoilt its round trip. The first fix exposed this, in 2 runs of 40 | That packet goes again with a probe |

Then 48 runs of 48 got the file out, in 98 to 144 s.

**What failed.** These were tried on twelve such links in the simulator: a longer grace for TCP, holding readers' TCP back too, and holding it back where it starts level with QUIC. Each helped some links and harmed others.
Holding a sender's TCP back whenever any UDP is heard left only one of the twelve with a gap over 30 s. It was not kept, since it would add 16 s on each network that passes UDP's first packets and drops the rest.

**Left.** Where TCP still wins, its own timeouts can leave a gap of over 30 s. That was so on three of those twelve links, and on five before. Two of the three had not finished after 400 s, and one before.
The script could meet that too, so it stays in `open.toml`. It is L14's exception.

**Cost.** On a slow link, a command whose swarm is down gives up later, by the time that its first links took. A sender whose QUIC is answered late, and then stalls, reaches TCP 16 s later.

**Tests.** `handshakes::` in `swarmpost-net`, which fail without the reversals or the last packet's repeat. `an_upload_that_stands_still_…` in `swarmpost-streams`.
`outbox::a_slow_upload_shows_progress_…`, and `a_slow_handshake_is_progress_…` and the two of steady progress in `reaching::stalls`, in the simulator. `open_n167_…` beside them is expected to fail.
