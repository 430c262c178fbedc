# N6381: settings that only the nodes' group could read stopped `fleet`

Status: fixed, and never released

**Found by** the tester of the nodes' and the operator's fixes (a model). It came from the fix of [N6103](N6103-fresh-system-with-an-old-disk.md).

**How it showed.** One `node.toml` belonged to root, and the group `swarmpost` could read it. `plan`, `apply` and `backup` all exited with 1.

**Cause.** That fix read each folder as its owner, but under the group `nogroup`, on the guess that a node's files are all the node's own.

**Fix.** A folder is read with its owner's group too. It costs nothing.

**Test.** `trials/fixes/group_readable_settings_stop_fleet`, on real hosts.
