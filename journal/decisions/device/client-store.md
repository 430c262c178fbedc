# The worker's store

None of these choices was measured against the alternative. [store-encryption.md](store-encryption.md) returns to encryption, with search in mind.

## Several processes on one home
Commands must work while the chat page runs. A daemon that the others talk to needs a socket, a protocol and a story for its absence.
Letting every process do everything is safe, since IDs and cursors make repeats harmless, but would upload a photo twice on a link billed by the byte.
So every process reads mailboxes, and only the holder of a file lock moves the outbox and attachments. The cost is that a frozen holder holds up sends.

## Refused or unknown
A refusal is certain only if no earlier attempt can have been stored, including one made just before a crash. Each attempt is therefore counted
in the transaction before it leaves, and whoever next takes the lock turns open attempts into doubt for good. That is one more fsync for each send.

## Encryption
SQLCipher would hide everything, but needs OpenSSL beside the crypto library already in use. Records are sealed one by one instead, always,
under a key derived from the identity. A passphrase then wraps only the key file, and a flipped bit in a cursor or a queued message is
noticed. It leaves correspondents and sizes readable.

## One label, two files
The audit cut an upload short and sent another file under the same `--id` from a restored device. Parts are named by ID, so the new head was
saved over the old parts and nobody could open it. A labelled message in parts now has half of its ID bound to its content, and the reader
tells a repeat by the other half and the label. The first fix used the label alone, and an existing test showed that it dropped
distinct messages that shared one.
