# What a version of the map costs each node

## The problem

On 2,000 nodes, a join or a leave of 30 nearly doubled everybody's median send for 25 s. A version is about 300 bytes, and one comes each
second while shards move. Yet each node cloned, encoded and hashed the whole map, copied it twice more to compare it, rebuilt its peers
and all 4,096 plans, and wrote 400 kB every 2 s. Neighbours on a host did so at the same instant.

`cargo run --release -p swarmpost-node --example map_version` plays 120 such versions to a real middle and a real member.
The figures below are its thread CPU time, from runs in turn on a very busy machine, so they vary by a factor of two.

## The floor

Two Ed25519 checks and BLAKE3 over 400 kB: about 0.2 ms, of which each is half. The hash is not in proportion to the change, and only a new signed
statement could make it so.

## Options

Only the last was built.

| Option | Gains | Costs |
|---|---|---|
| Fewer versions | in proportion | Each step of a move waits for a version, so moves take that much longer |
| Sign the root of a tree | the hash, 0.1 ms | Every version needs two signatures until the last worker of 0.4.0 is gone |
| Tables that are copied on writing, each with its encoding | all but 0.5 ms, by arithmetic | A move still clones and encodes all plans, and the tables' type changes for every user |
| Patch in place, and keep the signed bytes in pages of 64 rows | all but the floor | 400 kB for each node, and a way back after a bad signature |

The encoding was dear, and the hash was not. So the statement stays, byte for byte, and no format changes.
The pages are also the way back: a refused update is undone by decoding them, which costs about what every update did before.

## Step by step

| | middle, ms | member, ms |
|---|---|---|
| 0.4.0 | 5.3 to 8.0 | 5.9 to 10.4 |
| In place; `News` of what was touched, for the spare copy, the peers and the plans; later writes | 0.7 to 2.2 | 0.4 to 1.2 |

Its parts were not timed apart.

A move that a node has no part in is now written 15 ms later for each node of the fleet, which is 30 s at 2,000. A file of patches would have kept the 2 s,
at the price of a format that every reader of `map` must know. The members of a moving shard and the directory write as before, and anything that
the operator decides is written at once.

## Left

- A version that admits a node, or changes an annex, still rebuilds the peers and writes both copies. It is not in the benchmark.
- The directory still makes each version from the whole: 21 million instructions in `Network::next`, once for the fleet. A worker still clones its map.
- No fleet was run, so the send wait through a join is not known.

## The cheap ones

| change | alone |
|---|---|
| An onion key keeps its public half, and opens by RFC 9180 from AWS-LC's X25519, HKDF and AES-GCM | 28.0 µs to 21.5 for a header, the least of 3,000. X25519 alone is 18.8 |
| Rarer file checks | Not done. They are 50 calls a second, about 2% of an idle node by arithmetic, and a deleted log would be noticed later |
| One timer | Not done. The replicas and the member already share `next_tick` |

## Links, scans and LTO

Every relay kept a link to every node, though a guard passes onions only to middles. A guard now keeps the middles, and a middle keeps the guards and the storage.
Dropping all the rest would have broken the soundings: a guard would judge a site by its one middle, or call a site with none silent.
So each relay also keeps twelve others in each site. In the agent's test, with 400 nodes of which 31 are middles, a guard's links fall from 398 to 43.

Without the two scans, a version costs a middle 0.4 to 1.0 ms, and a member 0.4 to 0.7.

Each version also had every node make its whole report 20 times a second for 3 s, in case it had news. The benchmark, with one turn for each version, could not show that.
Now only a moving shard's members do. That saves others 19 wakings and reports a second while shards move, by arithmetic.

LTO alone: nothing that this benchmark can tell, whose work is mostly assembly: medians of seven, 0.52 and 0.50 ms to 0.49 and 0.50. A prototype on 0.4.0 gave 0.90 to 0.93 of a send's CPU.
It is not in the release profile: with one codegen unit, a clean build on 32 cores took 520 s, against 124 for 0.4.0.
