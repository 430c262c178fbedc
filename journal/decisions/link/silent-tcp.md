# What TCP hides: uploads without acknowledgments, and back-off after a partition

## A worker's upload

### Problem
One run of the audit in many failed: with UDP blocked and a relay unplugged, a 150 kB file was still queued after 30 s. It needed a sender whose own guard was that relay, and a large
file. A directed test took 35.7 s, against the audit's 35.

The kernel does not show TCP's acknowledgments, so the worker heard nothing while it uploaded, and allowed the guard the time of a 16 kbit/s link for the whole onion. The first onion holds two parts, which
makes 33 s. It also took "written" for "arrived". Behind a 32 KiB buffer at 20 kbit/s, a file that needs 16 s took 31, because requests timed out while they were still queued.

### Options
| option | why not |
|---|---|
| a smaller allowance | trades a dead guard for a slow link, and leaves the false "arrived" |
| ask the kernel how much is unacknowledged | differs on each system, sees only as far as a proxy, and a paused guard's kernel acknowledges too |
| **the guard says how many slices it has read** | kept; the others were only reasoned |

A count, and not a list of streams, so that a worker who never reads cannot make the guard hold more. The allowance is now for one 4 KiB batch. On the lab's four links over TCP, one run each,
attempts for each send fell from 1.176 to 1.126, and the p99 send wait on `geo` from 3.8 to 2.3 s. Wire bytes changed by under 2.1%. The audit gained `own_guard_lost`, which
broke 21 checks before and saves every file within 6.4 s now.

The first directed test paused the guard, and passed on the old code: a paused process's kernel takes the whole upload. Only a guard that takes nothing shows the fault.

## A link that is suddenly throttled

The independent check then cut a link from 460 kbit/s to between 20 and 60 while it was open, with no base delay. The round trip that the worker knew was a thousandth of the real one. It
doubted healthy guards, and each dial's handshake made the next silence longer. Each row is nine files that need 20 s each, 180 s in all, under three kinds of queue. Two runs:

| | TCP up: seconds | dials | TCP down: seconds | dials |
|---|---|---|---|---|
| before | 408, 438 | 195, 175 | 467, 436 | 190, 194 |
| a ping goes with the upload, so the round trip includes its queue | 315, 315 | 88, 85 | 443, 412 | 173, 169 |
| and each false alarm doubles the wait, up to 8 times (commit `45147a2`) | 273, 321 | 65, 79 | 402, 386 | 70, 67 |
| or after a false alarm the wait is a follower's (commit `2c7c39e`) | 281, 295 | 81, 71 | 422, 433 | 54, 63 |
| **the ping, and the lesser of its last two samples counts** | 385, 388 | 143, 156 | 405, 440 | 185, 200 |
| almost never doubt, as a bound (one run) | 249 | 32 | 408 | 0 |

The quicker rows all broke promise 2, so most of the gain was given back. I capped the doubling at a follower's wait and thought that safe. But a download is heard until the instant that its guard dies, so
it always meets the worst case: the next check blacked a link out for 2 to 4 s, then silenced its guard, and mail came 5.4 s late. Over TCP it came up to 26 s late, since a ping that
had sat through the blackout was believed until the next, 25 s on. With no memory of false alarms, and no single sample believed, the worst wait in the same episodes is 4.3 s.

A slow link and a dead guard look the same for the first seconds, and the promise decides which to assume. Untried: dial as early as now, but keep the old link until the new one has shown that it is quicker.

Doubling without the ping cut dials and no time. The downloads' cost remains with no dial at all, so it is probably the kernel's resending. Uploads over QUIC gained nothing from any of this.

## Between nodes

A relay was cut off for 7.5 s, and another as it returned. Followers then waited up to 7.2 s, though only one relay was ever away. TCP resends at 0.2, 0.6, 1.4, 3, 6 and 13 s, so the first
relay's connections stayed dead for 6 s after the cut ended. The lab and the simulator release held frames the moment a partition heals, and could not show it.

| option | why not |
|---|---|
| cap the resend timer (`TCP_RTO_MAX_MS`) | needs Linux 6.15 |
| dial a second connection when pulses stop | more code, and an overloaded peer, which is silent too, would answer and lose its queued frames |
| **give a live connection up after 3 s unacknowledged, not 15** | kept; the others were only reasoned |

`one_relay_after_another` went from 10 and 15 late messages to none in three seeds, the worst wait being 3.9 s. The price is that a peer which leaves a full socket unread for 3 s is also cut off.

Paired runs on a busy host, three of each, show no cost under load. In `hot-group` the p99 catch-up was 22.1, 14.5 and 14.3 s before, and 15.4, 16.2 and 13.8 s after. At three times the saturating
load of 11 kB sends, 1.07 to 1.37 times the peak rate was acknowledged before, and 1.06 to 1.21 after.
