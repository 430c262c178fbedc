# Reshaping the client

## Problem
`Tx` had 195 methods and was the SQL, the cryptography, the group protocol and the public API at once. `Message` and `Manifest` were serialised on the
wire and in every row, so one new field broke every store. The store knew one upgrade. Compression, previews, receipts and a web app all had to go on top.

## What was done
| crate | holds | must not know |
|---|---|---|
| `envelope` | content, packing, parts, and each version's bytes | how items travel or rest |
| `store` | tables, the types that it seals, migrations, copying intact rows | envelopes, paths |
| `mail` | taking in, composing, budgets, mending; the API's types | sockets, files, clocks |
| `engine` | requests and retries, over sealed items | envelopes |
| `client` | the runtime, the folder, reading a wreck's pages | |

The moves changed no behaviour. The split of the store did: it landed with both new formats in `39063d0`, because splitting the types without changing their
encoding would have meant writing each conversion twice.

## Choices
None of these was built both ways.

- **`Tx` stays the public handle.** Released programs call `client.write(|tx| …)`, and acting on a message in the transaction that marks it is what makes a bot
  exactly-once. What only the engine needs moved behind `outgoing()`, `incoming()` and `downloading()`.
- **Heads are sealed on sending, and parts on queueing.** Sealing parts late would let a post follow a change of keys, but it need not: their key is only in the
  head, and comes from the conversation and not the mailbox. So a half-sent file of version 1 carries over with its parts untouched.
- **Parts keep their own padding.** Their key comes from the plaintext's hash and their nonce is the index. Padding the same plaintext differently would put two
  messages under one key and nonce, which gives away GCM's authentication key. For the same reason a labelled ID now hashes the packed bytes.
- **A migration compares definitions.** Only a table whose definition changed is copied, so gigabytes of parts are not. Its rows are checked first, since a copy
  gets a fresh checksum and would hide damage for good.
- **Salvage builds the wreck's own version, then migrates.** The header may be gone, so the version is the newest whose own tables vouch for any row.
- **The outbox's second copy is content.** It used to be ciphertext, so losing a record left a message that only its recipient could read, and a second repair lost it.
  Now either copy remakes the other.
- **The signature comes first in a letter, and covers the padding.** A reader can then check a letter of a kind that it does not know, with no length field.

A store of 100,000 messages, made by 0.1.0's `large_store` example, upgraded in 5.1 s and 73 MB of memory, and grew from 55 to 62 MB (one run, dev profile, load above 100 on 32 cores).
Six copies were killed 0.2 to 3 s into it, and each then opened whole.

## Wrong guesses
- The last of those kills came between the migration and the rewrite that lets a store shrink, which was then never tried again. It now is, whenever 4 MiB lie unused.
- A page that overlapped the stored cursor was skipped by number. Once a swarm can go back, two processes can be in two histories, and that skips new mail while
  leaving a valid cursor. Every item is now judged by its ID.
- A refused file was first tried one part at a time, until any part was saved. The test still saw 633 kB in one sync: parts that had been in flight at the first refusal
  turned out to be stored, and each reopened the flood. Now, after a refusal, as many parts go as have been newly saved, plus one.

## Left as it was
The sender has its own loop, since it keeps two attempts open. The tables of contacts and groups are defined in `store`, but their SQL is in `mail`.
