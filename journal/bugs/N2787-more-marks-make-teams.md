# N2787: more marks for a missing value made teams

Status: fixed

**Found by** the tester of the fixes to workers' programs (a model), on real processes.

**How it showed.** `#YOK`, `#HIÁNYZIK`, `character(0)` and `System.Object[]` each made a team of all who had none. The tester typed them from memory of the programs that write them.

**Cause.** [N2722](N2722-more-false-teams.md)'s rules did not cover them.

**Fix.** A team is refused if it is `#` and capitals, starts with `=`, or ends in `[]` or `(0)`.

**Cost.** A team such as `#WASH` must be renamed. A plain word for "none" in another language still makes a team.

**Test.** `a_programs_mark_for_no_value_makes_no_team`.
