# One feed of news, and tokens

**The problem.** A reader of `fetch --json` that was killed ten times missed 857 of 20,000 messages: a line counted as handled once it was in the pipe. Warnings had the same fault,
since whichever command asked first took them.

| a token could be | why not |
|---|---|
| The row | A lower row can come later: a file follows the texts that overtook it |
| The number of the delivery | `fetch` prints a waiting batch by row, so those numbers do not rise. Previews have none |
| An acknowledgment on standard input | A pipeline has no way back |
| **A place in an append-only table** | It costs about 30 bytes for each message |

**News enters the feed when a reader first asks.** Appending as things happen would fix the order of delivery, and print a file after all the texts that overtook it, even a day later.
It would also put a hook into each place that counts missed mail, and some of those counts fall again. The cost: with no room at all on the disk, `fetch` prints nothing. `history` does.

**A token has a random tag.** A restored backup uses its places again, and a bare number would then skip mail in silence. A repair empties the feed for the same reason: a reader could not tell
that entries were missing. Either way the token is refused, and `start` gives everything.

**Marks (N1270).** A commit for each printed line is too slow, so marks wait in a small file. Only the owner writes it now, and every transaction sees them. A reserve file was planned for the full disk.
It proved needless: a read applies the marks in a transaction that is rolled back, and that needs no room.

**Two plain `fetch`es** take turns. Claiming each line would cost a round trip for each. The turn is a lease of three seconds instead, and a line is looked up again once its page is 100 ms old.
A `fetch` that is suspended between that look and its mark can have that one line printed twice.

**Measured** (dev profile, busy machine). A reader that was killed ten times handled all 20,000 messages once, in order. With a million that `fetch` had never printed, as for somebody who only uses the page,
`status` took 82 ms and `sync` 1,154, since they counted and listed them. A count that triggers keep made that 18 and 27 ms.
