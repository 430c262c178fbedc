# N6106: a login that printed with no line end broke `fleet`

Status: fixed

**Found by** the tester of field conditions (a model).

**How it showed.** Root's shell set the window's title. `plan` always wanted to install the unit, and `backup` called a sound key damaged.

**Cause.** Only lines that begin with the script's mark are read, and the title stood before the first one.

**Fix.** The script prints an empty line first.

**Cost.** None.

**Test.** `trials/field/window_title_spoils_backup`, on real hosts.
