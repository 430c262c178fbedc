# N4201 and N4202: with one middle dead, a text took two onions

Status: fixed

**Found by** the simulator's `a_lone_text_takes_one_onion_though_nodes_are_down`, which failed once another change had moved its draws. That change was suspected first. But the build before it failed on 23 of 40 other seeds, so the test had always passed by luck.

**N4201.** A worker who gives a spare route expects a receipt, and sends again about 150 ms after that is due. A guard sent a receipt only while it still held a spare. So whenever the guard skipped a dead first middle, the worker sent its text twice.
The guard now sends the receipt in that case too. That costs one small frame, in place of a second onion.

**N4202.** A middle tells its reach when a connection comes up, and when the reach changes. A node that is being admitted has connections before it is a relay, and dropped what it was told then.
That guard took the middle's reach to be `Most` for as long as the connection lasted. It could then withhold the all-clear, so that every send through it began with a probe. It would also have missed a middle that reaches nothing.
A guard that cannot give the all-clear now asks each middle that has told it nothing, once, by a frame of a few bytes.
Asking at every new connection worked as well, but it added frames to every simulated world, and the moved draws failed four other tests.

**A wrong fix.** The middle was first made to answer a guard's first ping. That changed nothing, since the agent answers pings and the relay never sees them.

| | seeds that fail |
|---|---|
| before | 23 of 40 |
| with the receipt | 22 of 83 |
| with both | 0 of 192 |

**Test.** The same one, now on eight seeds. `a_dead_middle_is_passed_over_at_once` asserted that no receipt came, and now asserts that one does.
