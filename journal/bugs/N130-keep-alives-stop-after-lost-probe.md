# After one lost probe, a follower's idle link timed out

Status: fixed

**Found by** the simulator, once other changes had shifted its random draws: `outbox::a_slow_upload_is_never_taken_for_a_lost_one` counted one dial too many.

**Cause.** QUIC's own pings are held back while only probes are unanswered, since the engine sends the next. If the last probe was lost and a pulse then ended the doubt, no next one came. The keep-alives were held back with the rest, and the link ended after 120 s.

**Fix.** Pings are held back for only 25 s after a probe.

**Cost.** None to speak of.

**Test.** That one, unchanged.
