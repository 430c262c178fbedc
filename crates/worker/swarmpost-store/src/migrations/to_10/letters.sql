-- The letters that are hidden, or are about another. It repeats what their records say, so a repair makes it anew.
CREATE TABLE relations (
    row INTEGER PRIMARY KEY,
    is_hidden INTEGER NOT NULL,
    -- The other letter's conversation, author and ID, blinded. That letter need not be here.
    about BLOB,
    sum AS (checksum('relations', row, is_hidden, about)) STORED
);
CREATE INDEX relations_by_subject ON relations (about) WHERE about NOT NULL;

-- For searches, which go through every conversation at once.
CREATE INDEX messages_by_display ON messages (display);

DROP TABLE unopened;
-- Heads that this release could not open, as they came.
CREATE TABLE unopened (
    place INTEGER PRIMARY KEY,
    mailbox BLOB NOT NULL,
    number INTEGER NOT NULL,
    id BLOB NOT NULL,
    parts INTEGER NOT NULL,
    expires_at INTEGER NOT NULL,
    head BLOB NOT NULL,
    -- When its swarm saved it, if that said.
    saved_at INTEGER,
    sum AS (checksum('unopened', place, mailbox, number, id, parts, expires_at, head, saved_at)) STORED
);
CREATE INDEX unopened_by_id ON unopened (id);
