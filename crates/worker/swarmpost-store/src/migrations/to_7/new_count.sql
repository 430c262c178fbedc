INSERT INTO tally VALUES ('new', 0);
CREATE TRIGGER new_INSERT AFTER INSERT ON messages WHEN new.new BEGIN
    UPDATE tally SET count = count + 1 WHERE name = 'new';
END;
CREATE TRIGGER new_UPDATE AFTER UPDATE OF new ON messages WHEN new.new != old.new BEGIN
    UPDATE tally SET count = count + new.new - old.new WHERE name = 'new';
END;
CREATE TRIGGER new_DELETE AFTER DELETE ON messages WHEN old.new BEGIN
    UPDATE tally SET count = count - 1 WHERE name = 'new';
END;
