# A network restored from before `replace-key`, less one directory node, waited for good

Status: fixed

**Found by** the second tester of the operator's tools (a model). Every command blamed the dead node's port.

**Cause.** Only `new-history` tried the folder's earlier keys, and only a leader tells it which. A leader needed `declare-lost`, by the old key.

**Fix.** The status, `node list`, the commands that name nodes, `accept-loss` and `start-over` take the newest key that any directory node answers. The status says when that is not the present one. It costs one call for each key, in a folder that has replaced any.

**Test.** `a_network_from_before_its_key_was_replaced_comes_back_without_a_directory_node`, in the operator's tests.
