# What the code assumes of its libraries and the file system

Each assumption was read against the source of the locked version: raft 0.7.0, quinn 0.11.12 with quinn-proto 0.11.19, rustls 0.23.49,
fjall 3.1.13 with lsm-tree 3.1.10, and SQLite 3.55.0. The file system was judged by what POSIX and Linux promise, not by experiment. No
mismatch was found that loses acknowledged mail. Three could lose a queued message.

## Mismatches, all fixed

| Assumed | True | Fix |
|---|---|---|
| Nobody has the store open during `repair` | Nothing checked. A chat page left open would go on queueing into the renamed file, which is never sent | An open store holds a shared lock on its home, and a rebuild needs it alone |
| A file synced with its folder is durable | Not if the folder is new and its parent was never synced. That was so for a worker's home and for node and operator keys | The parents of new folders are synced. Not tested, since these paths do not go through the breakable disk |
| `synchronous = FULL` reaches the disk | On macOS SQLite also needs `fullfsync`, which is off by default | It is set. Not tested: there was no Mac |
| `BytesMut::advance` frees what it passes | The whole buffer stays while any of it is left, so a stalled reader kept a window's worth, not 48 KiB. With over 2,000 of them a member peaked at 583 MiB | The rest is copied out when credit runs out: 96 MiB |
| Closing a slow reader's link frees its replies | The link stayed for 10 s to deliver its last notice, with all of them. The first test missed it, because readers that stopped reading also stopped asking. With all 4,096 asking, a guard peaked at 1,250 MiB | They are dropped at the close: 900 MiB |
| A guard holds at most 64 KiB before the hello | That counted what it had read. quinn holds a whole receive window behind a gap, and up to 32 KiB of spare packet for each stream: by arithmetic, 7 MiB for each of 4,096 strangers | 64 KiB and 16 streams until the welcome, which is about 0.6 MiB |
| Whoever passes the TLS handshake is entitled to speak | It proves a key. A stranger could have the directory buffer 1 MiB on each of 4,096 connections, and an admitted relay could speak Raft to a storage node | 1 KiB for anyone but the operator; each frame is checked against its sender's role |

## raft

- `become_leader` asserts that the whole log is persisted. Campaigns start, and votes are counted, only when `is_all_synced`.
- `commit_to`, `maybe_append` and `restore` panic on an index past the log, a conflict below the commit index and a snapshot below it. Each
  caller checks first, and heartbeats give the library no commit index.
- The library commits inside `step`, `on_persist_entries` and `post_conf_change`, counting suspects. `call` puts the index back before any
  message is passed on, and appends take their commit index afterwards.
- `LogTemporarilyUnavailable` makes `maybe_send_append` send nothing, and does not start a snapshot.
- `maybe_persist` trusts an index and a term. If an entry is cut and the same one written again during one fsync, `persisted` runs ahead.
  That is harmless here: acknowledgments and votes wait for their own write's ticket.

## quinn and rustls

- A dropped `SendStream` is finished, not reset, so half an onion would look whole to QUIC. Cancelling resets first, and frames carry a length.
- `write_chunks` and `read_chunk` are polled once and dropped, which relies on their being cancel-safe.
- A stream with over 1,024 separate runs of bytes closes the connection. Adjacent packets are merged, and a 2 MiB window of full packets has at most 750 gaps.
- rustls changes TLS 1.3 keys by itself before AES-GCM's limit, so a peer link may last for ever. It bounds a handshake message at 64 KiB, and
  requires a client's key by default once a verifier is set.

## fjall

- An ingestion becomes visible, whole, when the `current` file is replaced. The list of tables and the folder are synced first.
- It panics on keys out of order, so batches are sorted. A failed merge poisons the database, which `revive` tests for with `persist`.
- The index takes only entries that are committed and fsynced locally, and is checked against the log at a start. So none of this can lose mail.

## SQLite and the file system

- In WAL mode with `synchronous = FULL` each commit syncs the log, and a new log's folder is synced too.
- Closing any handle on `mail.db` drops the process's POSIX locks on it. The one other handle is closed after the connection.
- A failed fsync may leave pages marked clean. The log never tries again: it is reopened, rewrites its unsynced tail, and is a suspect.
- A bad sector fails the read of its whole 4 KiB page with `EIO`, and so does a write to part of that page. The disk in memory does the same.
  No real failing disk was tried.
- A name is durable only once its folder is synced. The log syncs segments, then the folder, then renames the base, syncs again, and only then deletes.

## Left as they are

- WAL needs shared memory, so a home on a network file system is not safe for two processes. Nothing checks.
- Only a rebuild is kept from an open store. Deleting or replacing `mail.db` by hand is not.
