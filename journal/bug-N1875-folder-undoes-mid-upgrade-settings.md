# A second folder undid settings made in mid-upgrade

Status: partly fixed

**Found** by the tester of the operator's tools (a model), on real processes. When an upgrade from 0.4.0 ended, the retention went back, and a replaced monitor's key worked again.

**Cause.** A folder turned the map's settings into facts while the directory kept none. A later decision from elsewhere could not name those facts, and so did not replace them.

**Fix.** A setting becomes a `SawSetting` only once the directory keeps facts. The folder keeps its old files until then.

**Left.** Two folders that each *decide* the same setting in the middle of an upgrade from 0.4.0 are [rivals](../docs/protocol/facts.md#rivals), so the longer retention wins.
Any other setting goes back to the earlier value, until the later folder's next command. `open_n1875_…` in `swarmpost-directory` is expected to fail.
No fix was tried. Nodes of 0.4.0 can read no record of either decision, so the directory cannot tell this from a restore to before the first, which that folder must put right.

**Cost.** None seen.

**Test.** `regressions/operator/second_folder_undoes_mid_upgrade_settings`, which failed without the fix.
