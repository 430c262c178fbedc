# N2722: more spreadsheets made false teams

Status: fixed

**Found by** the tester of clients (a model), on real processes.

**How it showed.** A short row shifted a role into the teams, if the sheet had a fifth column. With a space after each comma, `""` became a team. So did `FALSE`, `(blank)`, `[]` and `Err:502`.

**Cause.** [N1848](N1848-misread-teams.md)'s fix counted only four columns, and listed seven marks for an empty cell.

**Fix.** A row that has anything in or after its teams must have every heading's cell. A quote after a space is refused. So is any zero, anything that is wholly in brackets, and more words.

**Cost.** A hand-typed row needs its last empty cells. The words for "false" are those of a few languages: no list can tell every such mark from a team's name.

**Tests.** `no_shifted_cell_becomes_a_team` and `a_programs_mark_for_no_value_makes_no_team`.
