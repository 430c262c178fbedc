# A guard that restarted in mid-handshake held a follower for 12 s

Status: fixed

**Found** by a developer (a model), in the test for [stopping guards](N761-stopping-guards-passed-over.md).

**Cause.** A handshake that is being answered holds back the next dial, until 8 s after the last packet that came. Packets still came for the handshake that the guard's last process had begun, though none could finish it.

**Fix.** A follower's handshake holds the next dial back for at most 2 s and 16 round trips from its start. It stays open, and the first to finish is kept.

**What failed.** Waiting less long after the last packet saved 0.35 s, since the packets kept coming.

**Cost.** A follower that moves to a far slower link may make a second handshake beside its first.

**Test.** `five_seconds::a_guard_restarts_in_the_middle_of_a_handshake` in the simulator. Without the fix, 5 of its 30 moments took 12.4 s.
