# N2200: a name was still taken for the headings of a table

Status: fixed

**Found by** the tester of the fixes (a model).

**How it showed.** After the fix of [N2122](N2122-list-drops-names.md), a list with `Patel, Bhadresh` still lost that line and those above it.

**Cause.** That fix looked for "adres" anywhere in a cell.

**Fix.** The whole cell must be a usual heading. A line above the headings is a title only if it ends with an empty cell.

**Cost.** A title that was typed into the file by hand is refused by its line number.

**Tests.** `no_row_is_passed_over_or_guessed_at`.
