-- Where a swarm said that it saved each message and notice.
CREATE TABLE stubs (
    -- The order in which they were first saved, and go again.
    place INTEGER PRIMARY KEY AUTOINCREMENT,
    -- NULL for a notice.
    row INTEGER UNIQUE,
    shard INTEGER NOT NULL,
    -- Set from when it is found lost until it is saved again.
    is_lost INTEGER NOT NULL,
    sealed BLOB NOT NULL,
    sum AS (checksum('stubs', place, row, shard, is_lost, sealed)) STORED
);
CREATE INDEX stubs_by_shard ON stubs (shard, row IS NULL);

-- The epochs that each shard's stubs have been checked against.
CREATE TABLE shards (
    shard INTEGER PRIMARY KEY,
    -- Whether the shard is to be asked for its epochs.
    is_doubted INTEGER NOT NULL,
    sealed BLOB NOT NULL,
    sum AS (checksum('shards', shard, is_doubted, sealed)) STORED
);
