# The store's encryption, with search in mind

## Problem
Search has to answer in 100 ms on a million messages, and the store holds no plaintext. Changing how rows are encrypted is a migration of everything, so the
choice had to be made before search is built.

## Options
A million texts of 30 words, from a Zipf-like 50,000; the time to the newest 50 hits. One run, dev profile, warm cache, on a 32-core machine at a load of about 90, so
trust only the orders of magnitude. The program is `crates/worker/swarmpost-store/examples/search_designs.rs` in commit `08a65e1`.

| | index | common word | rare word | one hit | what a thief without the passphrase learns |
|---|---:|---:|---:|---:|---|
| Open every row | none | 0.8 ms | 417 ms | 991 ms | nothing new |
| **A sealed Bloom filter for each 256 rows** | 16 MB | 0.5 ms | 28 ms | 46 ms | nothing new |
| FTS5 over hashed words | 43 MB | 0.6 ms | 0.2 ms | 0.2 ms | which messages share each word |
| FTS5 in a wholly encrypted file | not built | | | | only its size |

## Choice
Rows stay sealed one by one, under the released key. Hashed words are fastest, but their frequencies give away much of the text, and anyone can send a worker a known
message to label them. Encrypting the file hides the most, but SQLCipher needs a second crypto library, a browser needs another build again, and salvage reads pages
without SQLite's help.

Filters are derived from the rows, so they can be added as a new table, and rebuilt after damage or when the folding of letters changes. No existing row changes.

## Not known
The experiment matched whole words. Scripts without spaces need n-grams, which make filters several times larger, and 46 ms leaves a factor of two.
Correspondents and sizes remain readable, as before.
