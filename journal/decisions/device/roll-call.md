# The roll call

After an evacuation order to 300, the 60 who never got it looked like the 40 who kept silent, and the one "not safe" was conversation 163 of 335.
A roll call must tell those apart for 60,000, cost nothing to those who make none, and need nothing new of any node. [The protocol](../../../docs/protocol/roll-call.md) has the formats.
In the code it is a `SafetyCall`, since guards have a `RollCall` of their own.

## Options

Most of the others were ruled out by argument.

| question | chosen | not chosen, and why |
|---|---|---|
| How an order is marked | **A label on an urgent post.** Resends, backups, moved posts and urgent-first all carry it already, and 0.4.0 shows the order | A new kind of letter, which 0.4.0 would keep unopened during an evacuation. A letter's extra, which each of those paths would have to carry |
| Where answers go | **Notices to the caller's mailbox.** They make no conversation, have custody and claims, and reach all of the caller's devices | Posts, which all 60,000 would fetch. Direct mail, which counts as strangers'. A mailbox for each call, which would hide the caller from its swarm, but needs its own reader, and a sign-out would not lock it |
| How they leave | **A queue of their own,** with one reply for each call | The notices' queue, where a call for help waits for outgoing mail and behind an admin's invitations |
| Which answer stands | **An answer replaces only those that it names; help wins a tie** | The latest by the clock, or the highest count: a phone that is an hour fast, or has answered twice, would hide a later call for help from the laptop |
| Reminding | **One post,** which those who answered pass over | Mail to each silent person: up to 60,000 sends from one bad link |
| Who is on the board | **Today's members, anybody who was called and has answered, and anybody who needs help** | Only those known to have been called. That was built first, to keep a member from making people up, but it hid a newcomer who asked for help and was then removed |
| Storage | **Sealed rows in `people`,** so there is no migration | A table with a column for the state, which a seized disk would show |

A group's timer first seemed a reason to delete the whole call. But the caller's copy disappears first, and later calls for help would then be saved and never seen.
So a timer takes only the text, and a call for help brings even a deleted board back.

## Figures

`STAFF=60000 cargo test -p swarmpost-sim --test staff board_counts -- --nocapture`: the test profile, a store in memory, one run each, on a machine with a load of about 250 on 32 cores.
Everybody is a named contact, and 91% reply. The first two rows include the simulated nodes' work. Names from the staff's book, a disk and the web app were not timed at this size.

| ms | 300 people | 60,000 |
|---|---:|---:|
| Calling, until the order is saved | 20 | 2,500 |
| Fetching and opening all replies | 54 | 15,000 |
| What needs me | 0.3 | 1.3 |
| The board | 8 | 320 |
| Finding a name on it | 8 | 380 |
| The CSV | 10 | 910 |

The board first took 1,620 ms, since it opened each contact's last messages to see who had written. One query over the rows since the call ended that. The column for 300 is from before that change.
The page rests four times as long as a board took before it asks again. A whole `roll-call board` for two members took 42 ms, and `status` 43.

## What went wrong

- A tester (a model) found five boards that hid a saved call for help. A version vector by device took its turns from the clock, so a fast clock or a copied home let an ignorant "safe" win.
  A thief's "safe" stood if it was heard before the revocation. A second call stayed at "safe". A removed newcomer vanished. A drop left the caller's other device behind.
  The rule that mends them all is that only its author's informed word ends a call for help.
- A longitude of exactly 29 was refused on the page. JSON writes it as a whole number, and CBOR does not read that as a fraction.
- The list that ends `fetch` first put urgent texts on standard error, which services log. It now has them only on a terminal.

## What is left

- What a node can guess is reasoned, not measured. `curious` should have a roll call. Receipts make sends that a silent member would not have made.
- A call for help is not hurried past the caller's backlog, since notices wait for the cursor. All of 60,000 people's answers are 15 MB, and their receipts as much again.
- A member who makes up identities can add 20 rows, marked as not from the group, crowd out a removed newcomer who is neither a contact nor a colleague, and fill the caller's disk as fast as the mailbox's quota allows.
- Only the caller has the board, and cannot close a call for the members. A reminder does not bring back an answer that expired unfetched.
- A device that was restored from the phrase asks again, and its "safe" cannot end a lost device's call for help. The board shows both.
- An order that came before an upgrade from 0.4.0 stays a post until a reminder comes. The Python package has no types for roll calls.
