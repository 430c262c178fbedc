# N6003: a crowd on TCP shut a slow read guard to everybody

Status: fixed

**Found by** the tester of storms (a model), with 800 workers whose UDP was blocked.

**How it showed.** The guards let in nobody for 35 to 60 s, by TCP or by QUIC, and their line grew to twice the crowd.

**Cause.** A handshake by TCP waits in silence, and its worker gives it up after 12 s. The guard never looked at a waiting socket, so every turn went to one that had closed. Handshakes also went strictly before all who were waking, and so before the links whose handshakes were done.

**Fix.** The guard reads a waiting socket, and gives its place up when it closes. That holds for TLS and for WebRTC. WebTransport's were already dropped after 5 s. Handshakes have half of the turns once they are 16 turns ahead.
A handshake that has waited 6 s goes behind the others. Dropping the closed ones is not enough: in a long line the first is always about to give up, and its answer would come too late.

**Cost.** In a crowd on TCP, a worker waits longer before it is told of its place, and may need a second dial. Those with UDP no longer wait for all of them.

**What is left.** No crowd of real browsers has been run.

**Test.** `leavers::a_connection_that_has_closed_keeps_no_place`, for both kinds of hello, and the door's `a_crowd_of_handshakes_leaves_the_waking_half_…`.
