# N659: after the loss of whole disks, `start-over` went back to the first retention

Status: fixed

**Found by** the tester of the operator's tools (a model).

**How it showed.** The retention had been raised. Every node lost `keys/` with `data`. `start-over` exited 0, the DNS name was gone, and saved mail expired early.

**Cause.** N2's fix relied on the map in `keys/`. The operator's folder put back only what was shut out, and `network set` did not note its map there.

**Fix.** It does now. A new history puts back the retention, the mailboxes' size and the DNS name of the folder's newest map, if the network's does not follow from that. It [takes nothing away](N822-new-history-undoes-later-settings.md). A map with lost settings stays in the folder until then.

**Tests.** `a_network_that_starts_over_on_new_disks_keeps_its_settings_…`, and `regressions/operator/start_over_on_new_disks`.
