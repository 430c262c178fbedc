# N6301: on a second device, commands without a number meant a replaced call

Status: fixed

**Found by** the tester of the record (a model).

**How it showed.** A call that had waited on an offline laptop was saved after a later one from the phone. On the phone, `roll-call close` then closed the old call.

**Cause.** A caller's other devices ordered calls by when they were saved, and members by their versions.

**Fix.** They go by the version's time, or by the swarm's if that is earlier. Commands also pass from a replaced call to the one that replaced it.

**What is left.** Between calls in different groups, a slow clock makes its call seem the earlier on the caller's other devices.

**Test.** `standing_orders::a_callers_latest_call_is_the_same_on_each_device_…`.
