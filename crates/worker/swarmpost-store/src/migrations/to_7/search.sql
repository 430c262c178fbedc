-- Each run of 2,048 rows that is indexed, with the key to its slices.
CREATE TABLE search_segments (
    segment INTEGER PRIMARY KEY,
    sealed BLOB NOT NULL,
    sum AS (checksum('search_segments', segment, sealed)) STORED
);

-- Without its segment's key a slice is noise, which the next indexing replaces.
CREATE TABLE search_slices (
    slice INTEGER PRIMARY KEY,
    body BLOB NOT NULL,
    sum AS (checksum('search_slices', slice, body)) STORED
);

-- Whatever changes a message's words destroys that key.
CREATE TRIGGER search_INSERT AFTER INSERT ON messages BEGIN
    DELETE FROM search_segments WHERE segment = new.row >> 11;
END;
CREATE TRIGGER search_UPDATE AFTER UPDATE OF sealed ON messages BEGIN
    DELETE FROM search_segments WHERE segment = new.row >> 11;
END;
CREATE TRIGGER search_DELETE AFTER DELETE ON messages BEGIN
    DELETE FROM search_segments WHERE segment = old.row >> 11;
END;
CREATE TRIGGER search_part_INSERT AFTER INSERT ON parts BEGIN
    DELETE FROM search_segments WHERE segment = new.row >> 11;
END;
CREATE TRIGGER search_part_DELETE AFTER DELETE ON parts BEGIN
    DELETE FROM search_segments WHERE segment = old.row >> 11;
END;
