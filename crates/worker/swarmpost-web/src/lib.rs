//! The core in a browser's worker. `page/app/worker.js` in `swarmpost-ui` drives it, and `./build` makes the site.
//!
//! It has none of the slow codecs, whose panics could not be caught here. `swarmpost-web-codecs` runs those in a worker
//! that may die.

mod device;
mod files;
mod values;

pub use device::Device;
pub use files::Files;
use wasm_bindgen::prelude::*;

#[wasm_bindgen]
extern "C" {
    #[wasm_bindgen(js_namespace = console)]
    fn error(text: String);
}

/// A panic would otherwise say only "unreachable".
#[wasm_bindgen(start)]
pub fn report_panics() {
    std::panic::set_hook(Box::new(|panic| error(panic.to_string())));
}

fn wall() -> swarmpost_base::WallTime {
    swarmpost_base::WallTime(js_sys::Date::now() as u64)
}
