# N6040: asking for help again wiped the note and position

Status: fixed

**Found by** the tester of orders (a model).

**How it showed.** A correction asks everybody to answer again. A member ran the command that `fetch` printed, and the board lost their note and position.

**Cause.** The new answer replaced the old one whole. Only the page carried the details over.

**Fix.** A device that repeats a call for help bare keeps the details that stand, under their own time, in each call of that caller. A device may not know them, and a new note may come without a position. So the board also recalls the last note and the last position since that person's last "safe", as a remark.

**Cost.** A member cannot clear a note or position without saying "safe". The caller had them already.

**Test.** `calls_for_help::asking_for_help_again_keeps_the_note_and_position` and `…::a_bare_answer_to_a_callers_next_call_…`.
