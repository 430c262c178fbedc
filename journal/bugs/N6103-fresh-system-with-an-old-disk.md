# N6103: a fresh system with its old data disk stopped every plan

Status: fixed

**Found by** the tester of the operator's tools (a model).

**How it showed.** `plan` and `apply` exited with 1, because the user `swarmpost` did not exist. The guide's steps for restoring a directory key failed in the same way.

**Cause.** The survey read nodes' folders as that user, whom only a later step makes.

**Fix.** The survey reads each folder as its owner. Preparing a host gives the user any node's folder that is another's, without following links.

**Cost.** None.

**Test.** `trials/operator/reinstalled_host_keeps_its_data_disk`, on real hosts.
