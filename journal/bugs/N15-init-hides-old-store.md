# N15: `init` set aside a store whose key was lost

Status: fixed

**Found by** the tester of the field guide (a model).

**How it showed.** With both key files gone, every command advised `init`. That made a new identity and renamed the store, with its queued mail, in silence.

**Cause.** A home was known by its key files alone.

**Fix.** A store with no key gives `Error::KeyLost`, which advises `restore`, and `init` refuses the folder. So does `restore` with another phrase. The file `unfinished.lock` marks a home that is still being made, which can be made again.

**Cost.** A folder in which an earlier release's `init` was interrupted must be emptied by hand.

**Tests.** `a_store_whose_key_is_lost_is_not_replaced_unless_it_never_had_one`, and `regressions/field/init_hides_old_store`.
