//! Real members on disks in memory, asked through real onions.

mod catch_up;
mod clogs;
mod cold;
mod cursors;
mod expiry;
mod field_cases;
mod fleet;
mod floods;
mod forwarded;
mod full_disks;
mod index;
mod labels;
mod reads;
mod rebuilds;
mod records;
mod sends;
mod storms;
mod uploads;
mod worker;
