# A lab that tells the truth

Rooflines of the catch-up showed four ways in which the lab misled. Commit `cc96e2a` is 0.2.0 with all four mended, for paired runs.

## TCP

The old model kept the link's queue full, and resent a lost segment behind 128 new ones. Workers who fell to TCP took 2.2 times their floor, and their sends waited for minutes.

| way | why not |
|---|---|
| shape the kernel's TCP with `tc` or a TUN device | needs privileges, and a device or a class for each of 60,000 workers |
| model Reno or CUBIC | the product asks the kernel for BBR, and those would take 3% loss for congestion |
| model BBR, selective acknowledgments, tail probes and timeouts | chosen |

On a simulated clock a long download takes under 1.25 times its floor on `edge`, on `geo` and at 100 Mbit/s. The longest stall in 300 kB on `edge` is under 3 s at the median, and over 6 s in the old
model, which stays as `tcp = "harsh"`. The model was not compared with a real kernel. In `homecoming-small`, a send during a catch-up now has a p99 of about 7 s on `edge` and 26 s on the cell, where the
old lab gave 58 and 150 s. The groups changed too, so that is not TCP's share alone.

## Groups

They were the shared-key mailboxes of 0.1.0, so no scenario had ever read a record.

| way to give members their keys | why not |
|---|---|
| real invitations | they are mail, which would stand in the history. 20,000 of them also take minutes |
| a door in the product that takes keys | the baseline would no longer be 0.2.0, and the state might be one that no device reaches |
| put each worker's list in its swarm, and have the device restore from it | chosen: it needs no change to the product |

The lab answers the restoring device's requests from records that it has fetched, so the device does not go online, and learns nothing of guards or of its link. A record is sealed with fresh randomness, so
processes cannot each derive it from the seed: one puts it, and the others fetch it.

A device tells of no delivery for its own post, while the old groups gave it one. The lab writes that line when the cursor passes the post, so that histories keep their meaning.

## Backlogs

Each of at most 32 loaders was a whole client, which waited a round trip for each message to a mailbox: 11,700 messages took 365 rounds. Now the lab seals for any sender, and sends one item to an onion.

- A mailbox's senders are its live correspondents first, so `correspondents` bounds both and is met exactly.
- One device's messages must stay in order. So a sender gets more devices, until none has over 40 messages for one mailbox.
- Turning the delay between hosts off while loading would be faster still. It was not tried: nodes would begin the run with wrong estimates of their peers.
- An acknowledgment carries no position. The lab reads each mailbox back, and dates each one no earlier than those before it. Before, "the newest 50" could be 31 places off.

The 67,000 messages of `homecoming-fast` now take 32 to 46 s on five machines, where one machine took three minutes. The 148,000 of `homecoming-real` take about 45 s, with its groups. The 420,000 of `homecoming-text` still take 80 s or more on four.

## Cores

With a waking crowd on the same cores, the newest 50 of `homecoming-real` were published as 7.3 / 15.5 s. With the crowd kept off a few cores, and with seven machines in place of five, they are 4.3 s, and 8.4 to 9.6 s at p99, now with real groups.

The old warning fired only when a process had no idle time for 3 s, and named no class. Now a task in each process times its own turns. The threshold of 25 ms is judgement.

A waking client with ten messages and six groups has a flat profile:

| | share of the CPU |
|---|---|
| public-key work: onions, heads, signatures and handshakes | 23% |
| other cryptography | 8% |
| SQLite | 22%, of which a third compiles statements, nearly all once for each client |
| the kernel | 12% |
| allocating and copying | 10% |
| the rest: the engine, QUIC, tokio and the link | 25% |

What could plainly be saved in the product is small: 2% by caching `BEGIN` and `COMMIT`, and 1.5% by not deriving a group's read key for each page. Neither was built.

One cost was the lab's own. quinn's socket probes the kernel's offloads as it opens, and Linux then rewrites its code on every core. That took 10% of a crowd's CPU, so the lab uses plain sockets.
