//! Gives the core a browser's links and clocks.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use js_sys::Function;
use serde::Serialize;
use swarmpost_base::{Moment, Now, system_random};
use swarmpost_carriers::{Carriers, Pace};
use swarmpost_core::preparing::{self, Try};
use swarmpost_core::requests::{GetContent, ListUnqueued, NoteUnpacking};
use swarmpost_core::{Call, Caller, Context, Core, Founding, Request, UsageMeter};
use swarmpost_engine::{Engine, Output, Receive};
use swarmpost_envelope::Identity;
use swarmpost_mail::social::Preparation;
use swarmpost_mail::{Error, Row, Setting, Store};
use wasm_bindgen::prelude::*;

use crate::files::check;
use crate::values::{take, to_js};
use crate::{Files, wall};

#[wasm_bindgen]
extern "C" {
    #[wasm_bindgen(js_namespace = performance, js_name = now)]
    fn milliseconds_awake() -> f64;
}

/// The two clocks are rounded apart by less.
const SLEEP_MIN: Duration = Duration::from_secs(2);
const PACE: Setting<Option<Pace>> = Setting::new("pace");

/// A core that is open.
#[wasm_bindgen]
pub struct Device {
    core: RefCell<Core>,
    links: Carriers,
    /// What the store has of their pace.
    pace: Option<Pace>,
    usage: UsageMeter,
    /// The clocks at the last look, and how long the phone had slept by then.
    clocks: Cell<(Now, Duration)>,
    preparing: Option<Try>,
}

#[wasm_bindgen]
impl Device {
    /// Opens the store, and begins to connect. `wake` asks for a [`Device::step`].
    #[wasm_bindgen(constructor)]
    pub fn new(
        files: &Files,
        ticket: &[u8],
        rtc_port: JsValue,
        last_guard: JsValue,
        wake: Function,
    ) -> Result<Device, JsError> {
        Self::around(files.store(ticket)?, rtc_port, wake)
            .inspect(|device| device.links.use_last_guard(last_guard))
    }

    /// One that only waits to be linked, and keeps nothing. The same `seed` gives the same code.
    pub fn waiting(
        invite: String,
        seed: &[u8],
        rtc_port: JsValue,
        wake: Function,
    ) -> Result<Device, JsError> {
        let invite = check(&Founding::Join { invite })?.invite;
        let store = Store::in_memory(Identity::from_seed(seed.try_into()?), &invite, &mut system_random())?;
        Self::around(store, rtc_port, wake)
    }

    fn around(store: Store, rtc_port: JsValue, wake: Function) -> Result<Device, JsError> {
        store.trials.take_over_all();
        let mut core = Core::new(Engine::new(store, system_random())?, &mut system_random());
        let now = Now::new(awake(), wall());
        core.engine.set_receive(Receive::Push);
        core.set_online(now.moment, true);
        let pace = core.engine.store().read(now.wall, |tx| tx.setting(PACE)).ok().flatten().flatten();
        let mut links = Carriers::new(rtc_port, move || drop(wake.call0(&JsValue::NULL)));
        links.recall(pace);
        Ok(Self {
            core: RefCell::new(core),
            links,
            pace,
            usage: UsageMeter::new((0, 0), now.moment),
            clocks: Cell::new((now, Duration::ZERO)),
            preparing: None,
        })
    }

    /// Carries out a [`Call`].
    #[wasm_bindgen(js_name = call)]
    pub fn call_by_name(&self, call: JsValue) -> Result<JsValue, JsError> {
        Ok(to_js(&self.core.borrow_mut().call(self.now(), true, take::<Call>(&call)?)?))
    }

    /// See [`Core::revision`].
    pub fn revision(&self) -> f64 {
        self.core.borrow().revision() as f64
    }

    /// Has the links tried again now, as when the phone has found a network.
    pub fn hurry(&mut self) {
        self.core.get_mut().engine.hurry();
    }

    /// Runs the engine once, and returns the milliseconds until it is to run again.
    pub fn step(&mut self) -> Option<f64> {
        self.run(true)
    }

    /// Hangs up, and leaves nothing half done.
    pub fn close(mut self) {
        self.withdraw().ok();
        let now = self.now();
        self.core.get_mut().set_online(now.moment, false);
        self.run(false);
    }

    /// Queues the texts whose turn it is. Gives the next file's job for the codecs, if there is one.
    pub fn begin_preparing(&mut self) -> Result<Option<Vec<u8>>, JsError> {
        while let Some(next) = preparing::first(self)? {
            match preparing::begin(self, &next, true)? {
                Some((this, job)) if job.needs_codecs() => {
                    self.preparing = Some(this);
                    return for_codecs(&job).map(Some);
                }
                Some((this, job)) => this.end(self, job.pack())?,
                None => {}
            }
        }
        Ok(None)
    }

    /// Queues the texts and voice notes that wait behind files, since the codecs cannot be had yet.
    pub fn pass_files(&mut self) -> Result<(), JsError> {
        for next in self.call(ListUnqueued {})? {
            if next.problem.is_none()
                && (next.file_name.is_none() || next.preparation == Preparation::Voice)
                && let Some((this, job)) = preparing::begin(self, &next, true)?
            {
                this.end(self, job.pack())?;
            }
        }
        Ok(())
    }

