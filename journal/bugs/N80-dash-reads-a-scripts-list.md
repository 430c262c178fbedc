# N80: a text that was just `-` sent the rest of a script's list

Status: fixed

**Found by** the tester of field conditions (a model), by hand.

**How it showed.** In a `while read` loop, a cell that held `-` made `send` read standard input, which was the rest of the list. Other people's rows went to that row's recipient.

**Cause.** `-` meant standard input even after `--`, so a script had no way to give text that is always taken as it is.

**Fix.** After `--` it is text. A script that wrote `send -- ADDRESS -` for piped text must drop the `--`.

**Test.** `a_dash_after_the_options_is_text_and_empty_input_uses_up_no_id` failed before the fix.

**Not chosen.** A new `--text` option would have broken nobody, and left every script that follows the manual exposed.
