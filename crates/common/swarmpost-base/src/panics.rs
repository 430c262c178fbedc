//! A panic in a codec costs one message, or one link. Any other still ends the program.

use std::cell::Cell;
use std::panic::{self, AssertUnwindSafe};

thread_local! {
    static IS_IN_CODEC: Cell<bool> = const { Cell::new(false) };
}

/// Runs a codec on this thread, and gives `None` if it panics.
pub fn guarded<T>(work: impl FnOnce() -> T) -> Option<T> {
    let outer = IS_IN_CODEC.replace(true);
    let outcome = panic::catch_unwind(AssertUnwindSafe(work));
    IS_IN_CODEC.set(outer);
    outcome.ok()
}

/// Makes every panic outside a codec abort the process, as `panic = "abort"` would, and those inside one silent.
pub fn abort_on_other_panics() {
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        if !IS_IN_CODEC.get() {
            report(panic);
            std::process::abort();
        }
    }));
}
