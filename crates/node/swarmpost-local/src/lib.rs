//! A whole network of node processes on one machine, and the operator's handle on any network.
//!
//! It sets nodes up and signals them as an operator would, and reaches inside none of them.

mod network;
mod operator;
mod process;

pub use network::{LocalNetwork, Plan, draw_address};
pub use operator::Operator;
pub use process::LocalNode;
