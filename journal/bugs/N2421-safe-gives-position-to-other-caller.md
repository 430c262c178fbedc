# N2421: "safe" gave its position to a caller who was never meant

Status: fixed

**Found by** the tester of clients (a model), on real processes.

**How it showed.** A call for help to one caller had spread, bare, to another. `safe --position` with no number then put the position on both boards, and so did each later answer.

**Cause.** "Safe" chose every call with a need as meant, so that it would end them all.

**Fix.** Both answers choose their calls by one rule. "Safe" then ends any other need with a bare answer.

**Cost.** None.

**Test.** `groups/safe_gives_position_to_other_caller`, also with `--again`.
