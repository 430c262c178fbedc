# K47: expired notices were told as messages

Status: partly fixed

**How it showed.** A worker whom nobody had written to, but who had been invited twice, was told that "2 messages expired".

**Cause.** A notice is sealed as a message is. Once it has expired, its swarm has only a count, and its reader never saw it. Only its sender knows what it was, and may never connect again.

| a way to keep the kind | why not |
|---|---|
| A flag that the swarm counts, or a mailbox for notices | The swarm learns who is being invited, and when. Beside a record's change that links a member to a group |
| The swarm keeps a sealed bit of each expired item | Its store for an abandoned mailbox grows for ever, and the bit needs the head's key exchange |
| A repeated invitation says how many went before | It covers only those that are repeated, and comes days after the warning. A stranger could use it to hide real losses |

**Fix.** The warning says "up to 2 messages", and that notices count too. So does the warning of dropped mail. The JSON's `count` is the same, and the manual says what it includes.

**The count cannot be fixed for mail that expires unread.** Take two histories, in which a sender who never returns has written a notice, or a message of that size. The swarm must not be able to tell them apart, and once the item has expired the reader has only the swarm's word.

**For mail that another device has dropped,** a fix was built and not kept (`open_k47_…`). At a `drop`, the device put the numbers of its last 256 notices on the worker's list, and other devices left those out of the count. The open test then passed.
But answers to a roll call are notices too, and that count is how the caller's other devices know that some are missing. With it gone, a board called itself complete, and showed as silent somebody whose answer had been dropped. The simulator caught that.
What is left to try is a second count, for warnings only. It would also make more drops wait for the list's swarm.

**For mail that another device has read,** that device would have to write to the list after each fetch. The write would follow a notice's arrival, and so let anybody who sends one find that list. `left_open::open_k47_…` is expected to fail.
