# The onion format

## The problem

Each request must cross two relays without either learning both ends, on links as slow as 20 kbit/s. Three targets pull
against each other: a 200-byte send in 1,000 bytes both ways, a p99 send wait near one second while 2% of hops fail, and 230 µs
of CPU for a send over all nodes.

## Options

Figures for Sphinx, HPKE and the retry model come from studies made before this code; sizes are this code's.

| Option | Cost | Outcome |
|---|---|---|
| Sphinx packets | 103 µs a hop, 365 bytes of header, fixed sizes | Not built: two hops alone would use the CPU budget |
| Circuits kept open, as in Tor | No public-key work for each request | Not built: a circuit links all of a worker's requests at the middle, and opening one costs round trips |
| Nested HPKE over the whole payload | 39 µs a hop | Not built: a second route needs a second copy of the body on the bad link |
| HPKE headers that carry seeds, and one shared payload | 39 µs a hop, 134 bytes a route, 32 bytes of tags | Chosen |

The retry model gave a p99 of 1.73 s on `geo` when the guard fails over, against 2.21 s when the worker does. That needs a
payload that does not depend on the route, which decided it.

## Details that took thought

- **Who applies the middle's layer.** The first sketch had the middle *add* a stream cipher, with the key passed to the member.
  That also frees the payload from the route, but the member could then recompute the very bytes that the guard saw. Now the worker adds
  both layers and every route carries the same two seeds, so guard and member share no bytes.
- **AEAD at the middle, not a bare stream cipher.** It costs 16 bytes, and stops a guard from marking a payload for a member to spot.
- **Replies as a byte stream.** Padding each page would waste about 2% of a backlog on top of the padding of stored messages.
  Cutting a stream into frames of exactly a padded size pads only the last. A test holds the overhead on 2 MB below 1%.
- **Credit comes from the guard.** Credit from the worker costs uplink bytes and a bad-link round trip, and lets a worker
  make its guard buffer as much as it likes. The guard already knows how fast the link drains.
- **Salts instead of a synced replay record.** An fsync for each onion would make replay rejection exact across power cuts.
  A salt from each hop makes a forgotten replay harmless to the ciphers for 32 bytes, which fit in an acknowledgment's padding.
- **The owner's proof names the headers.** Signing the seed would have let one member reuse the proof at another for ever.
- **Keys age by running time.** With the wall clock, one jump of 28 days would erase both of a node's keys.

## What it costs

A refusal is certain only if no spare route left the guard, and the worker takes the guard's word for that. A guard that lies
could deliver a message that its sender was told had been refused. It cannot lose, change or duplicate one.
