# N1848: a misread spreadsheet puts people in the wrong team

Status: fixed

**Found by** the tester of staff (a model), on 0.5.0.

**How it showed.** `0` or `NA` under `teams` made one group of all who had no team. A name with an unquoted comma shifted its row, so the office became a team, whose posts that person read.

**Cause.** The reader knew only the placeholders that people type, and ignored surplus cells that were empty.

**Fix.** What programs write for an empty cell is refused, with its line. Reading it as no team was rejected: `NA` can be a real team, which an import would then empty. A row that has a team and more cells than headings is refused, unless every row is too long, as where a program ends each with a separator.

**Tests.** `what_programs_write_for_an_empty_cell_makes_no_team` and `an_unquoted_comma_is_refused_though_the_surplus_cell_is_empty`, in `swarmpost-staff/tests/sheets.rs`.

**Cost.** A team that really has such a name must be renamed. A stray comma after a row's teams must be removed.

## The rest
That left a shift unseen if every row was too long, as when all names are written `Doe, Ann`, or if the headings ended in an empty cell, or if a row was too short.
A row with a team is now refused whenever it has more cells than the row of headings, or lacks one of the four columns. The exception for programs that end each row with a separator is gone, unless they end the headings so too.

`Water, Logistics` is refused if one of its parts is a team elsewhere in the file. Arabic and full-width semicolons separate teams.

**Tests.** `no_shifted_cell_becomes_a_team` and `a_list_of_teams_is_not_taken_for_one`. The earlier test of commas took a file whose every row was too long, and now takes one whose headings are as long.

Where `;` separates cells and teams come last, an unquoted `;` in a name or an office reads exactly as a row with one more team. Such a row is now refused with its line, as with any other separator. Guessing from the other rows would still misread some. The cost is that a hand-typed `Water;Logistics` needs quotes in such a file. Spreadsheet programs add them.

Of 51 generated variants of one small file, 42 gave the same people, 8 were refused with their cause, and one had a tab in a name read as a space.
