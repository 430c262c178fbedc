//! Real members on disks in memory, asked through real onions.

mod expiry;
mod field_cases;
mod fleet;
mod floods;
mod index;
mod reads;
mod sends;
mod worker;
