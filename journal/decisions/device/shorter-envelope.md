# A shorter envelope: three bytes can go safely, so none does

## Problem
A text's words take about 100 bytes, and their wrapping 210. On `geo`, all text and previews of `homecoming-real` came after 26.6 s at p99, and all of `homecoming-text` after 26.4 s. Both targets are 23 s.
The link is full for that whole time, so the envelope looked like the largest lever left. [An earlier look](envelope.md) was made before compression, when the envelope was a smaller share.

A shorter envelope has to keep five rules:

1. A seized phone cannot forge mail to its owner.
2. A device that is restored from the phrase alone opens and attributes everything, in any order of arrival.
3. No message depends on another, which may be lost or expire.
4. The cryptography is standard.
5. Sizes show no more than they do now.

## Every byte
This is a compressed text of 40 to 400 bytes. The fields are counted from the format. The words and the padding are means over 7,000 texts in seven languages.

| bytes | to a person | in a post | needed for |
|---|---:|---:|---|
| signature | 64 | 64 | rule 1 |
| sender's key | 32 | 32 | rule 2 |
| HPKE's one-use key | 32 | | hiding the sender from the swarm |
| tag | 16 | 16 | refusing a changed head before any of it is read |
| version; a post's key and record | 1 | 3 | |
| device 4, sequence 1, time 5 | 10 | 10 | gaps, receipts and the order of display |
| kind 1, dictionary 1, length 1.3 | 3 | 3 | |
| **envelope** | **158** | **128** | |
| padding | 36 | 47 | rule 5 |
| in a backlog's page: ID 16, length 1 | 17 | 17 | the signature covers the ID |
| **wrapping**, without a byte or two for the date | **211** | **192** | |
| words, packed | 101 | 101 | |

Keys, the signature and the tag are 144 of the 158 bytes. Some letters also carry extras, which cost this much alone: a timer 12 bytes, one run of receipts about 23, a reply's subject 55, and an endorsement 101.
These figures leave them out. Every letter from a worker who has signed a device out carries an endorsement.

## Options
Savings are computed from the format. None was built.

| option | saves: person; post | rule broken | risk |
|---|---|---|---|
| A time of 4 bytes, the dictionary in the kind's byte, and a shorter length | at most 3; 3 | none | A third version to be read for ever, for 1% of a text |
| A reply leaves out its subject's author, if that is the sender or the reader | 32 in such a letter, and 0 in any other | none | A second form of the purpose. If one text in ten is a reply, that is 3 bytes a text |
| Recover the sender's key from the signature | 32; 32 | 4 | Ed25519 hashes the key into its challenge, so this cannot be done. ECDSA allows it, but only with new keys, and so new addresses |
| Name a known sender in 4 bytes | 28; 28 | 2 | A restored device knows nobody. If the contact list and the long first letter have gone, the mail has no author and cannot be checked |
| Name a post's author by a place in the group | 0; 29 | 2, 3 | The post then waits for the group's history, which a swarm can lose, or two admins can dispute. Posts are about 1% of the heads in `homecoming-real`, and about a ninth in `homecoming-text` |
| A MAC under the pair's key, for the signature | 48; 0 | 1 | Whoever has the reader's key can write as anybody |
| One signature for a run of letters | up to 64; 64 | 3 | A lost letter leaves others unproved |
| No one-use key, but a key for the pair | 32; 0 | 2 | The reader must know whose key to try. A clear hint would let the swarm link a sender's letters, and a seized sender's key would open all that it sent |
| No tag, since the signature covers everything | 16; 16 | 4 | A swarm could flip bits of the sender's key, and the reader would parse the result before any check. Whether that is a curve point depends on the true key, so any difference in the reader's timing would help to name the sender |
| Use the signature's R as the one-use key | 32; 0 | 4 | It is a home-made signcryption, and one nonce would serve two schemes |
| Hide the sender's key in the one-use key | 32; 0 | 4 | See below |
| The ID is half of the one-use key | 16; 0 | 4 | An ID stays while a head is sealed anew with other extras, so GCM's key and nonce would repeat |
| Store the sender's key as a sealed tail, which a backlog sends last | 28; 28, until the tails come | none | See below |

**Hiding the key** is the only design found that saves 32 bytes with no state. The one-use key is the sender's key plus `H(signature)` times the base point. The reader decrypts as usual, subtracts that multiple, and checks the signature with the key that is left.
But the signature is then encrypted under a key that depends on it, and we know of no proof or review of that. The HPKE libraries in use draw their own one-use key. Ed25519 is also deterministic, so a seized sender's key could test guesses at what it had sent, unless 16 of the 32 bytes went to a salt.

