-- The tables of versions 5 and 6, as released. Never change this file: the steps in `to_7` build on it.
--
-- Columns called `sealed` are encrypted and authenticated under a key derived from the identity.
--
-- Every table starts with its key and ends with `sum`, a checksum of its name and all its other columns. That is how
-- damage is found, and how a repair tells an intact row, and its table, from the row's bytes alone.

-- Running totals. Triggers count the rows of some tables, so that a repair can say how many it did not find.
CREATE TABLE tally (
    name TEXT PRIMARY KEY,
    count INTEGER NOT NULL,
    sum AS (checksum('tally', name, count)) STORED
) WITHOUT ROWID;

CREATE TABLE settings (
    name TEXT PRIMARY KEY,
    sealed BLOB NOT NULL,
    sum AS (checksum('settings', name, sealed)) STORED
);

-- Each mailbox that has ever been read, with its keys and cursor.
CREATE TABLE mailboxes (
    mailbox BLOB PRIMARY KEY,
    reading INTEGER NOT NULL,
    -- The time at which the last message that its cursor passed is displayed.
    time INTEGER NOT NULL DEFAULT 0,
    -- Last, or a repair would take version 2's rows, which end with a number, for these.
    sealed BLOB NOT NULL,
    sum AS (checksum('mailboxes', mailbox, reading, time, sealed)) STORED
) WITHOUT ROWID;

-- The last item of each mailbox that its cursor passed as dropped or expired, since it was last known to have lost mail.
CREATE TABLE gone (
    mailbox BLOB PRIMARY KEY,
    through INTEGER NOT NULL,
    sum AS (checksum('gone', mailbox, through)) STORED
) WITHOUT ROWID;

-- Pages beyond a cursor, as they came. Each ends with item `through`.
CREATE TABLE pages_ahead (
    mailbox BLOB NOT NULL,
    through INTEGER NOT NULL,
    sealed BLOB NOT NULL,
    sum AS (checksum('pages_ahead', mailbox, through, sealed)) STORED,
    UNIQUE (mailbox, through)
);

-- Rows set aside for items beyond a cursor. Item `through` has `last_row`, and those before it count down, `rows` in all.
CREATE TABLE reserved (
    mailbox BLOB NOT NULL,
    through INTEGER NOT NULL,
    rows INTEGER NOT NULL,
    last_row INTEGER NOT NULL,
    -- Set once the mailbox is known to have gone back, so that its loss is told only once.
    doubted INTEGER NOT NULL,
    sum AS (checksum('reserved', mailbox, through, rows, last_row, doubted)) STORED,
    PRIMARY KEY (mailbox, through)
) WITHOUT ROWID;

-- Messages that have been shown, and that their mailbox's cursor has yet to pass. Each has its digest.
CREATE TABLE early (
    row INTEGER PRIMARY KEY,
    mailbox BLOB NOT NULL,
    sealed BLOB NOT NULL,
    sum AS (checksum('early', row, mailbox, sealed)) STORED
);
CREATE INDEX early_by_mailbox ON early (mailbox);

-- Heads that this release could not open, as they came.
CREATE TABLE unopened (
    place INTEGER PRIMARY KEY,
    mailbox BLOB NOT NULL,
    number INTEGER NOT NULL,
    id BLOB NOT NULL,
    parts INTEGER NOT NULL,
    expires_at INTEGER NOT NULL,
    head BLOB NOT NULL,
    sum AS (checksum('unopened', place, mailbox, number, id, parts, expires_at, head)) STORED
);
CREATE INDEX unopened_by_id ON unopened (id);

-- A keyed hash of each mailbox and ID delivered. Never pruned: a retry can outlive the swarm's memory of an ID.
CREATE TABLE seen (
    name BLOB PRIMARY KEY,
    -- The message that it is kept as, so that one lost to damage can be taken in again.
    row INTEGER,
    sum AS (checksum('seen', name, row)) STORED
) WITHOUT ROWID;

-- The sequence numbers met from each device in each mailbox. This device's own are the rows with `outgoing`.
-- In the others `mailbox` is empty, and `sender` and `device` are blinded together with it.
CREATE TABLE sequences (
    outgoing INTEGER NOT NULL,
    sender BLOB NOT NULL,
    mailbox BLOB NOT NULL,
    device INTEGER NOT NULL,
    lowest INTEGER NOT NULL,
    highest INTEGER NOT NULL,
    count INTEGER NOT NULL,
    sum AS (checksum('sequences', outgoing, sender, mailbox, device, lowest, highest, count)) STORED,
    PRIMARY KEY (outgoing, sender, mailbox, device)
) WITHOUT ROWID;

