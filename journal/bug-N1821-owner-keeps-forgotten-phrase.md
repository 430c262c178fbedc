# N1821: a running owner kept the identity that it started with

- **Found by:** the tester of devices (a model).
- **How it showed:** Beside the page or a follower, `phrase --forget` said that it was done, and `drop` still destroyed waiting mail. A restored phrase was ignored likewise.
- **Cause:** Both commands only rewrote the key files.
- **Fix:** Both hand the owner the new identity before they report. Ending the owner instead would not do: the follower would start the next with its own old copy.
- **Test:** `a_running_owner_forgets_the_phrase_and_takes_it_back`.
- **Cost, and what is left:** One more order on the owner's socket. Left, by reasoning: a caller that started earlier keeps the phrase in its memory, and passes it on if it has to start a new owner.
