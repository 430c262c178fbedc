//! The least that a link allows: one handshake, one request, and the sealed mail with no header, padding or loss.

use anyhow::Result;
use swarmpost_base::MessageId;
use swarmpost_envelope::{Content, Destination, Identity, Packed, Sketch, Stamp, seal_head};
use swarmpost_radio::LinkSpec;

/// What a request and its answer take beyond the guard.
const FLEET_SECONDS: f64 = 0.3;

/// The bytes that must come until a message is shown, legible and whole.
pub fn sealed_bytes(packed: &Packed) -> Result<[usize; 3]> {
    let (sender, id) = (Identity::from_seed([1; 32]), MessageId([2; 16]));
    let (content, parts) = packed.seal_parts(&sender, &sender.address().0, id);
    let head = seal_head(&sender, &Destination::Person(sender.address()), id, Stamp::default(), &content)?;
    let whole = parts.iter().map(|part| part.len()).sum();
    let sketch = match content {
        Content::Chat { manifest: Some(manifest), preview: Some(preview), .. } => {
            Sketch::announced(manifest, &preview).and_then(|sketch| sketch.open(&parts[0]))
        }
        _ => None,
    };
    Ok([0, sketch.map_or(whole, |sketch| sketch.len()), whole].map(|bytes| head.body.len() + bytes))
}

/// At the link's mean round trip and rate.
pub fn seconds(link: &LinkSpec, bytes: usize) -> f64 {
    let share = link.rate_changes.map_or(1.0, |changes| changes.low.midpoint(changes.high));
    link.rtt.low + link.rtt.high + FLEET_SECONDS + link.seconds_to_download(bytes) / share
}
