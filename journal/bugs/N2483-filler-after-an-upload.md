# TCP was timed with 9 kB of filler after an upload had ended

Status: fixed

**Found by** the simulator's `a_slow_upload_is_never_taken_for_a_lost_one`, once other fixes had moved its draws. One of its 64 uploads took 415 kB, against a limit of 412.

**Cause.** That link lost 16% of its packets, where 10% is usual, which explains most of the excess. The rest was a race against TCP that began as the upload's queue drained. Its first two steps met no queue, so TCP looked promising, and the filler went out 5 s after the last full packet. On that link it takes nearly 4 s.

The first guess was [N2432](N2432-long-round-trip-behind-a-proxy.md)'s handshakes that outlive their dial. Stopping them changed not one byte.

**Fix.** A race ends after its handshake if no full packet has crossed for two of the transfer's round trips.

**Cost.** A transfer that stalls at that moment waits for the next race.

**Test.** That one, unchanged. Its limit is still near enough to the link's own tail that [other draws can fail it](N1921-lost-packet-costs-a-tcp-sender-its-guard.md).
