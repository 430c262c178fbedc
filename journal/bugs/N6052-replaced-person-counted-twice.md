# N6052: a board counted somebody twice after `staff replace`

Status: fixed

**Found by** the tester of orders (a model).

**How it showed.** A team of two was counted as three, with one person both safe and in need of help.

**Cause.** The board listed addresses, and kept any that had answered.

**Fix.** The addresses of one staff row are folded into one entry: the one that needs help, or else the row's holder. The count of those in need goes by rows too.

**Test.** `called::somebody_whose_invite_is_replaced_is_listed_once_…`, and that file's seeded story.
