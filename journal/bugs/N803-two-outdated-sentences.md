# N803: two sentences of the manual were untrue after fixes

Status: fixed

**Found by** a tester (a model), who was asked to break the device's fixes.

The promises still said that readers hide other words under an expired ID, which K11's fix ended. The README said that Ctrl-Z never leaves a `fetch` holding its turn, but a line that does not fit its pipe can. Both are corrected.
