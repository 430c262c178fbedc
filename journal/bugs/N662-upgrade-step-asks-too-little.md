# N662: the upgrade's step for a network that has had a loss asked too little

Status: fixed

**Found by** the tester of the operator's tools (a model).

**How it showed.** The changelog said that posts wait until a group's admins have connected with this release. They went on waiting.

**Cause.** Since [N351's fix](N351-spare-of-last-release-vouches.md), any home of 0.3.0 may be one of several devices, so its owner must give their word. The step had not been rewritten.

**Fix.** It says so, and so does what a poster is told. Vouching unasked would bring N351 back. This has no test.
