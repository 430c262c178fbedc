# N1262: a file that was read is called refused, if it is resent in another form to a full mailbox

Status: fixed

**Found by** the tester of the last fixes (a model), trying other triggers for [N1260](N1260-read-file-called-refused.md).

**How it showed.** A file was read and dropped, and the mailbox filled. The sender's restored device sent it again, packed another way or under its printed ID, and exited 3, which means that it is certainly not stored. That was so in two runs of two, each way, and before N1260's cause came in.

**Likely cause.** Its parts have another ID than the first ones, and are refused for room before a head shows the swarm that it has had that label.

**Fix.** A labelled file [asks after its label](../decisions/device/deliveries.md), and after the ID that its label spells, before any part goes.

**Test.** `regressions/device/repacked_read_file_called_refused`.
