# N65: a Cyrillic letter or a blank of Braille escaped the numbering of names

Status: fixed

**Found by** the tester of the chat page (a model), in Chromium.

**How it showed.** A stranger's group "Сarol", with a Cyrillic С, stood in the list beside the contact Carol, with no "-2". So did "Carol" with U+2800 behind it.

**Cause.** Names were folded by case and by compatibility, which does not join letters of different alphabets, or characters that are drawn as nothing.

**Fix.** A group that somebody else named is numbered if its name has the same skeleton (Unicode TS 39) as another conversation's, less blanks. It also steps aside when the worker later chooses such a name.
Two skeletons are compared, since Cyrillic Н looks like H only as a capital, while a capital I is taken for l.

**Cost.** Naming a group opens every named conversation once. Some honest names get a number, such as "Team l" beside "Team 1".

**Test.** `a_group_gets_a_number_if_its_name_only_looks_like_another` failed before the fix.

**Not chosen.** Changing the fold itself. Former names are kept only as hashes of it, so they could not have been migrated. A look-alike of a name that is no longer in use therefore gets no number. Typing that name still leads nowhere.
