-- What sets a message's latest delivery apart from the message. Most messages have no row here.
CREATE TABLE deliveries (
    row INTEGER PRIMARY KEY,
    -- The ID of its head and parts in the swarm, unless that is the message's.
    item BLOB,
    -- Whether its parts wait until the swarm has said what it holds.
    is_asking INTEGER NOT NULL DEFAULT 0,
    -- Set for good once an earlier delivery is known to have been saved.
    was_saved INTEGER NOT NULL DEFAULT 0,
    sum AS (checksum('deliveries', row, item, is_asking, was_saved)) STORED
);
