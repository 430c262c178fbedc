# N1200: a command that is given before the restored nodes answer is refused for its key

Status: fixed

**Found by** a developer working on swarms (a model), reading the code behind a test that had failed once on an overloaded machine: `a_network_from_before_its_key_…`.
That failure left no output, and 20 more runs passed, so it is not certain that this was its cause.

**How it showed.** After a restore from before `replace-key`, a command such as `node list` or `node declare-lost` waited for the directory, and then said that only the operator's key may do that. A second run worked.

**Cause.** A command tried the folder's earlier keys once, at its start. If no node answered then, or within 5 s, it kept the present key. Only `network status` tried again.

**Fix.** Every command that takes an earlier key tries them again on that refusal, until a node has given its verdict. It costs nothing.

**Test.** `exclusions::a_command_that_is_given_before_…`, in the operator's tests.
