-- Columns called `sealed` are encrypted and authenticated under a key derived from the identity.

CREATE TABLE settings (name TEXT PRIMARY KEY, sealed BLOB NOT NULL);

-- Each mailbox that has ever been read, with its keys and cursor.
CREATE TABLE mailboxes (mailbox BLOB PRIMARY KEY, reading INTEGER NOT NULL, sealed BLOB NOT NULL) WITHOUT ROWID;

-- A keyed hash of each mailbox and ID delivered. Never pruned: a retry can outlive the swarm's memory of an ID.
CREATE TABLE seen (name BLOB PRIMARY KEY) WITHOUT ROWID;

-- The sequence numbers met from each device in each mailbox. This device's own are the rows with `outgoing`.
CREATE TABLE sequences (
    outgoing INTEGER NOT NULL,
    sender BLOB NOT NULL,
    mailbox BLOB NOT NULL,
    device INTEGER NOT NULL,
    lowest INTEGER NOT NULL,
    highest INTEGER NOT NULL,
    count INTEGER NOT NULL,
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
    sealed BLOB NOT NULL
);
CREATE INDEX messages_by_conversation ON messages (conversation, row);
CREATE INDEX messages_by_id ON messages (id);
CREATE INDEX messages_new ON messages (row) WHERE new;

-- For each label of a message in parts, the ID that it was first given on this device.
CREATE TABLE labels (name BLOB PRIMARY KEY, id BLOB NOT NULL) WITHOUT ROWID;

-- Parts as they travel, sealed end to end.
CREATE TABLE parts (row INTEGER NOT NULL, part INTEGER NOT NULL, body BLOB NOT NULL, UNIQUE (row, part));

-- The start of a part that is still arriving, so that a cut link need not repeat it.
CREATE TABLE scraps (row INTEGER NOT NULL, part INTEGER NOT NULL, body BLOB NOT NULL, UNIQUE (row, part));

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
    sealed BLOB NOT NULL
);
CREATE INDEX outbox_by_mailbox ON outbox (mailbox, parts > 0, place);

-- Parts that the swarm has not acknowledged.
CREATE TABLE uploads (
    row INTEGER NOT NULL,
    part INTEGER NOT NULL,
    tried INTEGER NOT NULL DEFAULT 0,
    PRIMARY KEY (row, part)
) WITHOUT ROWID;

-- Messages whose head is here and whose parts are not.
CREATE TABLE downloads (
    row INTEGER PRIMARY KEY,
    mailbox BLOB NOT NULL,
    number INTEGER NOT NULL,
    wanted INTEGER NOT NULL,
    bytes_left INTEGER NOT NULL,
    expires_at INTEGER NOT NULL
);
