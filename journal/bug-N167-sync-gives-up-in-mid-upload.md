# `sync` gave up in mid-upload on a slow link

Status: partly fixed

**Found by** the tester of the clients (a model). At 9.6 kbit/s up, four runs of `sync` exited 5 and saved nothing of a 65 kB file.

**Cause.** The timeout counted whole saved parts and bytes received as progress, and one batch took longer than 30 s.

**Fix.** The engine counts each time a send guard acknowledges more while a large request is on its way, and the timeout takes that as progress. Bytes sent would not do, since failed dials and repeats send bytes too.

**What failed.** Leaving out what is heard while the link is in doubt changed nothing on real processes, though the simulator's test passed.

**Left.** In the one run since, the first `sync` still exited 5 and the second saved the file, for 300 kB sent in all. Why was not traced.

**Cost.** `LinkReport` has one more field.

**Test.** `outbox::a_slow_upload_shows_progress_…` in the simulator, and the tester's script `sync_gives_up_in_mid_upload`.
