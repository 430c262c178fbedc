# N1821: a running owner kept the identity that it started with

Status: fixed

- **Found by:** the tester of devices (a model).
- **How it showed:** Beside the page or a follower, `phrase --forget` said that it was done, and `drop` still destroyed waiting mail. A restored phrase was ignored likewise.
- **Cause:** Both commands only rewrote the key files.
- **Fix:** Both hand the owner the new identity before they report. Ending the owner instead would not do: the follower would start the next with its own old copy.
- **Test:** `a_running_owner_forgets_the_phrase_and_takes_it_back`.
- **Cost, and what is left:** One more order on the owner's socket for each command. A caller that started earlier has the phrase in its memory until it ends.
- **The first fix was not enough:** such a caller passed the phrase on when it started the next owner. A home now remembers which key file it read. If that has changed, it starts an owner without the phrase, and each new caller hands the owner what the present file holds. The test is `a_follower_that_starts_the_next_owner_…`.
