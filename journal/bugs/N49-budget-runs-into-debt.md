# The retry budget ran into debt, and mail resumed after minutes

Status: fixed

**Found by** the testers of links and of the library (models), in five ways: cut links, an outage of the middles over TCP, `flush` or `sync` beside a full mailbox, and a backlog of text for one.

**Cause.** Knocks, losses and tries that a person asked for were never refused, and took the budget below zero without limit. Everything else then waited for 180 bytes a second to pay it off. Refused text was tried 32 kB at a time.

**Fix.** `budget.rs` alone does the arithmetic. The debt stops at one dial. An empty budget still lends to each kind of try at a fixed beat, slow enough that loans only take up the income.
A try that a person asks for counts as a first try. Refused mail never draws on the reserve, and refused text tries with one message.

**What failed.** Lending a dial each minute to any host that answered by TCP cost 1.1 MB an hour with every relay frozen. Such dials are now lent every three minutes.

**Cost.** An hour of frozen relays costs about 835 kB, where it was 550 kB. A link that is cut for hours, each time just after a probe has been answered, costs a dial and a part each minute, which is past the budget: the 90 s were put first.
A program that calls `flush` in a loop pays for a probe each time, outside the budget.

**Tests.** `budget::tests::no_loss_puts_a_dial_…` in the engine; `reaching::resuming::asking_again_for_refused_mail_…` and `texts_and_files_go_…` in the simulator.
The tests there of cut links and of TCP passed before the fix too; those two triggers are shown by `regressions/links`.
