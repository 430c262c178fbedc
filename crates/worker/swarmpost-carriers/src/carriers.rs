//! Joins [`Links`] to a browser.

use std::cell::RefCell;
use std::rc::{Rc, Weak};
use std::time::Duration;

use swarmpost_base::{Moment, PublicKey, WallTime};
use swarmpost_engine::{Engine, Input, Output};
use swarmpost_mail::Event;
use swarmpost_map::WebKey;
use swarmpost_wire::link::LinkId;
use wasm_bindgen::prelude::*;

use crate::{LineId, Links, News, Order, Pace, Way};

/// Takes a line, the name of what happened, a stream and bytes.
type Listener = Closure<dyn FnMut(LineId, String, f64, Vec<u8>)>;

#[wasm_bindgen(module = "/js/lines.js")]
extern "C" {
    type Lines;

    #[wasm_bindgen(constructor)]
    fn new(rtc_port: JsValue, tell: &Listener) -> Lines;
    #[wasm_bindgen(method, js_name = useLastGuard)]
    fn use_last_guard(this: &Lines, last_guard: JsValue);
    #[wasm_bindgen(method)]
    fn connect(this: &Lines, line: LineId, way: &str, host: String, port: u16, all: &[u8], count: usize);
    #[wasm_bindgen(method)]
    fn write(this: &Lines, line: LineId, stream: f64, bytes: &[u8], last: bool, rank: u8);
    #[wasm_bindgen(method)]
    fn cancel(this: &Lines, line: LineId, stream: f64);
    #[wasm_bindgen(method)]
    fn probe(this: &Lines, line: LineId);
    #[wasm_bindgen(method, js_name = tellRate)]
    fn tell_rate(this: &Lines, line: LineId, rate: f64);
    #[wasm_bindgen(method)]
    fn close(this: &Lines, line: LineId);
    #[wasm_bindgen(method, js_name = tickAfter)]
    fn tick_after(this: &Lines, milliseconds: Option<f64>);
    #[wasm_bindgen(method)]
    fn end(this: &Lines);
}

#[wasm_bindgen]
extern "C" {
    #[wasm_bindgen(js_namespace = performance, js_name = now)]
    fn steady_milliseconds() -> f64;
    #[wasm_bindgen(js_namespace = Date, js_name = now)]
    fn wall_milliseconds() -> f64;
}

/// One engine's links in a browser. Dropping it hangs up.
pub struct Carriers(Rc<Shared>);

struct Shared {
    links: RefCell<Links>,
    lines: Lines,
    _listener: Listener,
}

impl Carriers {
    /// The other end of `rtc_port`, a `MessagePort`, goes to `serveRtc` on the page. `wake` is called from the event loop
    /// when there are [`Carriers::inputs`], and should schedule a flush.
    pub fn new(rtc_port: JsValue, wake: impl Fn() + 'static) -> Self {
        Self(Rc::new_cyclic(|shared: &Weak<Shared>| {
            let shared = shared.clone();
            let listener = Listener::new(move |line, what: String, stream: f64, bytes| {
                let Some(shared) = shared.upgrade() else { return };
                if let Some(news) = news(&what, stream as u64, bytes) {
                    shared.links.borrow_mut().hear(now(), line, news);
                }
                shared.give_orders();
                if shared.links.borrow().has_inputs() {
                    wake();
                }
            });
            Shared { links: RefCell::default(), lines: Lines::new(rtc_port, &listener), _listener: listener }
        }))
    }

    /// Carries out one of `engine`'s outputs, or gives it back if it is an event.
    pub fn act(&mut self, output: Output, engine: &Engine) -> Option<Event> {
        self.act_with(output, |key| {
            WebKey::of(
                key,
                engine.map().map().map(AsRef::as_ref),
                &engine.store().read(wall(), |tx| tx.invite()).ok()?,
            )
        })
    }

    /// The same, where `web_key` looks a guard up by its identity.
    pub fn act_with(
        &mut self,
        output: Output,
        web_key: impl FnOnce(PublicKey) -> Option<WebKey>,
    ) -> Option<Event> {
        let event = self.0.links.borrow_mut().act(now(), output, web_key);
        // A flush's outputs leave together, and in their order on the link.
        if event.is_none() {
            self.0.lines.tick_after(Some(0.0));
        }
        event
    }

    /// What the engine is to be told before each flush.
    pub fn inputs(&mut self) -> Vec<(LinkId, Input)> {
        self.0.links.borrow_mut().inputs(now())
    }

    /// Hangs up on every link, and returns which there were.
    pub fn close_all(&mut self) -> Vec<LinkId> {
        self.0.lines.tick_after(Some(0.0));
        self.0.links.borrow_mut().close_all()
    }

    /// Takes what keeps the read guard for the next start, and may have dialled it already. See `lines.js`.
    pub fn use_last_guard(&self, last_guard: JsValue) {
        self.0.lines.use_last_guard(last_guard);
    }

    /// See [`Links::pace`].
    pub fn pace(&self) -> Option<Pace> {
        self.0.links.borrow().pace
    }

    /// Takes the pace that an earlier visit has measured.
    pub fn recall(&mut self, pace: Option<Pace>) {
        self.0.links.borrow_mut().pace = pace;
    }

    /// See [`Links::bytes`].
    pub fn bytes(&self) -> (u64, u64) {
        self.0.links.borrow().bytes()
    }
}

impl Shared {
    fn give_orders(&self) {
        let (lines, now) = (&self.lines, now());
        let (orders, next) = self.links.borrow_mut().orders(now, wall());
        for (line, order) in orders {
            match order {
                Order::Connect { way, address, certificates, is_returning, is_reading } => {
                    let way = match way {
                        Way::WebTransport if is_reading => "reading",
                        Way::WebTransport => "session",
                        Way::WebRtc if is_returning => "return",
                        Way::WebRtc => "channel",
                    };
                    let (host, port) = (address.ip().to_canonical().to_string(), address.port());
                    lines.connect(line, way, host, port, &certificates.concat(), certificates.len());
                }
                Order::Knock { address, tcp } => {
                    let way = if tcp { "ring" } else { "knock" };
                    lines.connect(line, way, address.ip().to_canonical().to_string(), address.port(), &[], 1);
                }
                Order::Write { stream, bytes, last, rank } => {
                    lines.write(line, stream as f64, &bytes, last, rank)
                }
                Order::Cancel(stream) => lines.cancel(line, stream as f64),
                Order::Probe => lines.probe(line),
                Order::Rate(rate) => lines.tell_rate(line, rate as f64),
                Order::Close => lines.close(line),
            }
        }
        lines.tick_after(next.map(|next| (next - now).as_secs_f64() * 1000.0));
    }
}

impl Drop for Shared {
    fn drop(&mut self) {
        self.lines.end();
    }
}

fn wall() -> WallTime {
    WallTime(wall_milliseconds() as u64)
}

fn now() -> Moment {
    Moment((steady_milliseconds() * 1000.0) as u64)
}

/// `None` for a tick of the timer.
fn news(what: &str, stream: u64, bytes: Vec<u8>) -> Option<News> {
    Some(match what {
        "heard" => News::Heard,
        "took" => News::Took(Duration::from_millis(stream)),
        "up" => News::Up,
        "data" => News::Data(stream, bytes.into()),
        "end" => News::End(stream),
        "delivered" => News::Delivered(stream),
        "echo" => News::Echo,
        "room" => News::Room,
        "closed" => News::Closed,
        _ => return None,
    })
}
