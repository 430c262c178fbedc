# The libraries, parsers and limits that came after 0.4.0

The lock file grew from 383 crates to 463, and 32 are newly used directly. As [before](assumptions.md), what the code relies on was read against the source of the locked version.

## Mismatches, both fixed

| Assumed | True | Fix |
|---|---|---|
| `lopdf` 0.48 fails on a damaged stream, unless it is deflated | ASCII85 stops at a stray byte, LZW at a bad code, and all four small filters at an early end mark. Each gives what came before as a success, so the PDF was called free of locations | Each stream is checked to its end first. All six damaged samples had passed |
| `tokio-socks` 0.5 takes the logins that `hyper-util` did | It refuses an empty user or password, so `socks5://ann@proxy` reached nothing. 0.4.0 offered that login | The empty half is sent as `-`. Sending no login would have cost Tor's users their separate circuits. A proxy that insists on an empty password still fails |

## What held

| Library | Relied on |
|---|---|
| `sqlite-wasm-vfs`, `rsqlite-vfs` | A fresh connection sees no reserved lock, so a hot journal is rolled back. `sync` flushes. `rename` moves no journal, and the code removes that first |
| `lopdf` | Nesting stops at 100. Its limit on output holds while it decodes |
| `zip`, `tar`, `cfb` | An entry's checksum is checked; raw entries are not interpreted; loops and shared sectors are refused |
| `dimpl`, `sctp-proto` | Queues are bounded, and the code drains DTLS's ten packets after each. Data past the receive window is dropped, unless it fills a gap |
| `ciborium` | Nesting stops at 256. Borrowed strings and bytes fail past 4 KiB, and no type asks for one |
| `csv`, `encoding_rs` | The parser never fails, so the code looks for an open quote itself. A byte-order mark overrules the named encoding |
| `prometheus-client`, `maud` | Both escape values, and no page uses `PreEscaped` |
| `tracing-appender`, `sd-notify` | A full queue drops lines. Without systemd's socket nothing happens. An abstract socket, as some containers give, is not understood |
| `open` | Success means only that a launcher started, so the link is printed anyway |

Only the calling code was read for `interprocess`, `close_fds`, `is`, `p256`, `encoding_rs_io`, `sqlite-wasm-rs` and jemalloc. `crc`, `procfs`, the bindings to JavaScript and the crates for Windows were not read.

## Licences and advisories
`cargo deny` 0.19 passes licences, bans and sources. It could not reach the advisories' database. [Dependencies](../../docs/reference/dependencies.md#advisories) says what was read in a stored copy.

## Parsers
Documents, data channels, spreadsheets, locks, books, staff's notices, backups and devices' changes had targets. These four did not.

| target | input | runs in 2 minutes |
|---|---|---|
| `chains` | Each connection of a chain, at a guard and at a worker | 1,433,000 |
| `parities` | Datagrams at a worker's port | 1,721,000 |
| `operator_facts` | A stored fact, and any signed decisions | 837,000 |
| `core_calls` | Requests by name, as the page makes them | 198,000 |

`documents` and `data_channels` also ran for two minutes, and the other 23 targets for 45 s, at a load average of 300. None failed. That is shallow: the four in the simulator tried under 500 inputs each.
The facts in a worker's list and mirrors' letters got targets for 0.6.0, which have run only on seeded damage. Two inputs have none, since the project parses nothing in them: the owner's greeting is a bounded frame that `ciborium` reads, and the header of a WebTransport stream is compared with three fixed bytes.

## Limits
Of some 75 new bounds on sizes and counts, most only size a queue or a search. These refuse what a person gives.

| limit | was stated | was tested |
|---|---|---|
| 65,535 staff; 1,000 bytes of a search; a document's depth and bytes | yes | yes |
| 5,000 teams, and 100 for one person; 100 MiB in one `send` | yes | no |
| a site's name; 12 sign-outs without the phrase | no | yes |
| a spreadsheet's size, IDs and names; a line of `--json-lines`; the page's drafts | no | no |

All are now both, and each held. The bounds on a backlog's marks (48 slices, 4,096 items) and on a stranger at the owner's socket (4 KiB) are named by no test.
The vectors for claims and dates were made in Python, with other libraries, and matched at once. The page had not said how a claim's hash is made, and now does.
