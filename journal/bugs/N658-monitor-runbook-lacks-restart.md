# N658: the runbook for a blind monitor left out its restart

Status: fixed

**Found by** the tester of the operator's tools (a model).

**How it showed.** After the directory had moved, copying `network.toml` into the monitor's folder changed nothing.

**Cause and fix.** The monitor reads that file once. The runbook now says to restart it. That has no test.
