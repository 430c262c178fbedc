# N1832: mail that was sent during a sign-out was printed as a thief's

Status: fixed, but for a limit

- **Found by:** the tester of the record (a model).
- **How it showed:** 2 of 126 messages from the device that stayed were printed with `signed_out`, and once 24 of 50.
- **Cause:** A letter under the key of a second sign-out overtook the word of that, and its reader knew only the first key. The first guess was a head that had been sealed before the sign-out. Holding the lock back for those left the script wrong in 3 runs of 3, and was undone.
- **Fix:** A key that the reader does not know, on a letter from somebody who has moved before, has their lock read. `fetch` waits for that.
- **Test:** `regressions/record/own_mail_called_signed_out` was wrong in 4 runs of 4 before, and right in 2 of 2 after. A test without a race was written, but passed on 0.5.0 too, and was dropped.
- **Cost:** One read of a lock.

## The two races

- **Cause:** A head that was sealed before the sign-out could be saved after it. One that was sealed after could reach its reader before the lock had its key.
- **Fix:** The sign-out waits for the heads that are on their way, until they are answered or late. New mail waits for the sign-out, until that is taken, is refused or keeps failing. Neither wait is stored.
- **Test:** `mail_that_leaves_around_its_own_devices_sign_out_is_at_no_moment_called_a_thiefs`.
- **Cost:** Each may wait a round trip for the other. If the worker's own swarm is down, mail waits for the sign-out's quick retries.

## Mail that leaves while the sign-out keeps failing

- **Cause:** It bore only the new key, which no reader could find in the lock.
- **Fix:** Until the swarm has the move, the key before signs the letter too, and either counts. The old key alone would be wrong once the move is in force.
- **Test:** `mail_that_leaves_while_its_devices_sign_out_cannot_is_not_called_a_thiefs`, which had been expected to fail.
- **Cost:** 98 bytes in those letters.

## A head that is saved late

- **Cause:** A head that was sealed before the sign-out, is late, and is then saved after all, was in doubt until its claim came. That claim goes to the same slow swarm, and its sender may be offline by then. Waiting longer would let one swarm's outage keep the thief signed in.
- **Fix:** The move itself claims the latest 16 letters that are unanswered. A reader calls nothing signed out before it has the lock's dates, so it always has those claims.
- **Rejected:** A deadline in every send, which the sign-out would wait for, makes slow links fail or the sign-out wait minutes. A key for each run of the program, named in the move, costs every letter a signature, and the next command is another run.
- **Test:** `a_head_that_a_relay_delivers_after_the_sign_out_…`, which had been expected to fail. It now has both orders of the lock and the letter, and a thief's letter that stays in doubt.
- **Cost:** 129 bytes in a move that is made while mail is unanswered, which shows anybody that there was some. The claims follow the sealed seeds, since a new field would have changed every stored lock on devices, nodes and operators' folders.
- **The limit:** A 17th letter waits for the claim by mail, as do notices. A thief with a copy of the home has every stored key, so only a list of the letters can tell them apart, and a lock must have a bound.

## Answers to a roll call

They now get the second signature too. The caller keeps such a reply once under each key, and weighs both as it weighs any reply. `an_answer_that_leaves_while_its_devices_sign_out_cannot_is_counted` had been expected to fail.
