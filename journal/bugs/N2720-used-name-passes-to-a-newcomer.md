# N2720: a colleague's former name passed to a newcomer, with their mail

Status: fixed

**Found by** the tester of clients (a model), on real processes.

**How it showed.** A second Amina Yusuf was hired, and the spreadsheet gave the first a middle initial. A colleague's next `send "Amina Yusuf"` reached only the newcomer.

**Cause.** The index of names forgot a former one, and writing to a colleague claims no name.

**Fix.** Somebody who has enrolled stays in the index under each name that they had. Such a name is refused as a namesake's. That alone would miss a device that never saw the old name, so the registrar also marks the newcomer's row in the book. 0.5.0 obeys that mark.

**Cost.** Once enrolled, somebody who has had a namesake needs their ID until their own name changes. Names that changed before 0.6.0 are not known. [N2785](N2785-former-name-passes-on.md) has what this missed.

**Test.** `regressions/groups/used_name_passes_to_a_new_colleague`.
