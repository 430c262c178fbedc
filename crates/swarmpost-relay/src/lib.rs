//! The relay's logic: guard and middle.
