# N6067: the Rust library sent a withdrawn message

Status: fixed

**Found by** the tester of letters (a model).

**How it showed.** A program repeated a report by `labelled_id` and `queue`, as the manual advises, after it had been withdrawn unsent. It went.

**Cause.** The check was in `post_packed`, which `queue` does not pass.

**Fix.** It is in `queue_packed`, which every message passes.

**Test.** `revising::a_library_cannot_queue_a_withdrawn_report_again`.
