//! Keeps a node from hoarding memory.
//!
//! jemalloc gives each thread an arena and a cache, and tidies them only as that thread allocates. One that mostly
//! fsyncs would keep the garbage of its largest job for good.

use std::{ffi::CStr, ptr::null_mut};

/// Has this thread allocate from the main thread's arena, with no cache.
pub fn share_main_arena() {
    set(c"thread.arena", 0u32);
    set(c"thread.tcache.enabled", false);
}

fn set<T: Copy>(name: &CStr, mut value: T) {
    // SAFETY: the name ends in a zero, and jemalloc only reads the value, after checking its size.
    #[expect(unsafe_code, reason = "the safe wrapper needs a crate that is not maintained")]
    let error = unsafe {
        tikv_jemalloc_sys::mallctl(
            name.as_ptr(),
            null_mut(),
            null_mut(),
            (&raw mut value).cast(),
            size_of::<T>(),
        )
    };
    debug_assert_eq!(error, 0);
}

/// jemalloc reads this as it starts. By default it keeps freed pages for 10 s, which doubles a guard that sheds links.
#[expect(unsafe_code, reason = "jemalloc takes its settings from this symbol")]
#[unsafe(export_name = "_rjem_malloc_conf")]
#[used]
static SETTINGS: &[u8; 20] = b"dirty_decay_ms:1000\0";
