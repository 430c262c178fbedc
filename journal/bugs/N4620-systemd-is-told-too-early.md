# N4620: a restarted member told systemd that it had started, before it had caught up

Status: fixed

**Found** by `operator/systemd_is_told`, which failed in CI at a load of 105 with `STATUS=not serving` beside `READY=1`.

**Cause.** The start was over as soon as no copy was catching up, so that a member whose swarm is off would not hold up a script. But every member "waits for voters" between opening its logs and hearing its peers.
The watch looks twice a second. If a look fell into that gap, `systemctl restart` returned, and a script could stop the next member while this one was still behind. Slow links widen the gap as load does.

**Fix.** The start is over once every copy is current, or none has been catching up for 10 s, or after the minute. A node without copies still starts at once.

**Cost.** When a whole swarm is started one node after another, each of the first waits 10 s.

**Tests.** The script now pauses the other members until 2 s after the first report. It fails that way without the fix. `systemd::tests` has the three limits.
