# Linking devices, keeping them in step, and backups

**Problem.** A second device took the phrase, which then lay on one more thing to seize. It lacked all sent mail, and showed as unread what had been read. A lost device took all history over 14 days old with it.

Only the chosen options were built. The others were turned down by reasoning.

## One format

| Option for a backup | |
|---|---|
| Encrypt a copy of `mail.db` | Quick and complete. But it cannot be added to a device that is in use, it brings back an old outbox and old wishes for groups, and a browser cannot stream its database |
| **A stream of changes, each safe to take twice** | Chosen. The same changes carry copies and a new device's history, so timers and deletions are respected in one place |

A backup is sealed to the rescue key. Sealed to the device's key, a signed-out thief who found a later backup would get the new key from it.
An unread disappearing message has no end yet, and nobody will tell the backup when it starts. So it counts from the backup's making.

## Linking

| Who shows the code | |
|---|---|
| The old device, with the invite in it | One scan for a phone. But whoever photographs it gets the keys, unless a second exchange confirms |
| **The new device** | Chosen. Seeing it gives away nothing. The answer is ordinary mail to an identity for one use, so nodes did not change |

The price is 74 letters, and that the new device needs the invite first. A short code would need a PAKE and two more trips.

## Copies

| Option | |
|---|---|
| In the worker's own mailbox | Free push. But a swarm that holds both mailboxes sees two writes of like size together, which names the sender. Copies would also stand in the catch-up |
| In the list | It is kept for 400 days and mirrored, and a record has little room |
| Another mailbox, at a random delay after each send | The modelled design. Each write still proves a send, so repeats pair the mailboxes. `send` exits before any useful delay |
| **Another mailbox, at beats that no send decides, with some empty writes** | Chosen |

An empty write at every beat would hide everything, but a follower would leave 13 MB in two weeks for a returning phone to fetch. One in about ten leaves 1.3 MB.

`Fact::Device` could not say who is to be kept in step: it stays for good, so everybody who had ever replaced a phone would pay. A presence lapses, and names its key, so a sign-out ends it.

## Costs

From `a_second_device_costs_…` in the simulator: an enrolled worker on `geo`, with no mail waiting. Each is the median of 15 wake-ups, or one hour, and typical of 12 seeds.

| Devices | A fetch | A sync | Its bytes | An idle hour of following |
|---|---|---|---|---|
| One | 1.56 s | 1.56 s | 17.7 kB | 44 kB |
| Two | 1.69 s | 2.40 s | 32.5 kB | 104 kB |

The second row includes reading the list, and opening the send link. With one device no request names the copies, and with two a send makes none: the tests count both.

Backups, by the release program, as the median of three runs on a machine with a load of 20 to 35:

| Store | File | `backup` | `restore` |
|---|---|---|---|
| Empty | 1.2 kB | 0.05 s | 0.14 s |
| 11,600 texts | 4.1 MB | 0.16 s | 0.58 s |
| 100,000 texts | 34 MB | 0.88 s | 7.6 s |
| Ten files of 20 MB | 201 MB | 3.1 s | 4.0 s |

Neither was tuned. The web app's first load went from 1.49 to 1.58 MB, together with other changes of the same day.

## Wrong guesses

- A newcomer was told all that was sent since the time at which it said it was added. A test with a wrong clock showed that the phrase alone could so fetch 35 days of sent mail. It is now 14, as for received mail.
- A backup first had senders' sign-outs without the swarm's dates for them, which are what a letter is judged by.
- The first step of a restore read the header again as frames. The tests of the logic had their own loop; the one on a real network found it.
- The cost was first held to one wake-up, which a single lost packet made a round trip longer, with one device as with two.
- More writes to the list changed its timing, and two old faults in names showed. A device that ended a dispute kept the loser's numbered name. One that saw the worker's own rename before the list took the number that the renaming device needed.

## Found from outside

A tester (a model) found nine faults within minutes of landing. Each has a script in `regressions/device`.

| Fault | Fix |
|---|---|
| History raced the mailbox, so a linked device printed mail out of order. It also hid the files of the worker's own posts | Mailboxes are read first, and history is never new |
| A sign-out left a lost device's last copies unread | One more read under the old key |
| A third device cost the second what it had yet to be told | Copies count from the earliest device, up to 14 days back |
| A message that was cancelled here and sent from there stayed cancelled | Its copy makes it saved |
| A new device got no timer for a conversation whose messages had all gone | Timers are found by conversation |
| A device that was restored from an old backup wrote under a key that had been signed out | A restored device reads its lock before it sends |
| A backup from the middle of a catch-up delivered the newest mail first | That mail is left to the swarm |
| A backup left out unsent mail whose timer could have ended | It is kept. If it did go and disappear, it is so back for one more period |

## Left

A sent file does not reach the other devices but by a backup. One device cannot be signed out alone. A copy of a home is not kept in step.
