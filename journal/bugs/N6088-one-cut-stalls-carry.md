# N6088: after one cut of its link, `courier carry` did not dial again in time

Status: fixed

**Found by** the tester of couriers (a model).

**How it showed.** Half a second's cut made `carry` exit 5. `fetch` went on over the same link.

**Cause.** A driver cannot open the frames that it carries, so none counted as a member's answer. At the cut, all that the link had brought was charged to the budget as waste, and the next dial waited about a minute.

**What was guessed wrong.** The tester thought that the driver no longer wanted its read link. It always does.

**Fix.** A carried frame of full size counts as an answer. A middle's receipt or failure is shorter, and does not.

**Test.** `reaching::carrying::a_driver_dials_again_at_once_after_each_cut`.
