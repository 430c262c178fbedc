# Commands within 100 ms, on a store of 100,000 messages

## Problem
Local commands should answer within 100 ms and the page open within a second, with 100,000 messages, 250 contacts and 20 groups. The store was filled
through a real network (`examples/large_store.rs`), and timed by `browser/timing.js`, on a machine that was busy with other work.

## What the first measurement showed
The store's size was expected to be the trouble, and was not: listing conversations, the slowest local read, took 31 ms, since it reads one message and at most
100 unread rows for each. The worst gap was the same on both stores. `send --timeout 0`, which only seals and queues, took 55 to 64 ms, where other writes took 15 to 28.

Callgrind put over 85% of its 424 million instructions in aws-lc's CPU jitter source, which runs once, before a process's first random number. Every command that
seals or dials paid it.

| `send --timeout 0`, by hyperfine | wall | user CPU |
|---|---:|---:|
| as it was | 37.6 ms | 32.0 ms |
| built with `AWS_LC_SYS_NO_JITTER_ENTROPY=1`, seeding from the operating system | 12.5 ms | 2.7 ms |

That setting is now in `.cargo/config.toml`. On the large store `send --wait` went from 58 to 17 ms, and `sync` from 59 to 26.

## Left as it is
- `doctor` waits for nothing: its time is CPU, for reading all 55 MB of the large store. Checking each row in one pass, instead of looking up and decoding each
  message, and a larger page cache took it from 551 to 240 ms. It could meet the target only by skipping history, and would then call a damaged store sound.
- A passphrase makes `status` take 139 ms, nearly all of it Argon2id. That is over the target, and a cheaper hash would help a thief as much as the owner.
