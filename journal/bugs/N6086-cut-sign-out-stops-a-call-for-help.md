# N6086: after a cut sign-out, no mail left by courier

Status: fixed

**Found by** the tester of the courier (a model).

**How it showed.** A link ended in the middle of `sign-out`. Four trips later, the worker's call for help had not left, and `open` named nothing as unsaved.

**Cause.** The courier had its own copy of the link's rule that mail waits for a sign-out, without the link's exception for a sign-out that gets no answer. The date of unsaved mail looked only at the outbox, and answers to roll calls are not kept there.

**Fix.** The copy is gone. Heads and answers already carry the former key's endorsement, so readers can check them. Unsaved answers count for the date, and `open` and `status` name them.

**Test.** `courier::leaving::a_sign_out_that_lost_its_link_…` and `a_call_for_help_that_has_not_left_counts_as_unsaved`.
