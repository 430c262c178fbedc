# Followers: noticing a dead hop in five seconds, on 40 kB an hour

## Problem
The audit holds `fetch --follow` to the five seconds of promise 2. After a power cut, a follower showed mail up to 45 s late: its guard had died without
a word, and the worker's keep-alive went only every 25 s. Reading on, a silent middle or member took 14 s. The audit's limit was for a while raised
to 45 s, which was wrong, and was put back.

If a guard can die silently and forget its workers, some packet must cross the link every five seconds. An idle hour may cost 40 kB, so that packet may have 44 bytes, of
which IPv4 and UDP take 28.

## Options
Only the last was built. The others' figures are arithmetic from a measured 121 bytes for a QUIC ping and its acknowledgment.

| option | an idle hour | what it misses |
|---|---|---|
| QUIC keep-alive every 4 s | 109 kB | |
| the same, only after recent mail | 17 kB | the idle follower, who is the usual one. It would have passed the audit as it then was, whose followers are busy |
| an idle TCP connection beside QUIC, whose reset tells of a crash | about 30 kB | power cuts, pauses and partitions. It too would have passed, since the audit's power cut is a `kill -9` |
| a second guard reports the first one's death | 34 kB | both dying together; and it doubles every relay's links |
| a restarted guard calls its old workers | 17 kB | it would have to store their addresses |
| **a one-byte datagram from the guard, never acknowledged; the worker probes when one is missing** | 35 kB, measured | |

The smallest QUIC packet is 49 bytes with its headers, and must be acknowledged to be of any use, so the pulse travels beside QUIC. A forged pulse can only hide a
dead guard from someone whose link the forger could block anyway.

A missing pulse does not start a dial, which costs 7 kB: at 1% loss that would be 63 kB an hour. The probe costs 0.1 kB, and in an emulated hour on each
kind of link no probe went unanswered for three round trips.

The price is twice the idle bytes, and a radio that never sleeps. A link with no stream open gets no pulses, so polling costs what it did. Over IPv6 the same packets come to
about 57 kB, and over TCP, which acknowledges everything, the worker simply probes.

## What the audit found next
The audit was then given idle followers, and faults that stay. Each of these failed it, and was fixed in the client.

| fault | what happened | fix | late by, before and after |
|---|---|---|---|
| a guard reaches workers but no node | its receipts and errors counted as signs of life, so it was never left | only a frame that a middle sealed clears a lost middle | 19 of 42 not shown in 90 s; all in 4.3 s |
| the same | work that had backed off on the old guard still waited on the new one | a new link makes it due | 5.3 s; 4.3 s |
| a middle reaches no member | its prompt errors beat the spare route, and retries drew it again | a retry starts with another middle | 9.0 s; 3.6 s |
| the worker's UDP is blocked one way | pulses kept coming from a guard that could send nothing more | no pulse while data is unacknowledged | 70 s; passes |

The last was caused by the pulses themselves: a sign of life that needs no answer proves only one direction.

## Wrong guesses
- That any three timeouts with nothing from beyond the guard should count against it. An overloaded swarm looks the same, and every worker would have added a handshake to the
  overload. Only the guard's own word that it lost a middle counts.
- That one wait would do for a guard that reaches no middle. With both middles of a small network down, a worker swapped guards 59 times in 20 minutes. The wait now
  doubles to three minutes.
- That any relay may replace a guard that reaches no middle. With six relays of eight dead, the worker made its last live middle a guard, and had no path left (one simulated seed
  in 300). Now only a middle that the guard has failed to reach may replace it, since reaching that one nearly proves the guard to be at fault.
- That it quite proves it. A review showed that a middle which has just restarted passes the same test (2 seeds in 20). The stranded guard is now the one replaced, so it can stand in as a
  middle. The same review found a guard that died while stranded holding its worker for over two minutes, since the rule outlived the guard's last word.

The test for that found an older bug. A second unacknowledged onion shortens the wait for a silent guard, and could move it into the past just after the worker had looked. No timer was then
set, and a client with nothing else to wake it sat until the transport gave up, two minutes later.

## Left alone
With four relays, a worker whose two middles are both down waits, though its other guard could carry the mail. Using a guard as a middle would weaken the choice of paths for
the sake of a network that a fifth relay cures.
