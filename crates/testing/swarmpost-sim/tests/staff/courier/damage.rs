//! Damage costs only the pieces that it touches.

use super::*;

#[test]
fn damage_to_a_length_costs_none_of_the_pieces_after_it() {
    let (mut org, [amina, bosco, driver]) = Org::of(6092, 1);
    // A flipped bit in each byte of the length, and a sector of zeros.
    for (number, (offset, count)) in [(0, 1), (1, 1), (2, 1), (3, 1), (0, 512)].into_iter().enumerate() {
        org.jot(bosco, "Amina", Message::text(format!("order {number}")));
        org.try_sync(bosco);
        let packed = org.pack(amina, 2);
        let mut file = org.carry(driver, &[packed]).remove(0);
        // The first line, two numbers, and the name with its length, kind and checksum.
        let second = b"swarmpost carried\n".len() + 2 + 4 + 17 + 16;
        file[second + offset..][..count].iter_mut().for_each(|it| *it = if count == 1 { *it ^ 1 } else { 0 });
        let opened = org.open(amina, &file);
        assert!(opened.is_damaged && opened.unanswered <= 1, "{opened:?}");
    }
    org.round_trip(amina, driver);
    assert_eq!(org.heard(amina, "Bosco").len(), 5);
}
