# N1261: a file that is resent under its printed ID stays lost on a device that had not noticed the drop

Status: fixed

**Found by** the tester of the last fixes (a model).

**How it showed.** A device held a file that another dropped. Before it fetched again, the sender's other device resent the file under its printed ID. That was called saved, and the file ended lost.

**Cause.** Only a row that is lost already takes a new ID and parts.

**Fix.** Any message that lacks its parts takes those of a [further delivery](../decisions/device/deliveries.md).

**Tests.** `a_dropped_file_comes_once_…` and `regressions/device/resent_before_loss_is_seen`.
