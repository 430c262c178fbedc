# N2128: a backup's name closed another group

Status: fixed

- **Found by:** the tester of clients (a model).
- **How it showed:** After `restore --backup`, `group leave NAME --close` closed the group that once had the name.
- **Cause:** The first fix of N1820 guarded only the ways by which mail is addressed.
- **Fix:** Every change to a group, `timer` and `delete --conversation` refuse such a name too.
- **Test:** `nothing_goes_by_a_backups_name_until_the_list_has_been_read`.
- **Cost, and what is left:** As for N1820.
