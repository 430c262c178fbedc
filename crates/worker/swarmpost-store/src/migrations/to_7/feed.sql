-- News, in the order in which it is told. An entry only points to its subject, and is never changed or removed.
CREATE TABLE feed (
    place INTEGER PRIMARY KEY,
    -- Random, so that a place which a backup or a repair uses again is not taken for the same.
    tag INTEGER NOT NULL,
    -- See `Subject`, which also says what the next two are.
    kind INTEGER NOT NULL,
    row INTEGER NOT NULL,
    number INTEGER NOT NULL,
    sum AS (checksum('feed', place, tag, kind, row, number)) STORED
);
CREATE INDEX feed_but_messages ON feed (place) WHERE kind > 0;

-- The last entry of the feed that each reader has had.
CREATE TABLE readers (
    name TEXT PRIMARY KEY,
    place INTEGER NOT NULL,
    sum AS (checksum('readers', name, place)) STORED
) WITHOUT ROWID;

-- The answers to the latest commands, so that one which is repeated changes nothing.
CREATE TABLE answers (
    place INTEGER PRIMARY KEY,
    key BLOB NOT NULL UNIQUE,
    sealed BLOB NOT NULL,
    sum AS (checksum('answers', place, key, sealed)) STORED
);
