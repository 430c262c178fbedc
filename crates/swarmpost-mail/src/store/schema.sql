-- Columns called `sealed` are encrypted and authenticated under a key derived from the identity.
--
-- Every table starts with its key and ends with `sum`, a checksum of its name and all its other columns. That is how
-- damage is found, and how a repair tells an intact row, and its table, from the row's bytes alone.

-- How many rows some tables have, so that a repair can say how many it did not find. Triggers keep it.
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
    sealed BLOB NOT NULL,
    -- Where the cursor stood before a repair set it back.
    reached INTEGER NOT NULL DEFAULT 0,
    sum AS (checksum('mailboxes', mailbox, reading, sealed, reached)) STORED
) WITHOUT ROWID;

-- A keyed hash of each mailbox and ID delivered. Never pruned: a retry can outlive the swarm's memory of an ID.
CREATE TABLE seen (
    name BLOB PRIMARY KEY,
    -- The message that it is kept as, so that one lost to damage can be taken in again.
    row INTEGER,
    sum AS (checksum('seen', name, row)) STORED
) WITHOUT ROWID;

-- The sequence numbers met from each device in each mailbox. This device's own are the rows with `outgoing`.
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

CREATE TABLE messages (
    row INTEGER PRIMARY KEY AUTOINCREMENT,
    conversation BLOB NOT NULL,
    outgoing INTEGER NOT NULL,
    id BLOB NOT NULL,
    -- 0 under way (see `outbox` or `downloads`), 1 saved or delivered, 2 cancelled, 3 failed or lost.
    phase INTEGER NOT NULL,
    -- Delivered, and not yet marked as shown.
    new INTEGER NOT NULL DEFAULT 0,
    sealed BLOB NOT NULL,
    sum AS (checksum('messages', row, conversation, outgoing, id, phase, new, sealed)) STORED
);
CREATE INDEX messages_by_conversation ON messages (conversation, row);
CREATE INDEX messages_by_id ON messages (id);
CREATE INDEX messages_new ON messages (row) WHERE new;
CREATE INDEX messages_failed ON messages (row) WHERE phase = 3 AND outgoing;
CREATE INDEX messages_lost ON messages (row) WHERE phase = 3 AND NOT outgoing;

-- For each label of a message in parts, the ID that it was first given on this device.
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
    gated INTEGER NOT NULL,
    -- Onions with the head in them that have not been answered, counted before they leave.
    attempts_open INTEGER NOT NULL DEFAULT 0,
    -- Set for good once the head may have been stored.
    doubted INTEGER NOT NULL DEFAULT 0,
    refusal BLOB,
    -- Set by a refusal, and cleared by whoever wants another try at once.
    settled INTEGER NOT NULL DEFAULT 0,
    head_routes INTEGER NOT NULL DEFAULT 0,
    part_routes INTEGER NOT NULL DEFAULT 0,
    sealed BLOB NOT NULL,
    sum AS (checksum(
        'outbox', place, row, mailbox, parts, gated, attempts_open, doubted, refusal, settled, head_routes, part_routes,
        sealed
    )) STORED
);
CREATE INDEX outbox_by_mailbox ON outbox (mailbox, parts > 0, place);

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
