# How the lab makes its faults and spans machines

## Power loss on a real file system

The lab has to tell a `kill`, which keeps the page cache, from a `power-loss`, which does not, on ordinary files and
without root. Three ways were considered; only the last was built.

| way | why not |
|---|---|
| buffer writes in the node until it syncs | a plain kill would lose them too, while the watermark still vouched for the disk: a state that life cannot produce |
| a FUSE file system or a device-mapper target | needs privileges that a test run should not, and a mount for each of hundreds of nodes |
| write through, and keep what would undo each unsynced change | chosen |

Names are kept as a shadow tree of hard links, updated at each folder sync, so a deleted file's bytes stay alive until the
deletion is durable. Contents are an undo journal in the page cache, which outlives a kill, so a power loss after a kill
and a restart still drops the first process's unsynced writes. It costs an extra `fstat` and `write` for each write, and is
switched on only in scenarios that have a power loss.

The index's library writes past the disk seam. Keeping its files would keep unsynced writes, so they are deleted whole. That
makes recovery slower than in life, and never tests an index that is ahead of its log.

## Partitions

Dropping single frames would break the seam's promise that a connection has no gaps, and so would test a network that
TCP never presents. A partition holds frames instead, and resets the connection after 15 s, the user timeout on the real
sockets. It is kept wholly by the nodes inside it, both ways. That is what lets a machine apply it without telling any other.

## No machine gives orders

A coordinator that picks targets and tells machines what to kill would be simpler to keep consistent, but it is a remote
control, and a partition would stop the faults just when they matter. Instead every pick is a seeded ranking over the plan and the
signed map, so machines agree without speaking. The price is that, across machines, `leader` is the map's preferred
leader and not the observed one.

A fixed start time alone cannot end a run: the final drain must start five seconds after the last acknowledgment anywhere.
So the checker returns a tally of which stages all processes have passed. One machine uses the same path, over loopback, so
the many-machine code runs in every test.

`unreachable` windows need every member's state, and a swarm's members are on different machines. Each machine reports
its own nodes' outages, and the checker works the windows out at the end from those and the map's history.

## An attachment that expires on the way

The history does not say when a client gave an attachment up, so the checker has to decide whether it had the time.

| excuse it if it expired | why not |
|---|---|
| never | `blackout.toml` has 40 kB attachments that live for 12 s, on links that need 8 s for each |
| by the end of the run | under a short retention that is nearly all of them, so a client that dropped every one would pass |
| before the client gave it up | a client that never asked until the final drain would pass |
| before the link's floor had passed | no real client meets the floor, with loss, a failed hop and other downloads |
| before 5 s, four round trips and twice the link time had passed, counting only time in which it could fetch | chosen |

The 5 s and the factor of two are judgement, not measurement. A fault on a relay stops that clock for 5 s only, unless it leaves the
reader no path: to stop it for the whole fault would pass a client that never went round a dead relay.

## What went wrong

- Worker processes got the run's start time as a JSON float. In some runs its last bit changed on the way, their
  fingerprint of the run differed, and the checker turned them away until the run timed out. The first two runs happened not to
  hit it. They now get it in the binary codec.
- `capacity` first treated any dropped request as a wrong answer. The replay filter has a false alarm for about one onion in 100,000, so a
  read-back failed on a reset. The first answer, to allow one drop in a thousand, was some twenty times too loose: 8 s at saturation has about
  18 in 330,000. Resets are now matched with the nodes' replay counters, and those with the documented rate.
- Its read-back retried `Busy` for ever, and hung for ten minutes against a build whose relays leaked a stream for each
  request. It now has a limit of a minute.
- A scenario with a retention of 12 s and resends gave 244 violations. Those that were examined were the checker's: an ID that is resent after
  it has expired stands at two positions, and an attachment can expire while it downloads. One was also a
  real gap: a reader that had lost an attachment that way ignored its resend. The scenario is kept as `blackout.toml`.
- `hot-group` first showed a p99 catch-up of 52 s with the driver only 0.14 s late, on 32 cores that other work had loaded to 85. The
  guess was that the eight relays were the limit. A shortened storm on a quieter machine was over in about 11 s, and showed a relay using
  7 s of CPU and a worker process 11 s, about 40% of it checking signatures for its 830 clients. So lateness alone misses a saturated
  driver, and the report now notes when a worker process had no idle time.
- Arrivals were drawn at the product of all bursts and then thinned. That is right for one burst. For the five in `fleet-ramp` it
  was 58,800 times the base rate where 20 would do.
- A drawn scenario stopped two members of a swarm of six for good, and rebooted a third. Its mailboxes could not be drained. That is the rule for
  suspect members, not a bug: the swarm waits for `replace_after`, and a scenario that does this must shorten it.
- With `correspondents` set, a busy mailbox had one place left for the senders of its backlog, and that one loader took twelve minutes over 2,500 messages. Places are now kept for the backlog.
