# N3364: after one setting in mid-upgrade, a directory node could not go back to 0.4.0

Status: fixed

**Found by** the tester of the fixes (a model), on real processes. An [attempt at N1875](N1875-folder-undoes-mid-upgrade-settings.md#two-folders-that-each-decide) caused it. The node exited, so abandoning the upgrade would have stopped the directory.

**Cause.** The note of that setting gave the directory's entry a version that 0.4.0 cannot read.

**Fix.** The attempt was undone.

**Test.** `regressions/operator/directory_node_cannot_go_back_in_mid_upgrade`, which failed without that.
