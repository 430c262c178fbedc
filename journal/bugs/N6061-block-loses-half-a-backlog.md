# N6061: a block on another device lost half of a backlog

Status: fixed

**Found by** the tester of letters (a model).

**How it showed.** One device was in mid catch-up when the other blocked the sender. All 200 messages were older than the block. After it was lifted, the first device had 53 of them for good, and the second had all.

**Cause.** A device that hears of a block moves its start past what it has shown. It moved it to its cursor, but a catch-up shows the newest mail ahead of the cursor. At the lifting it moved the start again. Other devices read the mailbox again on such news, and the device that made the move did not.

**Fix.** A block begins after the last item that the device has come to, by its cursor or ahead of it. That one rule serves the device that blocks and the device that hears of it, and replaces the range of spared numbers, which left a hole before it. A device that moves a block's start also reads again what it had passed over.

**Cost.** Whoever blocks a flooder in mid catch-up is still shown the older part of the flood. Its texts were downloaded in any case, and its large files are not.

**Test.** `tests::blocks` in `swarmpost-mail`.
