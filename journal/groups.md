# Removing someone from a group whose members are offline

## Problem
A removed member must read nothing new and post nothing that is shown, while the others may be days from a link and have posts in their outboxes.
A new mailbox for each epoch settles the keys. What is left is the change-over, where the old mailbox is still open to everyone.

## Options
These were reasoned through, not built.

| question | option | why, or why not |
|---|---|---|
| How do the new keys travel? | Wrapped for each member, in one post to the group | At about 80 bytes each, every one of 20,000 readers would download 1.6 MB for each removal |
| | **One small message to each member** | The admin pays for all of them, and each reader for one |
| Which late posts in the old mailbox are shown? | Those from members who remain | Everyone needs the full member list, and must read old mailboxes for 14 days |
| | **None after the admin's `Close`** | The mailbox's one order makes all readers agree. A sender who misses their own post before it sends it again |
| When may a queued post go? | At once | A post written offline would land where the removed member can read it |
| | **After reading the group to its end** | It costs a round trip, and that group's text backlog, on each new link |
| In what order are epochs read? | All at once | A returning member would see several days shuffled together |
| | **Each after the last one's `Close`** | It needs a way out when the `Close` has expired: `Ask` |

## What failed
- `Ask` from a removed member was first answered by posting a `Close` that named them. A test with two askers showed the flaw: the `Close` posted for the
  other one came first, so the removed member stopped there and waited for keys for ever. They now get `Out` in their own mailbox.
- On a real network, the admin's first `send` after a removal timed out. The post waited for the new mailbox to be read, that waited for the old one's `Close`,
  and `send` reads nothing. The tests with lists for mailboxes could not see it, because they always fetch everything. A post that waits for an unread
  mailbox now has the others read.

A seeded test interleaves 60 posts, removals, additions, fetches and blind sends, for 20 seeds, and checks that those who stay see every post once.
