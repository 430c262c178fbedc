-- The outbox's first stage: messages that wait to be packed, or could not be.
CREATE TABLE packing (
    place INTEGER PRIMARY KEY AUTOINCREMENT,
    sealed BLOB NOT NULL,
    sum AS (checksum('packing', place, sealed)) STORED
);

-- Each of them as it was written, with a second copy of its row above.
CREATE TABLE originals (
    place INTEGER PRIMARY KEY,
    sealed BLOB NOT NULL,
    sum AS (checksum('originals', place, sealed)) STORED
);
