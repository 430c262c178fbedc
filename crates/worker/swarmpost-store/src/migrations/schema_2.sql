-- The tables of version 2, as released. Never change this file.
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
CREATE TABLE mailboxes (
    mailbox BLOB PRIMARY KEY,
    reading INTEGER NOT NULL,
    sealed BLOB NOT NULL,
    reached INTEGER NOT NULL DEFAULT 0,
    sum AS (checksum('mailboxes', mailbox, reading, sealed, reached)) STORED
) WITHOUT ROWID;
CREATE TABLE seen (
    name BLOB PRIMARY KEY,
    row INTEGER,
    sum AS (checksum('seen', name, row)) STORED
) WITHOUT ROWID;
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
    phase INTEGER NOT NULL,
    new INTEGER NOT NULL DEFAULT 0,
    sealed BLOB NOT NULL,
    sum AS (checksum('messages', row, conversation, outgoing, id, phase, new, sealed)) STORED
);
CREATE INDEX messages_by_conversation ON messages (conversation, row);
CREATE INDEX messages_by_id ON messages (id);
CREATE INDEX messages_new ON messages (row) WHERE new;
CREATE INDEX messages_failed ON messages (row) WHERE phase = 3 AND outgoing;
CREATE INDEX messages_lost ON messages (row) WHERE phase = 3 AND NOT outgoing;
CREATE TABLE labels (
    name BLOB PRIMARY KEY,
    id BLOB NOT NULL,
    sum AS (checksum('labels', name, id)) STORED
) WITHOUT ROWID;
CREATE TABLE parts (
    row INTEGER NOT NULL,
    part INTEGER NOT NULL,
    body BLOB NOT NULL,
    sum AS (checksum('parts', row, part, body)) STORED,
    UNIQUE (row, part)
);
CREATE TABLE scraps (
    row INTEGER NOT NULL,
    part INTEGER NOT NULL,
    body BLOB NOT NULL,
    sum AS (checksum('scraps', row, part, body)) STORED,
    UNIQUE (row, part)
);
CREATE TABLE outbox (
    place INTEGER PRIMARY KEY AUTOINCREMENT,
    row INTEGER NOT NULL UNIQUE,
    mailbox BLOB NOT NULL,
    parts INTEGER NOT NULL,
    gated INTEGER NOT NULL,
    attempts_open INTEGER NOT NULL DEFAULT 0,
    doubted INTEGER NOT NULL DEFAULT 0,
    refusal BLOB,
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
CREATE TABLE uploads (
    row INTEGER NOT NULL,
    part INTEGER NOT NULL,
    tried INTEGER NOT NULL DEFAULT 0,
    sum AS (checksum('uploads', row, part, tried)) STORED,
    PRIMARY KEY (row, part)
) WITHOUT ROWID;
CREATE TABLE downloads (
    row INTEGER PRIMARY KEY,
    mailbox BLOB NOT NULL,
    number INTEGER NOT NULL,
    wanted INTEGER NOT NULL,
    bytes_left INTEGER NOT NULL,
    expires_at INTEGER NOT NULL,
    sum AS (checksum('downloads', row, mailbox, number, wanted, bytes_left, expires_at)) STORED
);
CREATE TABLE conversations (
    key BLOB PRIMARY KEY,
    read_up_to INTEGER NOT NULL DEFAULT 0,
    name BLOB UNIQUE,
    sealed BLOB NOT NULL,
    sum AS (checksum('conversations', key, read_up_to, name, sealed)) STORED
) WITHOUT ROWID;
CREATE TABLE epochs (
    mailbox BLOB PRIMARY KEY,
    conversation BLOB NOT NULL,
    epoch INTEGER NOT NULL,
    stage INTEGER NOT NULL,
    sealed BLOB NOT NULL,
    sum AS (checksum('epochs', mailbox, conversation, epoch, stage, sealed)) STORED,
    UNIQUE (conversation, epoch)
) WITHOUT ROWID;
CREATE TABLE members (
    conversation BLOB NOT NULL,
    address BLOB NOT NULL,
    since_epoch INTEGER NOT NULL,
    sum AS (checksum('members', conversation, address, since_epoch)) STORED,
    PRIMARY KEY (conversation, address)
) WITHOUT ROWID;
CREATE TABLE unechoed (
    row INTEGER PRIMARY KEY,
    conversation BLOB NOT NULL,
    sum AS (checksum('unechoed', row, conversation)) STORED
);
CREATE TABLE noted (
    row INTEGER NOT NULL,
    lost INTEGER NOT NULL,
    sum AS (checksum('noted', row, lost)) STORED,
    PRIMARY KEY (row, lost)
) WITHOUT ROWID;
