-- The organisation's staff, people's locks, and the work that waits for either.
CREATE TABLE people (
    -- A byte that says what it is, and then keyed hashes of whom it is about.
    key BLOB PRIMARY KEY,
    sealed BLOB NOT NULL,
    sum AS (checksum('people', key, sealed)) STORED
) WITHOUT ROWID;
