# N1261: a file that is resent under its printed ID stays lost on a device that had not noticed the drop

Status: open

**Found by** the tester of the last fixes (a model).

**How it showed.** A device held a file that another dropped. Before it fetched again, the sender's other device resent the file under its printed ID. That was called saved, and the file ended lost.

**Cause.** Only a row that is lost already takes a new ID and parts.

**Why it is open.** It was found too late for a fix, and none was tried. A new ID works.

**Test.** `regressions/device/resent_before_loss_is_seen` is expected to fail.
