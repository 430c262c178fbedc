//! Real members on disks in memory, asked through real onions.

mod expiry;
mod field_cases;
mod fleet;
mod index;
mod reads;
mod sends;
mod worker;
