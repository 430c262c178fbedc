# A `renumber` that was refused took effect

Status: fixed

**Found by** the second tester of the operator's tools (a model). A storage node on a relay's host was refused with exit 3, and the nodes dialled it there all the same.

**Cause.** The list went to the nodes before the directory had judged the cards.

**Fix.** The command first takes the newest map from the nodes, and runs the directory's own admission on it.

**Test.** `a_renumbering_that_is_refused_reaches_no_node`, in the operator's tests.

**Left.** The tester once saw two jobs store the list at once, and one of them fail. That was not looked into.
