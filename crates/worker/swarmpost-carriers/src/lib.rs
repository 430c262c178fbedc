//! A browser's links to guards: WebTransport, and WebRTC over TCP where that fails.
//!
//! [`Links`] decides everything, with the session that the native client runs. The scripts in `js/` only move bytes, and
//! [`Carriers`] joins the two.

mod carriers;
mod dial;
mod knocks;
mod line;
mod links;
mod pace;
mod risks;
mod wire;

pub use carriers::Carriers;
pub use line::{LineId, News, Order, Way};
pub use links::Links;
pub use pace::Pace;
