//! Limits that more than one crate must agree on.

use std::time::Duration;

/// Fsynced copies behind every acknowledgment.
pub const ACK_COPIES_MIN: usize = 3;
/// Crashes in one swarm, lost disks included, that a saved message survives.
pub const CRASHES_TOLERATED: usize = 2;
/// The smallest swarm: its majority is [`ACK_COPIES_MIN`].
pub const SWARM_MEMBERS_MIN: usize = 5;
/// The largest swarm.
pub const SWARM_MEMBERS_MAX: usize = 7;
/// The fewest hosts that relay: two for each duty.
pub const RELAY_HOSTS_MIN: usize = 6;

/// The largest message, text and attachment together.
pub const MESSAGE_BYTES_MAX: usize = 25 * 1024 * 1024;
/// The largest sealed body in the main lane. It holds 8,000 bytes of text; more travels as parts.
pub const HEAD_BYTES_MAX: usize = 8704;
/// The sealed size of every part but a message's last, which is shorter.
pub const PART_BYTES_MAX: usize = 32 * 1024;
/// The most parts in one message.
pub const PARTS_MAX: u16 = 1024;
/// The most items in one send, probe or request for parts.
pub const BATCH_ITEMS_MAX: usize = 256;
/// The largest onion payload, as the guard sees it.
pub const PAYLOAD_BYTES_MAX: usize = 144 * 1024;
/// The most routes that one onion offers its guard.
pub const ROUTES_MAX: usize = 3;
/// The largest reply frame, as the guard sees it.
pub const REPLY_FRAME_BYTES_MAX: usize = 16 * 1024;
/// Reply bytes that a member may send on a new circuit before it gets credit.
pub const CIRCUIT_WINDOW_BYTES: u32 = 192 * 1024;
/// The most frames on a circuit's branch. A guard holds them all until they are claimed.
pub const BRANCH_FRAMES_MAX: usize = 640;
/// The most that those frames come to.
pub const BRANCH_BYTES_MAX: usize = 3 << 20;
/// The largest frame between nodes.
pub const PEER_FRAME_BYTES_MAX: usize = 8 * 1024 * 1024;

/// How much longer parts live than their head.
pub const PART_GRACE: Duration = Duration::from_hours(24);
/// How long each onion key is a node's newest but one.
pub const ONION_KEY_PERIOD: Duration = Duration::from_hours(14 * 24);

const _: () = assert!(ACK_COPIES_MIN > CRASHES_TOLERATED);
const _: () = assert!(SWARM_MEMBERS_MIN / 2 + 1 >= ACK_COPIES_MIN);
const _: () = assert!(PARTS_MAX as usize * (PART_BYTES_MAX - 64) > MESSAGE_BYTES_MAX);
const _: () = assert!(crate::padding::padded_len(PAYLOAD_BYTES_MAX) == PAYLOAD_BYTES_MAX);
