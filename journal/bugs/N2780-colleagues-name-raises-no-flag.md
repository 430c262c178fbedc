# N2780: a colleague's name that was given to a contact raised no flag

Status: fixed

**Found by** the tester of the workers' fixes (a model). [N2661](N2661-check-of-names-shows-the-sender.md)'s fix caused it.

**How it showed.** The worker's other device then wrote to the colleague.

**Cause.** The colleague was looked up by the name, which by then led elsewhere.

**Fix.** Flags are raised for whoever bears that name or ID in the book, and for the registrar.

**Cost.** None.

**Test.** `regressions/device/colleagues_name_is_never_flagged`.
