# N2501: posts reached the revoked if the registrar did not know that it was an admin

Status: fixed

**Found by** the tester of the groups' fixes (a model).

**How it showed.** The registrar was promoted in a private group, and revoked a member before its next sync. That member read later posts.

**Cause.** The fix of N1854 skipped the book wherever the registrar was an admin. But a registrar puts people out only by the records that it has.

**Fix.** The book is skipped only for a group that the registrar made and alone administers. In any other, an admin also looks for the revoked in each record that another admin has made.

**Cost.** A team that has a second admin reads the book before each post.

**Test.** `groups/unknowing_registrar_admin`.
