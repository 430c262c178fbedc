# N1849: an import revoked up to ten people unasked

Status: fixed

**Found by** the documents' caveats. A row that was deleted by mistake revoked its person at once, and a corrected file did not undo that.

**Cause.** Only the page showed who was missing before it acted. The command line asked only about many, and ignored `--revoke` for a few, so even `--revoke 0` revoked them.

**Fix.** At a terminal the import lists who is missing, and asks. It never revokes more than `--revoke` says. That also holds the page to the number that it showed.

**Weighed.** Having a corrected file reinstate people would let any old file bring a leaver back. Requiring `--revoke` of every script is one line, but a nightly import that relies on the documented rule would then stop revoking leavers.

It was then chosen all the same: such an import fails loudly, and a wrong revocation is silent.

**Cost.** One question. Scripts must give `--revoke COUNT`. `--revoke 10` keeps the former rule.

**Test.** `groups/import_revokes_unasked` and `groups/scripts_import_revokes_unasked`, on real processes.