-- Everyone who has written to any mailbox, blinded.
CREATE TABLE senders (
    key BLOB PRIMARY KEY,
    sum AS (checksum('senders', key)) STORED
) WITHOUT ROWID;

-- Messages have three orders. `row` is the order of storing, which for received mail is the swarm's.
CREATE TABLE messages (
    row INTEGER PRIMARY KEY AUTOINCREMENT,
    conversation BLOB NOT NULL,
    outgoing INTEGER NOT NULL,
    id BLOB NOT NULL,
    -- See `Phase`.
    phase INTEGER NOT NULL,
    -- The order in which received messages became whole. A file comes after the text that overtook it.
    delivery INTEGER,
    -- The order in a conversation, and of conversations. See `display.rs`.
    display INTEGER NOT NULL,
    -- Delivered, and not yet handed to a program.
    new INTEGER NOT NULL DEFAULT 0,
    -- Received, and not yet seen by a person.
    unread INTEGER NOT NULL,
    sealed BLOB NOT NULL,
    urgent INTEGER NOT NULL DEFAULT 0,
    sum AS (checksum(
        'messages', row, conversation, outgoing, id, phase, delivery, display, new, unread, sealed, urgent
    )) STORED
);
CREATE INDEX messages_by_conversation ON messages (conversation, display);
CREATE INDEX messages_sent ON messages (conversation, display) WHERE outgoing AND phase = 1;
CREATE INDEX messages_by_delivery ON messages (delivery) WHERE delivery NOT NULL;
CREATE INDEX messages_unread ON messages (conversation, display) WHERE unread;
CREATE INDEX messages_urgent ON messages (conversation) WHERE unread AND urgent;
CREATE INDEX messages_by_id ON messages (id);
CREATE INDEX messages_new ON messages (row) WHERE new;
CREATE INDEX messages_failed ON messages (row) WHERE phase = 3 AND outgoing;
CREATE INDEX messages_lost ON messages (row) WHERE phase = 3 AND NOT outgoing;

-- The highest row that has been used or set aside. SQLite's own record of it has no checksum, so a repair cannot find it.
INSERT INTO tally VALUES ('last row', 0);
CREATE TRIGGER messages_last_row AFTER INSERT ON messages BEGIN
    UPDATE tally SET count = new.row WHERE name = 'last row' AND count < new.row;
END;

-- The state of the clock that messages are displayed by.
INSERT INTO tally VALUES ('clock', 0), ('clock wall', 0), ('run from', 0), ('run until', 0);

-- Why the parts of a received message cannot be had. See `Loss`.
CREATE TABLE lost (
    row INTEGER PRIMARY KEY,
    why INTEGER NOT NULL,
    -- If they may be had again: what `downloads` said of them.
    mailbox BLOB,
    number INTEGER,
    expires_at INTEGER,
    sum AS (checksum('lost', row, why, mailbox, number, expires_at)) STORED
);

-- What each ID stands for that was chosen, or whose message is deleted, under a hash of it and its conversation. Never pruned.
CREATE TABLE sent (
    name BLOB PRIMARY KEY,
    sealed BLOB NOT NULL,
    sum AS (checksum('sent', name, sealed)) STORED
) WITHOUT ROWID;

-- What this device has sent to a mailbox that it reads, and has not met there: posts, and notices for the worker's
-- other devices. `conversation` is the group's key, or the worker's.
CREATE TABLE echoes (
    place INTEGER PRIMARY KEY,
    conversation BLOB NOT NULL,
    id BLOB NOT NULL,
    -- 0 not yet saved, 1 saved, 2 taken to have expired.
    stage INTEGER NOT NULL,
    sum AS (checksum('echoes', place, conversation, id, stage)) STORED,
    UNIQUE (conversation, id)
);

-- The ID that each label is tied to, under a hash of its first bytes and its conversation. Earlier releases used the
-- label's own name, as does what stands in for a long label.
CREATE TABLE labels (
    name BLOB PRIMARY KEY,
    id BLOB NOT NULL,
    sum AS (checksum('labels', name, id)) STORED
) WITHOUT ROWID;

