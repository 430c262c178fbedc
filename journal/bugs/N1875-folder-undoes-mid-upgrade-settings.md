# A second folder undid settings made in mid-upgrade

Status: fixed

**Found** by the tester of the operator's tools (a model), on real processes. When an upgrade from 0.4.0 ended, the retention went back, and a replaced monitor's key worked again.

**Cause.** A folder turned the map's settings into facts while the directory kept none. A later decision from elsewhere could not name those facts, and so did not replace them.

**Fix.** A setting becomes a `SawSetting` only once the directory keeps facts. The folder keeps its old files until then.

**Cost.** None seen.

**Test.** `regressions/operator/second_folder_undoes_mid_upgrade_settings`, which failed without the fix.

## Two folders that each decide

This is still open. The directory keeps no record of either decision, so they are [rivals](../../docs/protocol/facts.md#rivals). The longer retention wins, and any other setting goes back to the earlier value until the later folder's next command.

**Tried, and undone.** Only directory nodes read the directory's log, and they are upgraded first. So once they all were, the log noted the last decision about each setting. While the map had that value, folders got the decision with the directory's facts.
The case below then passed. But a tester (a model) found three new bugs:

- Folders that decide nothing kept those decisions, and put earlier values back: [N3361](N3361-idle-folder-revives-a-setting.md) and [N3363](N3363-idle-folder-revives-a-monitors-key.md). Using them only to fill a new decision's `replaces` might avoid that, and was not tried.
- A directory node [could not go back](N3364-directory-node-cannot-go-back.md) to 0.4.0. Any record in the log has that cost.

| Not chosen | Why |
|---|---|
| Keeping them as ordinary facts | They would be enforced. That would undo the old program's changes, and a later value after a restore of the directory alone |
| The folder yields if the map has another value, and it has seen no restore | A folder that is brought back from `facts` alone sees no restore, and would leave a replaced monitor's key in force for good |

**Tests,** expected to fail: `regressions/operator/two_folders_decide_in_mid_upgrade`, and `open_n1875_…` in `swarmpost-directory`.

**In 0.7.0.** No program of an earlier release can connect any more, which [ends it](../decisions/directory/one-level.md).
