# N2502: a delivered message was called unsent when its name had moved

Status: fixed

**Found by** the tester of the groups' fixes (a model).

**How it showed.** A send was cut off once its message was stored, and the contact was removed on another device. The repeat under the same ID said "not sent".

**Cause.** N1820's fix checked every send by name, and failed the message without regard to its earlier attempts.

**Fix.** A repeat of a message that is on its way, or was saved, needs no check: it has had one. One that was cancelled or deleted is checked, and its reason says that an earlier attempt may have been delivered.

**Cost.** None.

**Tests.** `a_repeat_on_a_device_that_is_behind_is_never_called_unsent_if_it_may_have_arrived`.
