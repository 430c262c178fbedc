# N4016, and N4008's devices: a link and a sign-out were shown as done too soon

**Seen by** a tester of 0.6.0. The old device said "That device is linked" although the new one had been reloaded, and no longer waited under that code. The list of devices said "None is in use" while a sign-out was still queued.

**Cause.** The old device judged a link by its own half, the sending of the keys. It listed devices under its newest key, which a sign-out draws before the swarm has heard of it.

**Fix.** The linker lists the new device as seen at the moment when it was added. A device's own word is always later than that, so the two are told apart with no new fact, and with no trust in a clock. The page says "linked" only then, and `device list` has `has_joined`. While a sign-out is queued, devices are listed under the key that the swarm still lets read.

**Rejected.** Keeping the code's seed in the browser's session storage would let the code survive a reload. But browsers write that storage to disk, and the seed opens the worker's keys for as long as they wait in the swarm. It would also not cover a closed tab.

**Cost.** A linked device writes the list once more, at its first sync.

**Test.** `devices.test.js`. Its part for the link failed without the fix.
