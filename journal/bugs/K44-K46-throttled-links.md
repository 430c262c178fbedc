# K44 to K46: links that are slow, throttled or reordered

Status: partly fixed

**Found by** a tester of links (a model), on 0.4.0 and real processes. Each showed in three runs of three, and none lost mail. The causes come from reading the code.

| | The link | How it showed | Cause |
|---|---|---|---|
| K44 | 2G with no UDP, after a fast link | `sync` made over 200 connections and exited with 5. Through a proxy it takes about 12 s | Dials keep the last link's pace until one succeeds, and crowd each other out |
| K45 | UDP at 32 kbit/s, TCP at 4 Mbit/s | 146 s for 700 kB, against 5 s with no UDP | Only a silent QUIC leads to TCP |
| K45 | UDP flows end after 100 kB | Two syncs spent 500 kB and left a file of 300 kB queued | The same, and an onion that is cut starts again at full size |
| K46 | The rate falls in mid-upload | 0.85 to 1.9 MB for a file of 150 kB | The controller remembers its best rate for ten rounds, whatever is lost |
| K46 | Packets are delayed by up to 100 ms at random | 25 to 30 s for 1.5 MB, against 7 s in order | Probably QUIC's fixed thresholds for loss |

**Fix.** See [hostile links](../decisions/link/hostile-links.md).

**Tests.** `reaching::hostile` in the simulator, `hostile` in `swarmpost-net`, and in `regressions/links`: `tcp_on_2g_never_connects`, `throttled_udp_never_tries_tcp`, `capped_flow_stops_upload`, `every_flow_is_cut`, `policer_multiplies_bytes` and `reordering_slows_catch_up`.

**Left.** On a busy machine, `links/reordering_slows_catch_up` failed 2 runs of 16: QUIC took 15 to 17 s in three runs, and 8 to 12 in the rest. [The figures](../decisions/link/hostile-links.md) suggest that the sender holds back. [It did](../decisions/link/live-mail-and-tails.md#reordering-k46), having never learned of the reordering.

**Promises.** What is left of K46 breaks none. L14 promises that mail moves on a link that reorders, and names no time. No new attempt was made in 0.6.0.
