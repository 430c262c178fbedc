# A head's size can test a guess at its text

Status: open

**Known** from the documents' caveats. A text of 400 random letters, followed by the same again, makes a shorter head than one that is followed by 400 others.
It takes a sender who puts somebody else's words into one message with a secret, and a node or a link's observer who sees the size, to the nearest 128 bytes.

**Cause.** A head is compressed and then padded.

**Why it stays.** A size that does not depend on the content must have room for content that does not compress, so the only whole fix is no compression. Coarser padding only has the guesser fill up to the next step.
Padding each head to its plain size was tried. It closes the leak in heads, and takes away all that compressing them gains. Packed parts would need the same.
That would cost every text on every bad link, for a guess that needs the sender's help.

A second attempt kept the compression, and padded a head to what its pieces come to when each is compressed alone. A guess then shows only if it shares a piece with the secret. These are mean stored bytes,
for 100 texts of 40 to 400 bytes in each of seven languages:

| pieces of | no limit, as shipped | 64 bytes | 32 | 16 | 1, which hides every repeat |
|---|---|---|---|---|---|
| stored | 296 | 329 | 351 | 398 | 411 |

Pieces of 16 bytes lose nine tenths of the gain, and a guess just beside the secret still works. Files would keep the whole leak. It was not kept.
A program that quotes others beside a secret can use `Draft::uncompressed`.

**Test**, expected to fail: `open_k43_…` in `swarmpost-envelope`.
