# N2506: a check of names ended a saved message for good after a loss

Status: fixed

**Found by** the tester of the groups' fixes (a model).

**How it showed.** A saved message was lost, its contact was removed on another device, and a script repeated the send. The message never went again.

**Cause.** As in [N2502](N2502-repeat-called-unsent.md). The repeat had become the lost message's resend when N1820's fix failed it.

**Fix.** A message that was saved gets no check.

**Cost.** None.

**Tests.** N2502's, in which such a repeat must go, and `regressions/known/moved_name_ends_saved_mail`.