-- Parts as they travel, sealed end to end.
CREATE TABLE parts (
    row INTEGER NOT NULL,
    part INTEGER NOT NULL,
    body BLOB NOT NULL,
    sum AS (checksum('parts', row, part, body)) STORED,
    UNIQUE (row, part)
);

-- The start of a part that is still arriving, so that a cut link need not repeat it.
CREATE TABLE scraps (
    row INTEGER NOT NULL,
    part INTEGER NOT NULL,
    body BLOB NOT NULL,
    sum AS (checksum('scraps', row, part, body)) STORED,
    UNIQUE (row, part)
);

CREATE TABLE outbox (
    -- The order of sending.
    place INTEGER PRIMARY KEY AUTOINCREMENT,
    row INTEGER NOT NULL UNIQUE,
    mailbox BLOB NOT NULL,
    parts INTEGER NOT NULL,
    -- Onions with the head in them that have not been answered, counted before they leave.
    attempts_open INTEGER NOT NULL DEFAULT 0,
    -- Set for good once the head may have been stored.
    doubted INTEGER NOT NULL DEFAULT 0,
    refusal BLOB,
    -- Set by a refusal, and cleared by whoever wants another try at once.
    settled INTEGER NOT NULL DEFAULT 0,
    head_routes INTEGER NOT NULL DEFAULT 0,
    part_routes INTEGER NOT NULL DEFAULT 0,
    -- A second copy of the message's record, so that no one page holds the only copy of unsent text.
    sealed BLOB NOT NULL,
    conversation BLOB NOT NULL,
    urgent INTEGER NOT NULL,
    sum AS (checksum(
        'outbox', place, row, mailbox, parts, attempts_open, doubted, refusal, settled, head_routes, part_routes,
        sealed, conversation, urgent
    )) STORED
);
CREATE INDEX outbox_by_mailbox ON outbox (mailbox, parts > 0, parts > 0 AND NOT urgent, place);
CREATE INDEX outbox_urgent ON outbox (place) WHERE urgent;

-- Parts that the swarm has not acknowledged.
CREATE TABLE uploads (
    row INTEGER NOT NULL,
    part INTEGER NOT NULL,
    tried INTEGER NOT NULL DEFAULT 0,
    sum AS (checksum('uploads', row, part, tried)) STORED,
    PRIMARY KEY (row, part)
) WITHOUT ROWID;

-- Messages whose head is here and whose parts are not.
CREATE TABLE downloads (
    row INTEGER PRIMARY KEY,
    mailbox BLOB NOT NULL,
    number INTEGER NOT NULL,
    wanted INTEGER NOT NULL,
    bytes_left INTEGER NOT NULL,
    expires_at INTEGER NOT NULL,
    sum AS (checksum('downloads', row, mailbox, number, wanted, bytes_left, expires_at)) STORED
);
CREATE INDEX downloads_wanted ON downloads (mailbox, row) WHERE wanted;

-- Received files that are here or on their way, and so count towards the disk budget.
CREATE TABLE budget (
    row INTEGER PRIMARY KEY,
    bytes INTEGER NOT NULL,
    stranger INTEGER NOT NULL,
    sum AS (checksum('budget', row, bytes, stranger)) STORED
);
INSERT INTO tally VALUES ('deliveries', 0), ('file bytes', 0), ('stranger bytes', 0);
CREATE TRIGGER budget_INSERT AFTER INSERT ON budget BEGIN
    UPDATE tally SET count = count + new.bytes WHERE name = 'file bytes' OR (name = 'stranger bytes' AND new.stranger);
END;
CREATE TRIGGER budget_DELETE AFTER DELETE ON budget BEGIN
    UPDATE tally SET count = count - old.bytes WHERE name = 'file bytes' OR (name = 'stranger bytes' AND old.stranger);
END;

-- People whose address this device first met without a check of its network, and so shows without one. Blinded.
CREATE TABLE plain_addresses (
    key BLOB PRIMARY KEY,
    sum AS (checksum('plain_addresses', key)) STORED
) WITHOUT ROWID;

-- Names that nobody else may give a conversation, hashed as in `conversations`: each that the worker ever chose, and
-- each that two strangers have claimed.
CREATE TABLE reserved_names (
    name BLOB PRIMARY KEY,
    -- The conversation that last had it, or NULL.
    key BLOB,
    sum AS (checksum('reserved_names', name, key)) STORED
) WITHOUT ROWID;

