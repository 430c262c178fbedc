# Evicting a site before a restored directory could merge left its nodes in

Status: fixed

**Found** by the tester of the operator's tools (a model), on real processes. `evict --site` exited with 0. A host that had been put in that site after the backup kept its shards.

**Cause.** A directory that still waits for nodes takes no merge, so the site's hosts came from the backup's roster.

**Fix.** `--site` goes by the roster as it will be with the folder's facts.

**Cost.** One more download of the map for each `--site`.

**Test.** `regressions/operator/evict_site_before_the_merge`, which failed without the fix.
