# Python: a wheel around the program

Integrators write Python, and each had to parse JSON lines, drain two pipes and read exit codes. The last is easy to get wrong: a batch that exits with 2 has queued all its other lines, and a killed `send` may have been saved.

## Options

| | for | against |
|---|---|---|
| PyO3 over `Handle` | An earlier trial's wheel installed and sent. No process for each call | One more Rust build for each system, and in CI. A `Handle` still needs the program, to start an owner |
| The owner's socket, from Python | No process for each call | The proof of the key, packing, and restarting a dead owner would be written twice |
| uniffi | Other languages too | Its licence is not in `deny.toml` |
| **The command line's JSON** | Versioned and documented. Tokens, repeats and outcomes stay in Rust. One wheel serves every Python from 3.11 | A process for each call. Recipients are on its command line |

Only the last was built here, so the others have no timings. It would be worth revisiting if single sends mattered more than batches.

## Timings

The dev profile, against 22 nodes on loopback, at a load average of 207 on 32 cores. They are upper bounds, and from one run.

| | |
|---|---:|
| `send`, until saved (median of 11) | 136 ms |
| `send`, only queued (median of 11) | 62 ms |
| `send_many` of 20,000, until saved | 20 s, or 1 ms each |
| `fetch` of those | 13 s |
| `fetch` again, from the store | 2.2 s |
| Sending 20,000 to a consumer that is killed six times on the way | 23 and 26 s |
| `python/check`, whole | 77 s |

## What the layer decides

- A program that is killed or crashes gives `OutcomeUnknown`. Every send gets its ID in Python, so that the error can carry it even then.
- A batch with a bad line exits with 2, which hides that others are unsaved. The layer reads the totals, and the doubt wins.
- Texts go by standard input. `--` would make `-` a text, so a space before the recipient keeps a contact called `--wait` from being an option.
- `follow` yields previews. Leaving them out would lose the text of a message whose file is lost.

Ignoring the token (4,777 distinct of 20,000), calling a crash refused, letting the bad line win, and leaving out the space each failed a test.
A wrong guess: that a file's name arrives as it was. A leading `-` is taken off.

## Left

`Refused` is tested only with a stand-in program. The check wraps the dev build: no wheel of `dist/build`'s own programs has been installed, and their platform tags are untried. There is no `asyncio` interface.
