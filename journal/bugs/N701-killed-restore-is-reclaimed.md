# N701: a home whose making was cut short was taken for one that had lost its key

Status: fixed

**Found by** a tester (a model). Its script was lost, so this account is from the test.

**How it showed.** The making of a home was killed before its store was in place. `restore` then put the key into that folder, as into a home that had lost only its key.

**Cause.** `Home::reclaim` went by the spare invite, which is written early.

**Fix.** It passes over a folder that is marked unfinished and has no key, so that is made again.

**Test.** `a_home_that_was_never_finished_is_made_again_and_not_reclaimed`.
