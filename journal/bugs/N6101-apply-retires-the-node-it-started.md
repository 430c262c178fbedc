# N6101: `fleet apply` started and retired the same node

Status: fixed

**Found by** the tester of the operator's tools (a model).

**How it showed.** A directory node had lost its `node.toml`. The plan was to add a node and retire the old one. It reused the folder and its key, retired that very node, and exited with 0.

**Cause.** A folder with no settings was not listed at all, and the nodes to retire were chosen before the new cards were known.

**Fix.** A folder with a card is listed, and its settings are made again from the card and the line, so it keeps its port. A node whose key turns up on any card is not retired.

**Cost.** Settings that were made by hand in the lost file are not brought back.

**Test.** `fleet::tests::a_folder_that_has_lost_its_settings_…`, and `trials/operator/apply_retires_the_node_it_has_started` on real hosts. A folder with neither settings nor a card has no test.
