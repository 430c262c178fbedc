# N2300: a story demanded `refused` of a post that was rightly `unknown`

Status: fixed

**Found by** CI, once, at a load average of 88.

**How it showed.** In `forked_record`, a held post's `sync` exited with 4, and not 3.

**Cause.** The story gives that post's `send` five seconds. If those end while the post is on its way, no answer shows that it was refused, so it must stay `unknown`. The product was right.
Eight members with held posts sent them over a link with a delay of 0.4 s, with timeouts from 1 to 8 s. One was left `unknown`, and its `sync` exited with 4.

**Fix.** The story takes 3 for a refused post and 4 for an unknown one, but only if its `send` had exited with 4 too. A second reader saw that the first fix let a refused post turn unknown. It now also checks that the post is in the outbox, and that the reason is the admins' word.

**Test.** That story.
