# A post checks its group's record

## Problem

An addition keeps a group's key, so that [posts do not starve](../../bugs/N43-posts-starve.md). An author could thus seal a post for somebody of whom they had never heard, and who had [since been revoked](../../bugs/N6037-revoked-newcomer-reads-a-post.md).

## Options

These were weighed by reasoning, and only the last was built.

| option | verdict |
|---|---|
| A post must name the record in force | It starves on a slow link, and by courier |
| A new key at every addition | The same |
| Put the record in doubt before a post | A doubt is stored, and would keep posts out of couriers' files |
| Read the group's mailbox to its end | An urgent post would wait behind three days' backlog |
| A `GetRecord` beside the book's | Its answer has the members, about 7 kB for 200, even when nothing has changed |
| **A fetch of no items that names the record** | The answer is an empty page, unless the record has changed |

Other organisations' books are asked for only if the record calls for them, and again only for a new record that calls for more. Asking for all of them at once would save a round trip after a guest's joining, and cost a request for each book at every post.

Teams are the exception, since a courier must take their posts in one trip. The registrar puts its own revoked staff out before it calls a revocation done, so only a guest is a risk. A guest's joining is rare, and draws a new key.
