# N2204: a reinstatement put a revoked device's timer on earlier answers

Status: fixed

- **Found by:** the tester of this round's fixes (a model).
- **How it showed:** Two messages that were saved with no timer were erased after their recipient had been reinstated.
- **Cause:** A timer whose letter was no longer in doubt was taken afterwards, and given to the answers. That was meant for a letter that was still being checked.
- **Fix:** Such a letter's timer counts at once, and is undone if it proves forged. Nothing is taken afterwards.
- **Test:** `regressions/device/reinstating_erases_earlier_answers`.
- **Cost, and what is left:** A timer whose letter is cleared only by a claim waits for the next letter.
