# K47: expired notices were told as messages

Status: the words are fixed, and the count is a limit

**How it showed.** A worker whom nobody had written to, but who had been invited twice, was told that "2 messages expired".

**Cause.** A notice is sealed as a message is. Once it has expired, its swarm has only a count, and its reader never saw it. Only its sender knows what it was, and may never connect again.

| a way to keep the kind | why not |
|---|---|
| A flag that the swarm counts, or a mailbox for notices | The swarm learns who is being invited, and when. Beside a record's change that links a member to a group |
| The swarm keeps a sealed bit of each expired item | Its store for an abandoned mailbox grows for ever, and the bit needs the head's key exchange |
| A repeated invitation says how many went before | It covers only those that are repeated, and comes days after the warning. A stranger could use it to hide real losses |

**Fix.** The warning says "up to 2 messages", and that notices count too. So does the warning of dropped mail. The JSON's `count` is the same, and the manual says what it includes.
