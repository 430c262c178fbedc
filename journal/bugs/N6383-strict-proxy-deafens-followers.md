# N6383: behind a proxy that checks TLS hellos, followers stayed deaf for minutes after an outage

Status: fixed, and never released

**Found by** the tester of the nodes' and the operator's fixes (a model). It came from the fix of [N6013](N6013-portal-delays-mail-and-passes-the-budget.md).

**How it showed.** A proxy passed real links, and hung up on anything that was not a whole hello. After half a minute without its uplink, four of six followers waited three minutes for mail.

**Cause.** That fix stopped counting a ring whose connection only ended. Behind this proxy every ring ends so, and no guard was ever worth a dial.

**Fix.** That half of the fix is undone, since this bug is the worse. A ring cannot tell this proxy from a box that hangs up on everything.

**Cost.** N6013 is open again for such a box. A ring that is a whole hello would serve both, but a guard would then give it a place in its line for handshakes. That was not tried.

**Test.** `trials/fixes/strict_proxy_delays_mail_after_an_outage`, on real processes.
