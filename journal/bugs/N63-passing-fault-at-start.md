# A node stayed down after a passing fault at its start, or after SIGHUP

Status: fixed

**Found by** the tester of field use (a model). With no file descriptor to spare the node exited 2, which the unit never restarts.

**Cause.** Every error in reading the settings was called bad input. systemd takes death by SIGHUP for a clean stop.

**Fix.** An I/O error exits 1, unless it says that a file is missing, forbidden or of the wrong kind. The unit has `RestartForceExitStatus=SIGHUP SIGPIPE`.

**Test.** `a_node_that_cannot_open_a_file_just_now_does_not_blame_its_settings`, in the operator's tests. The unit's line follows systemd's manual, and has not been run under systemd.
