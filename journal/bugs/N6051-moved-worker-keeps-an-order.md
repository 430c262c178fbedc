# N6051: a worker who was moved to another team kept its order open

Status: fixed

**Found by** the tester of orders (a model).

**How it showed.** The order was corrected and closed, and the worker's device showed the first words as open for good. The board had no row for them.

**Cause.** Whether a call was open did not depend on membership, and a board kept only the revoked among those who had gone.

**Fix.** A call has `ended` for whoever is out of its group. A bare `need-help` still goes to it. The board lists them as unreachable, by the fix of [N6043](N6043-board-omits-people.md).

**Test.** `standing_orders::an_order_ends_for_somebody_who_is_moved_out_of_its_team_…`.
