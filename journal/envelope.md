# The envelope: every byte against a 384-byte step

## Problem
Four messages in five are under 400 bytes, links can be 20 kbit/s, and stored bodies are padded in steps of 128 bytes. The aim was
for a 200-byte text to seal into 384 bytes, which leaves 184 for everything else. HPKE takes 48 of them, the sender's key 32 and
the signature 64, so the fields had to fit in 40.

## Options
These are counts of bytes, not timings.

| choice | cost | taken |
|---|---|---|
| One Ed25519 key, converted to X25519 for opening | a 62-character address; 32 bytes name the sender and say where to reply | yes |
| Separate signing and sealing keys | 32 more bytes in every message, and a 113-character address | no |
| Version and suite in one byte; the key epoch inside the ciphertext | 1 clear byte, the same for a person and a group | yes |
| Group posts by HPKE to the group's key | 48 bytes, and an X25519 operation for each of 20,000 readers | no |
| Group posts under a shared key, with AES-GCM-SIV and the ID as nonce | 16 bytes | yes |
| A second signature on each post, by a write key that readers need not hold | 64 more bytes: a 200-byte post would take 512 | no |

Without that second signature a group has no read-only members: whoever can open posts can write them. The sender's own signature
still says who did. GCM-SIV rather than GCM, because the same ID can be sealed twice with different contents, after a restore.

The result is 221 bytes of text in 384 to a person, and 253 to a group; a test holds both figures.

## Parts
A random key for each attachment is the obvious choice, and is wrong here. A sender who runs `send --id` again from a restored device
would seal new parts under a new key, the swarm would keep the parts it already had under those names, and the message could
never be opened. The key is instead derived from the sender's secret, the mailbox, the ID and the content's hash. For the same reason the
choice between head and parts uses a fixed allowance (640 bytes) for the other fields rather than their real length, which varies with the sequence number.

## Check
The test vectors were made by a separate script from PyNaCl, pyhpke, cryptography, blake3 and mnemonic, and matched on the first run.
