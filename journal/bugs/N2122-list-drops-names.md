# N2122: `group remove --from` skipped people, and said "in force"

Status: fixed

**Found by** the tester of clients (a model).

**How it showed.** The file had `Amina`, `Doe, Ann`, and then a line from `group members`. Only the last was removed.

**Cause.** Any line with two cells above the first address was taken for the headings of a table, and dropped with all above it. So was the first row of a table without headings, if it lacked its address.

**Fix.** A line counts as headings only if one of its cells names the column of addresses. Every other line is a person, and one that names nobody is refused by its number.

**Cost.** A table whose headings do not call that column "address", "adresse" or "Swarmpost" is refused until that line is changed or removed.

**Tests.** `no_row_is_passed_over_or_guessed_at`.
