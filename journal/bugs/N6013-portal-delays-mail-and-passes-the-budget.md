# N6013: behind a portal, retries passed their budget, and afterwards queued mail waited a minute

Status: partly fixed

**Found by** the tester of links (a model), with a box that passed no UDP, took every TCP connection and hung up.

**How it showed.** Three minutes of `send --wait` cost 434 kB, where 333 are allowed. After half a minute behind such a box, a queued text left 43 to 58 s late.

**Cause.** A ring was meant to be answered by a relay's own process, but any end of its connection counted. So the box answered for every relay, each answer drew a dial from the reserve, and nothing was left when the outage ended.

**Fix.** A ring is an empty TLS hello, and only the alert that a relay sends back is an answer. A connection that ends after it has waited still counts, since its host may have restarted. While something else answers, a device rings once in 3 s at most.
Three minutes then cost 165 to 190 kB, and the texts arrived after 3 to 10 s.

**What was guessed wrong.** That it would be enough to disbelieve the box. Each ring that it answers costs a whole connection, and a ring at every door came to 1.3 MB an hour.

**What is left.** The fix for a box that only hangs up was undone, because it caused [N6383](N6383-strict-proxy-deafens-followers.md). Only a portal that sends a page is told from a relay. A box that speaks TLS itself answers with an alert too.

**Test.** `reaching::evidence::after_an_outage_behind_a_portal_…`, the expected failure `open_n6013_…`, and `a_portal_costs_a_sender_no_more_than_its_budget`.
