# N6043: a board left people out and called itself whole

Status: fixed

**Found by** the tester of orders (a model).

**How it showed.** A caller's second device lacked somebody who had been revoked before it read the order. A poster's board of a team of over 200 lacked its guests and the registrar. A caller who had been moved to another team was not told that the silent could no longer answer.

**Cause.** The board took what the device happened to know for the whole: the members when it read the order, the staff list for a large group, and the posters of the last record that it could open.

**Fix.** A device notes under which record the order was written, and lists everybody whom the later changes name as gone. A poster tests every address that it knows against the group's roll, and compares the result with the group's count. Where either falls short, or the caller is no active member, the board is incomplete. It now says which reason holds.

**Cost.** In a group that is no team, those who have gone since the order now stay on the board, as unreachable. A board opens its group's record once more if that has changed since the order.

**Test.** The directed tests in `called`, and its seeded story, whose oracle is that each whole board lists each of the called once.
