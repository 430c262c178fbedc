//! One process owns a home: it alone has the store open and the links up. Any other calls it through a local socket.
//!
//! That is a detached process, which the first caller starts and which ends with the last, unless a program has opened a
//! [`crate::Client`]. It may end at any moment. Its callers then start another, and repeat what was unanswered.
//!
//! A program that is frozen cannot be ended, so a caller deposes it. It takes the home back when it wakes.

mod callers;
mod calling;
mod detached;
mod dialling;
mod ownership;
#[cfg_attr(windows, path = "windows.rs")]
mod process;
mod protocol;
mod route;

mod serving;
#[cfg(test)]
mod tests;

pub(crate) use callers::{CallerId, Callers, Wish};
pub(crate) use calling::Remote;
pub use detached::serve_as_owner;
pub(crate) use ownership::{Ownership, Reign};
pub use process::forbid_core_dumps;
pub(crate) use protocol::Order;
pub(crate) use route::Route;
pub(crate) use serving::{take_back, take_over};
