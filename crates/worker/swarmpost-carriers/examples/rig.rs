//! The least worker that uses the carriers: the real engine, on a store in memory. The tests in `browser/` drive it.

use swarmpost_base::{Moment, Now, WallTime, system_random};
use swarmpost_carriers::Carriers;
use swarmpost_engine::{Engine, Output, Receive};
use swarmpost_envelope::{Identity, Message};
use swarmpost_mail::{Draft, Event, Store};
use wasm_bindgen::prelude::*;

/// One device.
#[wasm_bindgen]
pub struct Rig {
    engine: Engine,
    carriers: Carriers,
    delivered: Vec<String>,
    /// How often it has dialled.
    pub dials: u32,
}

fn now(milliseconds: f64) -> Now {
    let moment = Moment((milliseconds * 1000.0) as u64);
    Now { moment, running: moment, wall: wall() }
}

fn wall() -> WallTime {
    WallTime(js_sys::Date::now() as u64)
}

#[wasm_bindgen]
impl Rig {
    /// It is offline at first.
    #[wasm_bindgen(constructor)]
    pub fn new(invite: &str, port: JsValue, wake: js_sys::Function) -> Result<Self, JsError> {
        let identity = Identity::generate(&mut system_random());
        let store = Store::in_memory(identity, &invite.parse()?, &mut system_random())?;
        let mut engine = Engine::new(store, system_random())?;
        engine.set_receive(Receive::Push);
        let carriers = Carriers::new(port, move || drop(wake.call0(&JsValue::NULL)));
        Ok(Self { engine, carriers, delivered: Vec::new(), dials: 0 })
    }

    /// Where others write to it.
    pub fn address(&self) -> String {
        self.engine.store().identity().address().to_string()
    }

    /// Whether a guard has told it to wait.
    pub fn is_in_line(&self, at: f64) -> bool {
        self.engine.wait_in_line(now(at).moment).is_some()
    }

    /// Connects, or hangs up.
    pub fn set_online(&mut self, at: f64, online: bool) {
        self.engine.set_online(now(at).moment, online);
        self.engine.fetch(now(at).moment);
    }

    /// Queues a text, or a file if there is `data`.
    pub fn send(&mut self, to: &str, text: String, data: Vec<u8>) -> Result<(), JsError> {
        let message = if data.is_empty() { Message::text(text) } else { Message::file(text, data) };
        let draft = Draft::to(self.engine.store().read(wall(), |tx| tx.resolve_person(to))?, message);
        let packed = draft.pack()?;
        Ok(self.engine.write(wall(), |tx| tx.queue_packed(&draft, &packed)).map(drop)?)
    }

    /// Returns the milliseconds until the next flush.
    pub fn flush(&mut self, at: f64) -> Result<Option<f64>, JsError> {
        let (now, mut outputs) = (now(at), Vec::new());
        self.carriers
            .inputs()
            .into_iter()
            .for_each(|(link, input)| self.engine.handle(now.moment, link, input));
        let next = self.engine.flush(now, &mut outputs);
        for output in outputs {
            self.dials += u32::from(matches!(output, Output::Dial { .. }));
            if let Some(Event::Delivered { row, .. }) = self.carriers.act(output, &self.engine) {
                self.delivered.push(self.engine.store().read(wall(), |tx| tx.content(row))?.text);
            }
        }
        Ok(next.map(|next| (next - now.moment).as_secs_f64() * 1000.0))
    }

    /// Whether the outbox is saved, and all mail is fetched with its files.
    pub fn is_synced(&self) -> Result<bool, JsError> {
        let has_files = self.engine.store().read(wall(), |tx| tx.downloading().is_done())?;
        Ok(has_files && self.engine.is_fetched()? && self.engine.is_flushed()?)
    }

    /// The text of each message, in the order of delivery.
    pub fn delivered(&self) -> Vec<String> {
        self.delivered.clone()
    }

    /// Whether the last link was by WebRTC.
    pub fn used_tcp(&self) -> bool {
        self.engine.used_tcp()
    }

    /// Why the last dial failed.
    pub fn obstacle(&self) -> Option<String> {
        self.engine.obstacle().map(ToString::to_string)
    }

    /// What has come on its streams.
    pub fn received_bytes(&self) -> f64 {
        self.carriers.bytes().1 as f64
    }
}