**A tail** keeps all five rules, because the whole head is still stored. A reader checks a known sender's letter from a short name, and a stranger's once the tails have come. Every reader must fetch every tail, or the swarm would learn which letters are from strangers.
So the text comes about 1.3 s sooner, and everything comes later, since the short name is extra. A restored device gains nothing. It needs a second pass in the member and the reader, and a cursor that waits for that pass, as [small reports](../link/reports-and-tails.md#small-reports-after-all-text) would.

## The padding
[A script](../../experiments/shorter-envelope-steps.py) judged other steps on 28,000 texts: 1,000 in each of seven languages and four classes of length. Each cell is the mean stored size to a person, and the bits that the size shows, averaged over the languages.
The script gives the finer steps to every text, though 4% do not compress and get steps of 128.

| steps | 15 to 120 bytes | single lines | 40 to 400 | 120 to 600 |
|---|---|---|---|---|
| **64 from 256, as now** | 256; 0.00 | 264; 0.51 | 295; 1.33 | 347; 1.88 |
| 64 from 240 | 240; 0.00 | 252; 0.68 | 291; 1.44 | 347; 1.91 |
| 64 from 224 | 226; 0.17 | 242; 0.85 | 290; 1.56 | 348; 1.88 |
| 64 from 192 | 230; 0.95 | 227; 1.25 | 292; 1.56 | 347; 1.88 |
| 48 from 256 | 256; 0.00 | 263; 0.55 | 289; 1.46 | 340; 2.20 |
| 32 from 256 | 256; 0.00 | 262; 0.60 | 285; 1.74 | 333; 2.65 |
| as now, with an envelope 32 bytes shorter | 256; 0.00 | 259; 0.28 | 275; 0.87 | 319; 1.71 |

Of 1,189 even grids, today's is the smallest that shows no more in any class, to a person or in a post. A random search of 20,000 uneven grids gained 0.02 bytes.

Half of the texts in `homecoming-real`, and two thirds of those in `homecoming-text`, are at the least size. So a shorter envelope gains its full worth only if every step moves down by as much. Sizes then show exactly what they show now.

A head with parts and no preview comes to about 260 bytes in the rehearsal, and is padded to 384. Steps of 64 would save 7 kB of a mailbox, or 0.1 s, and show more of a file name's length.

## What bytes are worth
[A stand-in](../../experiments/shorter-envelope-stand-in.patch) cuts bytes from every head and moves the steps with them. It has the right sizes and is no implementation.
Each row is `swarmpost-lab rehearse` at `c38a21b2` on `geo`, with a real corpus: seeds 4560 to 4567, and 200 workers. Times are the median, p90 and p99, in seconds. `homecoming-real` was stopped after 45 s, or 30 s without faults. No other link was rehearsed.

| bytes cut: person; post | stands for | `homecoming-real`: text and previews | `homecoming-text`: everything | its kB down |
|---|---|---|---|---|
| 0; 0 | today | 22.1 / 25.2 / 26.4 | 19.8 / 23.2 / 25.0 | 1,139 |
| 8; 8 | more than all the safe options | not run | 19.3 / 20.5 / 24.8 | 1,112 |
| 16; 16 | no tag | 21.3 / 24.6 / 25.9 | 19.0 / 19.8 / 23.9 | 1,088 |
| 32; 0 | a hidden key, or about a short name | 20.4 / 23.8 / 25.5 | 18.3 / 19.2 / 20.4 | 1,048 |
| 48; 16 | both | 19.8 / 23.1 / 24.8 | 17.7 / 18.5 / 18.9 | 1,001 |
| 64; 32 | as much as the whole signature | 19.2 / 22.5 / 24.3 | 17.1 / 17.7 / 18.4 | 959 |
| 0; 0, with `--calm` | today, with no faults | 21.4 / 22.1 / **22.8** | 19.7 / 20.5 / **20.9** | |

A byte is worth 0.044 s at the median, so three bytes are worth 0.13 s. **Even 64 bytes leave `homecoming-real` above its target.**

**The fall to 20.4 s in `homecoming-text` is an accident of the scenario.** Three guards pause 20 s after these workers wake, and with 32 bytes less nearly all have finished by then.
With the pause 7 s earlier, the same cut goes from 20.6 / 24.3 / 25.7 to 20.8 / 23.2 / 24.7. That is one second at p99, where the scenario shows 4.6. Any change of about a second will seem to meet this target, and should be checked in the same way.

## Decision
The envelope and the padding stay as they are. What keeps the rules with no new machinery is worth under 0.3 s, and the gap is 3.4 s.

The guess that the envelope was the largest lever for the p99 was wrong. Without faults, today's envelope meets both targets. Faults add 3.6 and 4.1 s to the p99, and 64 bytes take only 2.1 s from that of `homecoming-real`.
The next thing to measure is where those seconds go when a guard fails in the middle of a backlog.
