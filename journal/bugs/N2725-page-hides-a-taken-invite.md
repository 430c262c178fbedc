# N2725: the page hid that somebody else had used the worker's invite

Status: fixed

**Found by** the tester of clients (a model).

**How it showed.** It said only Connected, while another device had the worker's name and teams.

**Cause.** The registrar's refusal was shown only inside the Staff dialog.

**Fix.** It is shown where a sign-out or a revocation is.

**Cost.** None.

**Test.** "the page says unasked that somebody else has used the worker's invite", in `browser/staff.test.js`.
