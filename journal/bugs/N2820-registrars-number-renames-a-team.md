# N2820: the registrar's number became a team's name for everybody

Status: fixed

**Found by** the tester of the later fixes to workers' programs (a model), on real processes.

**How it showed.** "Clinic" was taken on the registrar's device, so that team was founded as "Clinic-2". Posts for the spreadsheet's real "Clinic-2" then went to it.

**Cause.** A new group had one name, for its founder and its members alike. [N2785](N2785-former-name-passes-on.md)'s fix added a second trigger, a colleague's former name.

**Fix.** A team is founded under the spreadsheet's name. Only the registrar's devices number it.

**Cost.** None. A team that was founded with a number keeps it until it is renamed.

**Test.** `regressions/groups/registrars_number_renames_a_team_for_all`.
