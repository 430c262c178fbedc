# What a saturated node spends

## The problem

A saturated 2 KiB send cost 317 µs over all nodes, against a floor near 100, and the swarm only matched NATS JetStream.

## Where it goes

One profile of `swarmpost-lab capacity --bytes 2048`, on a busy EPYC machine. Members were 71% of all nodes' CPU, and relays 29%.

| cause | members, % | relays, % |
|---|---|---|
| fsyncs, and waking their threads | 25 | |
| writing files, and checking that they are the same files | 13 | |
| X25519 | 10 | 23 |
| allocating, copying and page faults | 14 | 10 |
| replica and log | 10 | |
| ledger and index | 9 | |
| QUIC and UDP | | 28 |
| TLS, TCP and links | 7 | 13 |

No function but X25519 and `memmove` has over 1.2%.
