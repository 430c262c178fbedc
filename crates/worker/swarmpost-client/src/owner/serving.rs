//! The owner's end of its socket, with a thread for each connection.

use std::io;
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::{Duration, Instant};

#[cfg(unix)]
use interprocess::local_socket::prelude::*;
use swarmpost_core::{Value, encode};

use super::dialling::Line;
use super::ownership::Door;
use super::process::Stream;
use super::protocol::{self, Greeting, Order, Purpose, STRANGER_BYTES_MAX, Secret, Side};
use super::{CallerId, Callers, Ownership};
use crate::home::at;
use crate::host::Host;
use crate::{Error, Home, Options, Result, machine};

/// How long a home may go without an owner that answers, and the gap between tries.
pub(super) const OWNER_WAIT: Duration = Duration::from_secs(30);
pub(super) const TRY_GAP: Duration = Duration::from_millis(10);
const STRANGER_WAIT: Duration = Duration::from_secs(10);

/// Makes this program a home's owner, in place of a detached one.
pub(crate) fn take_over(home: &Home, options: &Options, callers: Callers) -> Result<Arc<Host>> {
    let whole = home.with_whole_path()?;
    start(&whole, wrest(home, &whole)?, options.clone(), callers, true)
}

/// The same for a program that has been deposed. It is to `reopen` the store for its `host`.
pub(crate) fn take_back(
    home: &Home,
    host: Arc<Host>,
    reopen: impl FnOnce(Ownership) -> Result<()>,
) -> Result<()> {
    let (ownership, door) = wrest(home, home)?;
    serve(home, door, true, || reopen(ownership).map(|()| host)).map(drop)
}

fn wrest(home: &Home, whole: &Home) -> Result<(Ownership, Door)> {
    let began = Instant::now();
    while began.elapsed() < OWNER_WAIT {
        if let Some(taken) = take(whole, true)? {
            return Ok(taken);
        }
        match Line::dial(whole).and_then(|line| line.begin(&Purpose::TakeOver)) {
            // Only a program answers that.
            Ok(()) => break,
            Err(error) if error.kind() == io::ErrorKind::TimedOut => {
                return Err(Error::Frozen(home.path().into()));
            }
            Err(_) => thread::sleep(TRY_GAP),
        }
    }
    Err(Error::HomeInUse(home.path().into()))
}

/// Makes this process a home's detached owner, unless another owns it.
pub(super) fn own(home: &Home, callers: Callers) -> Result<Option<Arc<Host>>> {
    take(home, false)?.map(|taken| start(home, taken, Options::default(), callers, false)).transpose()
}

fn take(home: &Home, is_program: bool) -> Result<Option<(Ownership, Door)>> {
    match Ownership::take(home.path(), is_program).map_err(at(home.path()))? {
        None => machine::claim(home.path()).map(|_| None),
        taken => Ok(taken),
    }
}

fn start(
    home: &Home,
    (ownership, door): (Ownership, Door),
    options: Options,
    mut callers: Callers,
    is_program: bool,
) -> Result<Arc<Host>> {
    callers.home = Some(home.path().into());
    serve(home, door, is_program, || Host::open(home, options, callers, Some(ownership)))
}

/// Serves the callers of the host that `open` gives.
fn serve(
    home: &Home,
    door: Door,
    is_program: bool,
    open: impl FnOnce() -> Result<Arc<Host>>,
) -> Result<Arc<Host>> {
    let runtime = tokio::runtime::Handle::current();
    let server = Arc::new(Server { secret: Secret::of(home), is_program, runtime, host: OnceLock::new() });
    let serving = server.clone();
    // Before the store is opened, since an upgrade takes long enough to pass for being frozen.
    let accept = move || {
        for stream in door {
            let server = serving.clone();
            thread::Builder::new().spawn(move || server.serve(stream)).ok();
        }
    };
    thread::Builder::new().spawn(accept).map_err(at(home.path()))?;
    let host = open();
    server.host.get_or_init(|| host.as_ref().ok().cloned());
    host
}

struct Server {
    secret: Secret,
    is_program: bool,
    runtime: tokio::runtime::Handle,
    /// `None` if the store could not be opened.
    host: OnceLock<Option<Arc<Host>>>,
}

impl Server {
    fn serve(&self, mut stream: Stream) -> io::Result<()> {
        let purpose = self.greet(&mut stream)?;
        let (Some(host), _runtime) = (self.host.wait(), self.runtime.enter()) else { return Ok(()) };
        host.check_in_place();
        match purpose {
            Purpose::TakeOver if self.is_program && host.is_open() => protocol::send(&mut stream, &()),
            Purpose::TakeOver => {
                host.close();
                Ok(())
            }
            Purpose::Watch => self.tell_of_changes(host, stream),
            Purpose::Call { route, wish, has_started_it } => {
                let added = host.with_callers(|callers| {
                    if has_started_it && !self.is_program {
                        callers.remove(CallerId::FIRST);
                    }
                    callers.add(route, wish)
                });
                let Some(caller) = added.ok().filter(|_| host.is_open()) else { return Ok(()) };
                let _attending = host.attended.subscribe();
                let served = take_orders(host, caller, &mut stream);
                host.with_callers(|callers| callers.remove(caller)).ok();
                served.and_then(|()| protocol::send(&mut stream, &Ok::<_, Error>(Value::Null)))
            }
        }
    }

    fn greet(&self, stream: &mut Stream) -> io::Result<Purpose> {
        stream.set_recv_timeout(Some(STRANGER_WAIT))?;
        let proof = self.secret.prove(Side::Owner, protocol::receive_within(stream, STRANGER_BYTES_MAX)?);
        let nonce = rand::random();
        protocol::send(stream, &Greeting { proof, nonce, release: protocol::release() })?;
        self.secret.check(Side::Caller, nonce, protocol::receive_within(stream, STRANGER_BYTES_MAX)?)?;
        stream.set_recv_timeout(None)?;
        protocol::receive(stream)
    }

    fn tell_of_changes(&self, host: &Host, mut stream: Stream) -> io::Result<()> {
        let mut changes = host.changes.subscribe();
        while host.is_open() {
            protocol::send(&mut stream, &())?;
            protocol::receive::<()>(&mut stream)?;
            self.runtime.block_on(changes.changed()).map_err(io::Error::other)?;
        }
        Ok(())
    }
}

/// Ends without an error when the caller leaves.
fn take_orders(host: &Host, caller: CallerId, stream: &mut Stream) -> io::Result<()> {
    protocol::send(stream, &())?;
    loop {
        let answer = match protocol::receive(stream)? {
            Order::Leave => return Ok(()),
            order @ Order::Printed(_) => {
                host.obey(caller, order).ok();
                continue;
            }
            order => host.obey(caller, order),
        };
        match &answer {
            // The caller asks the next owner.
            Err(Error::Closed) => return Err(io::ErrorKind::ConnectionAborted.into()),
            // It names a file whose path is not text.
            Err(error) if encode(error).is_err() => {
                protocol::send(stream, &Err::<(), _>(Error::Stalled(error.to_string())))
            }
            _ => protocol::send(stream, &answer),
        }?;
    }
}
