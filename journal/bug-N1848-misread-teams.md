# N1848: a misread spreadsheet puts people in the wrong team

**Found by** the tester of staff (a model), on 0.5.0.

**How it showed.** `0` or `NA` under `teams` made one group of all who had no team. A name with an unquoted comma shifted its row, so the office became a team, whose posts that person read.

**Cause.** The reader knew only the placeholders that people type, and ignored surplus cells that were empty.

**Fix.** What programs write for an empty cell is refused, with its line. Reading it as no team was rejected: `NA` can be a real team, which an import would then empty. A row that has a team and more cells than headings is refused, unless every row is too long, as where a program ends each with a separator.

**Tests.** `what_programs_write_for_an_empty_cell_makes_no_team` and `an_unquoted_comma_is_refused_though_the_surplus_cell_is_empty`, in `swarmpost-staff/tests/sheets.rs`.

**Cost.** A team that really has such a name must be renamed. A stray comma after a row's teams must be removed.

**Still open.** A shift goes unseen if every row is too long, if the headings end in an empty cell, or if `;` separates cells and teams come last. Rows with too few cells are still taken.
