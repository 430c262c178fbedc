//! A feed that corrects one message without end.

use swarmpost_envelope::Packed;

use super::revisions::{author, reader, reader_key};
use super::*;

#[test]
fn a_correction_rewrites_a_short_list_however_many_came_before() {
    let (author, reader) = (author(), reader());
    for level in 0..300 {
        let packed = Packed::new(&Message::text(level.to_string())).unwrap();
        let row = author.with(|tx| tx.post_or_correct(&reader_key(), packed, "river"));
        reader.get(&author.heads_sent());
        author.with(|tx| tx.delete(row));
    }
    for place in author.with(|tx| tx.revised_after(None, 9)) {
        assert!(author.with(|tx| tx.deleted_revisions(place)).len() < 50);
    }
    let standing = reader.lines().into_iter().filter(|line| !line.superseded);
    assert_eq!(Vec::from_iter(standing.map(|line| line.text)), ["299"]);
    assert!(reader.with(|tx| tx.line(tx.entry(Row(2))?)).superseded);
}
