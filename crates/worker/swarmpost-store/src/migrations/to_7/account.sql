-- What this device knows of the state that the worker's devices share.
CREATE TABLE account (
    -- A keyed hash of a topic, such as a name, and then one of the fact's subject.
    key BLOB PRIMARY KEY,
    sealed BLOB NOT NULL,
    sum AS (checksum('account', key, sealed)) STORED
) WITHOUT ROWID;