    /// Takes what the codecs made of that job.
    pub fn end_preparing(&mut self, outcome: &[u8]) -> Result<(), JsError> {
        let outcome = ciborium::from_reader(outcome)?;
        Ok(self.preparing.take().map_or(Ok(()), |this| this.end(self, outcome))?)
    }

    /// Leaves that job's message to the worker, with the reason.
    pub fn fail_preparing(&mut self, why: &str) -> Result<(), JsError> {
        Ok(self.preparing.take().map_or(Ok(()), |this| this.end(self, Err(preparing::problem(why))))?)
    }

    /// Puts that job back, since the codecs could not be had.
    pub fn withdraw(&mut self) -> Result<(), JsError> {
        Ok(self.preparing.take().map_or(Ok(()), |this| this.withdraw(self))?)
    }

    /// The next file that only the codecs can show to unpack, which it must before it is delivered.
    pub fn next_trial(&mut self) -> Option<f64> {
        loop {
            let row = self.core.get_mut().engine.store().trials.first()?.0 as f64;
            match self.file(row) {
                Ok(None) => return Some(row),
                tried => self.end_trial(row, tried.ok().map(|_| true)),
            }
        }
    }

    /// Counts a trial, and gives its file for the codecs.
    pub fn begin_trial(&mut self, row: f64) -> Result<Vec<u8>, JsError> {
        self.core.get_mut().engine.write(wall(), |tx| tx.begin_trial(Row(row as i64)))?;
        self.packed_file(row)
    }

    /// Without a result, the engine has it tried again, or gives it up.
    pub fn end_trial(&mut self, row: f64, unpacks: Option<bool>) {
        let (engine, row) = (&mut self.core.get_mut().engine, Row(row as i64));
        engine.store().trials.remove(row);
        unpacks.map(|unpacks| engine.write(wall(), |tx| tx.end_trial(row, unpacks)));
    }

    /// A message's file, unless only the codecs can unpack it.
    pub fn file(&self, row: f64) -> Result<Option<Vec<u8>>, JsError> {
        match self.call(GetContent { row: Row(row as i64) })?.1.unpack() {
            Err(Error::Unpack) => Ok(None),
            message => Ok(Some(message?.data.into())),
        }
    }

    /// The same as it travelled, for the codecs.
    pub fn packed_file(&self, row: f64) -> Result<Vec<u8>, JsError> {
        for_codecs(&self.call(GetContent { row: Row(row as i64) })?.1)
    }

    /// The codecs have found that a file is not what its head says. It always fails, with the words for that.
    pub fn note_unpacking_failed(&self, row: f64) -> Result<(), JsError> {
        self.call(NoteUnpacking { row: Row(row as i64), worked: false })?;
        Err(Error::Unpack.into())
    }
}

impl Device {
    /// `performance.now` stops while a phone sleeps. Its links must seem as stale as they are when it wakes.
    fn now(&self) -> Now {
        let (last, slept) = self.clocks.get();
        let now = Now::new(awake(), wall());
        let gap = (now.wall - last.wall).saturating_sub(now.moment - last.moment);
        let slept = if gap < SLEEP_MIN { slept } else { slept + gap };
        self.clocks.set((now, slept));
        Now::new(now.moment + slept, now.wall)
    }

    fn run(&mut self, online: bool) -> Option<f64> {
        let (now, mut outputs) = (self.now(), Vec::new());
        let core = self.core.get_mut();
        for (link, input) in self.links.inputs() {
            core.engine.handle(now.moment, link, input);
        }
        core.engine.tick(now.moment, &mut outputs);
        act(core, &mut self.links, &mut outputs);
        self.usage.record(core, now, self.links.bytes(), online);
        if std::mem::replace(&mut self.pace, self.links.pace()) != self.pace {
            core.engine.write(now.wall, |tx| tx.set_setting(PACE, &self.pace)).ok();
        }
        let next = core.engine.flush(now, &mut outputs);
        act(core, &mut self.links, &mut outputs);
        next.map(|next| (next - self.now().moment).as_secs_f64() * 1e3)
    }
}

impl Caller for Device {
    fn call<R: Request>(&self, request: R) -> Result<R::Answer, Error> {
        request
            .carry_out(&mut self.core.borrow_mut(), &Context { now: self.now(), key: None, may_queue: true })
    }
}

fn act(core: &mut Core, links: &mut Carriers, outputs: &mut Vec<Output>) {
    for output in outputs.drain(..) {
        if let Some(event) = links.act(output, &core.engine) {
            core.hear(&event);
        }
    }
}

fn awake() -> Moment {
    Moment((milliseconds_awake() * 1e3) as u64)
}

fn for_codecs(value: &impl Serialize) -> Result<Vec<u8>, JsError> {
    let mut bytes = Vec::new();
    ciborium::into_writer(value, &mut bytes)?;
    Ok(bytes)
}
