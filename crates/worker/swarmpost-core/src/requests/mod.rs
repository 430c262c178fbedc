//! Every request. Each is written as a function, whose arguments after the first become the fields of its struct.

mod courier;
mod device;
mod devices;
mod files;
mod groups;
mod link;
mod news;
mod page;
mod people;
mod reading;
mod safety_calls;
mod search;
mod sending;
mod staff;

pub use {
    courier::*, device::*, devices::*, files::*, groups::*, link::*, news::*, page::*, people::*, reading::*,
    safety_calls::*, search::*, sending::*, staff::*,
};

pub(crate) const ALL: &[&[crate::request::Named]] = &[
    courier::QUERIES,
    courier::CONTROLS,
    device::QUERIES,
    device::COMMANDS,
    device::CONTROLS,
    devices::QUERIES,
    devices::COMMANDS,
    files::QUERIES,
    files::COMMANDS,
    groups::QUERIES,
    groups::COMMANDS,
    link::CONTROLS,
    news::QUERIES,
    news::COMMANDS,
    news::CONTROLS,
    page::QUERIES,
    page::COMMANDS,
    page::CONTROLS,
    people::QUERIES,
    people::COMMANDS,
    reading::QUERIES,
    reading::COMMANDS,
    safety_calls::QUERIES,
    safety_calls::COMMANDS,
    safety_calls::CONTROLS,
    search::CONTROLS,
    sending::QUERIES,
    sending::COMMANDS,
    staff::QUERIES,
    staff::COMMANDS,
];
