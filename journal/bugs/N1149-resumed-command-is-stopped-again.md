# N1149: a command that is resumed just as another wakes it stays stopped

Status: fixed by [one owner](../decisions/device/one-owner.md): no command signals another

**Found by** the tester of the clients (a model).

**How it showed.** A follower with the turn to print got SIGSTOP, and SIGCONT about a second after another command had started. It stopped again, until the next SIGCONT. Ctrl-Z and `fg` are not affected.

**Cause.** K23's fix. The other command wakes it with SIGCONT and asks it to stop again. The kernel merges two SIGCONTs, so it cannot tell that its user sent one too.

**Why it stayed open in 0.4.0.** It was found too late for a fix, and none was tried. Letting a woken command run on would end it, but would then ignore its user's SIGSTOP.

**Test.** `regressions/device/resumed_command_is_stopped_again`.
