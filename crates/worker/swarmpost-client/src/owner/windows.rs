//! All that an owner needs of Windows beyond files. Its socket is a named pipe, to which only its user and the
//! administrators may write.

#![expect(unsafe_code, reason = "std does not wrap these calls")]

use std::cell::Cell;
use std::io::{self, ErrorKind, Read, Write};
use std::os::windows::io::{AsRawHandle, FromRawHandle, OwnedHandle};
use std::os::windows::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::sync::{LazyLock, Mutex};
use std::time::{Duration, Instant};

use swarmpost_link::lock;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::windows::named_pipe::{ClientOptions, NamedPipeServer, ServerOptions};
use tokio::runtime::{Builder, Runtime};
use windows_sys::Win32::Foundation::ERROR_PIPE_BUSY;
use windows_sys::Win32::System::Diagnostics::Debug::{SEM_NOGPFAULTERRORBOX, SetErrorMode};
use windows_sys::Win32::System::Pipes::GetNamedPipeServerProcessId;
use windows_sys::Win32::System::Threading::{
    CREATE_NEW_PROCESS_GROUP, DETACHED_PROCESS, OpenProcess, PROCESS_TERMINATE, TerminateProcess,
};

/// A lock here bars even reading, so the notice cannot be in the locked file.
pub(super) const NOTICE_FILE: &str = "owner.notice";
const BUSY_GAP: Duration = Duration::from_millis(5);

/// Only asynchronous pipes can time out. Callers may be inside another runtime, so they wait by parking their thread.
static PIPES: LazyLock<Runtime> = LazyLock::new(|| {
    Builder::new_multi_thread().worker_threads(1).enable_all().build().expect("one thread can be started")
});

fn wait<T>(limit: Option<Duration>, work: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    let _pipes = PIPES.enter();
    let work = tokio::time::timeout(limit.unwrap_or(Duration::MAX), work);
    pollster::block_on(tokio::task::coop::unconstrained(work))?
}

pub(super) struct Stream {
    pipe: Mutex<Box<dyn swarmpost_link::ByteStream>>,
    /// The owner's process, at a caller.
    owner: Option<u32>,
    recv_timeout: Cell<Option<Duration>>,
    send_timeout: Cell<Option<Duration>>,
}

impl Stream {
    fn new(pipe: impl swarmpost_link::ByteStream + 'static, owner: Option<u32>) -> Self {
        Self { pipe: Mutex::new(Box::new(pipe)), owner, recv_timeout: None.into(), send_timeout: None.into() }
    }

    pub(super) fn set_recv_timeout(&self, limit: Option<Duration>) -> io::Result<()> {
        self.recv_timeout.set(limit);
        Ok(())
    }

    pub(super) fn set_send_timeout(&self, limit: Option<Duration>) -> io::Result<()> {
        self.send_timeout.set(limit);
        Ok(())
    }
}

impl Read for &Stream {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        wait(self.recv_timeout.get(), lock(&self.pipe).read(bytes))
    }
}

impl Write for &Stream {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        wait(self.send_timeout.get(), lock(&self.pipe).write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Read for Stream {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        (&*self).read(bytes)
    }
}

impl Write for Stream {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        (&*self).write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub(super) struct Listener {
    name: String,
    next: NamedPipeServer,
}

fn pipe_name(elsewhere: Option<u128>) -> io::Result<String> {
    Ok(format!(r"\\.\pipe\swarmpost-{:032x}", elsewhere.ok_or(ErrorKind::NotFound)?))
}

pub(super) fn listen(_socket: &Path, elsewhere: Option<u128>) -> io::Result<Listener> {
    let (name, _pipes) = (pipe_name(elsewhere)?, PIPES.enter());
    Ok(Listener { next: ServerOptions::new().first_pipe_instance(true).create(&name)?, name })
}

/// The pipe's access list has kept other users out.
pub(super) fn accept(listener: &mut Listener, _home_user: u32) -> io::Result<Option<Stream>> {
    let connected = wait(None, listener.next.connect());
    let _pipes = PIPES.enter();
    let pipe = std::mem::replace(&mut listener.next, ServerOptions::new().create(&listener.name)?);
    Ok(connected.ok().map(|()| Stream::new(pipe, None)))
}

pub(super) fn connect(_socket: &Path, elsewhere: Option<u128>, limit: Duration) -> io::Result<Stream> {
    let (name, began, _pipes) = (pipe_name(elsewhere)?, Instant::now(), PIPES.enter());
    let pipe = loop {
        match ClientOptions::new().open(&name) {
            Err(error) if error.raw_os_error() == Some(ERROR_PIPE_BUSY as i32) => {
                if began.elapsed() > limit {
                    return Err(ErrorKind::TimedOut.into());
                }
                std::thread::sleep(BUSY_GAP);
            }
            opened => break opened?,
        }
    };
    let mut owner = 0;
    // SAFETY: the pipe is open.
    let is_known = unsafe { GetNamedPipeServerProcessId(pipe.as_raw_handle(), &mut owner) } != 0;
    Ok(Stream::new(pipe, is_known.then_some(owner)))
}

/// Keeps this process's memory, which holds the key, out of Windows' error reports.
pub fn forbid_core_dumps() -> io::Result<()> {
    // SAFETY: it takes no pointer.
    unsafe { SetErrorMode(SEM_NOGPFAULTERRORBOX) };
    Ok(())
}

pub(super) fn start_detached(command: &mut Command) {
    command.creation_flags(DETACHED_PROCESS | CREATE_NEW_PROCESS_GROUP);
}

pub(super) fn detach() {}

pub(super) fn wake(_: &Stream) {}

pub(super) fn end(stream: &Stream) {
    // SAFETY: the handle is checked, and is this function's own.
    unsafe {
        let process = stream.owner.map(|owner| OpenProcess(PROCESS_TERMINATE, 0, owner));
        if let Some(process) = process.filter(|process| !process.is_null()) {
            TerminateProcess(OwnedHandle::from_raw_handle(process).as_raw_handle(), 1);
        }
    }
}

pub(super) fn keep_private(_file: &Path, _home: &Path) -> io::Result<u32> {
    Ok(0)
}

pub(super) fn surroundings() -> String {
    String::new()
}