-- One row for each person or group. `key` is the person's key or the group's ID.
CREATE TABLE conversations (
    key BLOB PRIMARY KEY,
    -- A keyed hash of the name, folded, so that a name is found without opening every row.
    name BLOB UNIQUE,
    sealed BLOB NOT NULL,
    sum AS (checksum('conversations', key, name, sealed)) STORED
) WITHOUT ROWID;

-- Where this device stands with each group that has a record, and its keys.
CREATE TABLE groups (
    conversation BLOB PRIMARY KEY,
    sealed BLOB NOT NULL,
    sum AS (checksum('groups', conversation, sealed)) STORED
);

-- Each group's record with its slots, and the changes that wait. Reading and posting do not need it.
CREATE TABLE group_archives (
    conversation BLOB PRIMARY KEY,
    sealed BLOB NOT NULL,
    sum AS (checksum('group_archives', conversation, sealed)) STORED
);

-- Who joined, left or was removed.
CREATE TABLE group_events (
    place INTEGER PRIMARY KEY AUTOINCREMENT,
    conversation BLOB NOT NULL,
    -- Not yet handed to a program.
    new INTEGER NOT NULL,
    sealed BLOB NOT NULL,
    -- The number of the group's record that it came with, if any.
    record INTEGER,
    -- Where it stands among the conversation's messages. Version 3 kept that in `sealed`.
    display INTEGER,
    sum AS (checksum('group_events', place, conversation, new, sealed, record, display)) STORED
);
CREATE INDEX group_events_by_record ON group_events (conversation, record, display);
CREATE INDEX group_events_by_display ON group_events (conversation, display, record);
CREATE INDEX group_events_by_conversation ON group_events (conversation, place);
CREATE INDEX group_events_new ON group_events (place) WHERE new;

-- Invitations, leaves and answers that are to be sent, and invitations that await an answer.
CREATE TABLE notices (
    place INTEGER PRIMARY KEY AUTOINCREMENT,
    conversation BLOB NOT NULL,
    sent_at INTEGER,
    -- How often it has been refused.
    refused INTEGER NOT NULL,
    sealed BLOB NOT NULL,
    sum AS (checksum('notices', place, conversation, sent_at, refused, sealed)) STORED
);
CREATE INDEX notices_by_time ON notices (sent_at, refused, place);

-- Version 0.1's groups had a mailbox for each set of keys, called an epoch. These are the ones that this device has had.
CREATE TABLE epochs (
    mailbox BLOB PRIMARY KEY,
    conversation BLOB NOT NULL,
    epoch INTEGER NOT NULL,
    -- 0 waiting for the one before to close, 1 being read, 2 closed.
    stage INTEGER NOT NULL,
    sealed BLOB NOT NULL,
    sum AS (checksum('epochs', mailbox, conversation, epoch, stage, sealed)) STORED,
    UNIQUE (conversation, epoch)
) WITHOUT ROWID;

-- The members of those groups. The admin's list decides who is carried over.
CREATE TABLE members (
    conversation BLOB NOT NULL,
    address BLOB NOT NULL,
    since_epoch INTEGER NOT NULL,
    sum AS (checksum('members', conversation, address, since_epoch)) STORED,
    PRIMARY KEY (conversation, address)
) WITHOUT ROWID;

-- This device's posts to those groups that it has not yet met in their mailboxes.
CREATE TABLE unechoed (
    row INTEGER PRIMARY KEY,
    conversation BLOB NOT NULL,
    sum AS (checksum('unechoed', row, conversation)) STORED
);

-- Attachments that a person has been told are waiting, or lost.
CREATE TABLE noted (
    row INTEGER NOT NULL,
    lost INTEGER NOT NULL,
    sum AS (checksum('noted', row, lost)) STORED,
    PRIMARY KEY (row, lost)
) WITHOUT ROWID;

-- The files in the home's `downloads` that the program wrote for each message, by their names and contents, blinded.
-- An empty name says that an earlier release, which kept no such list, may have written any for the messages up to `row`.
CREATE TABLE copies (
    row INTEGER NOT NULL,
    name BLOB NOT NULL,
    sum AS (checksum('copies', row, name)) STORED,
    PRIMARY KEY (row, name)
) WITHOUT ROWID;
CREATE INDEX copies_by_name ON copies (name);
