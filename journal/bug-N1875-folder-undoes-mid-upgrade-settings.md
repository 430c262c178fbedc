# A second folder undid settings made in mid-upgrade

Status: partly fixed

**Found** by the tester of the operator's tools (a model), on real processes. When an upgrade from 0.4.0 ended, the retention went back, and a replaced monitor's key worked again.

**Cause.** A folder turned the map's settings into facts while the directory kept none. A later decision from elsewhere could not name those facts, and so did not replace them.

**Fix.** A setting becomes a `SawSetting` only once the directory keeps facts. The folder keeps its old files until then.

**Cost.** None seen.

**Test.** `regressions/operator/second_folder_undoes_mid_upgrade_settings`, which failed without the fix.

## Two folders that each decide

**Cause.** The directory kept no record of either decision, so they were [rivals](../docs/protocol/facts.md#rivals). The longer retention won, and any other setting went back to the earlier value until the later folder's next command.
It had been thought that no record was possible, since 0.4.0 can read none. But only directory nodes read the directory's log, and they are upgraded first.

**Fix.** Once they all are, the log keeps the last decision about each setting. While the map has that value, folders get the decision with the directory's facts, and it joins those when the upgrade ends.

| Not chosen | Why |
|---|---|
| Keeping them as ordinary facts | They would be enforced. That would undo the old program's changes, and a later value after a restore of the directory alone |
| The folder yields if the map has another value, and it has seen no restore | A folder that is brought back from `facts` alone sees no restore, and would leave a replaced monitor's key in force for good |

**Cost.** One tagged extra in the directory's entries. A directory node of 0.4.0 that is admitted after such a decision cannot read the log.

**Tests.** `regressions/operator/two_folders_decide_in_mid_upgrade`, which failed without the fix, and `the_later_of_two_folders_settings_…` in `swarmpost-directory`.

**Left.** Nothing is recorded while a directory node runs 0.4.0 or is off, unless something has been already. Nor is a change by the old program. A node that is off may be on 0.4.0, and would exit on reading the record. `open_n1875_…` in `swarmpost-directory` is expected to fail.
