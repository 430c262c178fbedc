# N1240: over TCP, a large file slows a follower's backlog of texts

Status: fixed

**Found by** the tester of the fixes to links (a model).

**How it showed.** Older texts should come before a large file that nobody asked for. With 3,000 texts and a file of 12 MB at 200 kB/s, the texts took 33 s, where they had taken 14. Nothing is lost or reordered.

**Cause**, by the code. [N1120's fix](N1120-proxy-holds-a-backlog.md) asks for a backlog in steps. Between two steps no request for it is open, so the guard sends parts.

**Fix.** [A window from end to end](../decisions/link/hostile-links.md#a-window-over-tcp) replaces the steps. Texts whose bytes need 20 s now take 23 beside a file.

**Tests.** `behind_a_proxy_…` in the simulator's `reaching::hostile`, and `regressions/links/file_passes_backlog`.
