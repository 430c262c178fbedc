-- One row for each person or group. `key` is the person's key or the group's ID.
CREATE TABLE conversations (
    key BLOB PRIMARY KEY,
    read_up_to INTEGER NOT NULL DEFAULT 0,
    -- A keyed hash of the name in lower case, so that a name is found without opening every row.
    name BLOB UNIQUE,
    sealed BLOB NOT NULL,
    sum AS (checksum('conversations', key, read_up_to, name, sealed)) STORED
) WITHOUT ROWID;

-- Every epoch of every group whose keys this device has had.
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

-- The admin's list decides who is sent keys. Anyone else's is only for display.
CREATE TABLE members (
    conversation BLOB NOT NULL,
    address BLOB NOT NULL,
    since_epoch INTEGER NOT NULL,
    sum AS (checksum('members', conversation, address, since_epoch)) STORED,
    PRIMARY KEY (conversation, address)
) WITHOUT ROWID;

-- This device's posts that it has not yet met in the group's mailbox.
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
