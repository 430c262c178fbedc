# A new worker whose first dial is cut waits over five seconds

Status: open

**Found** by the simulator, in seed 73209 at commit 821f86a. A follower that had never had a link, and so had no map, made one dial, and a link was cut just then. It knocked for 7 s and dialled nobody else.

**Cause.** Not traced. The seed passes at fd1c466, but the frames that [members now send to middles](bug-N760-follower-sticks-to-a-cut-off-member.md) can move a schedule, so that does not show which commit brought it.

No fix has been tried, and no test shows it but that seed.
