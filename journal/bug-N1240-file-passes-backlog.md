# N1240: over TCP, a large file slows a follower's backlog of texts

Status: open

**Found by** the tester of the fixes to links (a model).

**How it showed.** Older texts should come before a large file that nobody asked for. With 3,000 texts and a file of 12 MB at 200 kB/s, the texts took 33 s, where they had taken 14. Nothing is lost or reordered.

**Cause**, by the code. [N1120's fix](bug-N1120-proxy-holds-a-backlog.md) asks for a backlog in steps. Between two steps no request for it is open, so the guard sends parts.

**Why it is open.** It was found too late for a fix to be tested, and none was tried. Files could wait while a mailbox has a backlog, but one dead swarm must not then hold up all files.
N1120's fix stays, since without it new mail waits 40 s or more, which is worse.

**Test**, expected to fail: `regressions/links/file_passes_backlog`.
