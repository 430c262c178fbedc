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

## Can it be smaller?
Catching up on text takes 1.84 to 1.90 times its floor, against a target of 1.8. These are means over the texts in `scenarios/homecoming.toml`
(88% of 40 to 400 bytes, the rest of 1,000 to 6,000; mean 614), computed from the format.

| bytes | to a person | to a group |
|---|---:|---:|
| signature | 64 | 64 |
| sender's key | 32 | 32 |
| HPKE's one-use key | 32 | |
| AEAD tag | 16 | 16 |
| version and suite 1, key epoch 1, device 4, sequence 1, time 5, kind 1 | 13 | 13 |
| three absent fields, and two lengths | 6 | 6 |
| padding | 66 | 65 |
| in a page: ID 16, kind 2, length 2 | 20 | 20 |
| **all** | **249** | **216** |

| option | saves, of 864 | why not |
|---|---:|---|
| One byte of flags for the absent fields | 0.4% | Sound, but a second version to be read for ever, for 0.1 s of a 44 s catch-up |
| No AEAD tag, since the signature covers everything | 2.0% | No longer HPKE, or any standard construction |
| 8 bytes for a sender whom the reader knows | 2.9% | A restored or repaired device knows nobody, and would lose that mail |
| Static Diffie-Hellman for the signature, as in Noise X | 5.8% | Whoever stole a reader's key could forge mail to them from anyone. Any member could forge a post, so groups gain nothing. The libraries in use have neither Noise nor HPKE's auth mode, which would also need the sender named in the clear |
| Compressing text | not counted | The size would tell of the content, and the lab's bodies are random |

Nothing was changed. No option moves a 200-byte send either: its head is 384 bytes unless the envelope falls from 163 bytes to 56, less than one signature.

## Parts
A random key for each attachment is the obvious choice, and is wrong here. A sender who runs `send --id` again from a restored device
would seal new parts under a new key, the swarm would keep the parts it already had under those names, and the message could
never be opened. The key is instead derived from the sender's secret, the mailbox, the ID and the content's hash. For the same reason the
choice between head and parts uses a fixed allowance (640 bytes) for the other fields rather than their real length, which varies with the sequence number.

## Check
The test vectors were made by a separate script from PyNaCl, pyhpke, cryptography, blake3 and mnemonic, and matched on the first run.
