//! The process that does nothing but own a home: starting one, and being one.

use std::ffi::OsString;
use std::io;
use std::path::Path;
use std::process::{ChildStdin, Command, Stdio};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;

use serde::{Deserialize, Serialize};

use super::dialling::{Line, TICK, TICKS_UNTIL_ENDED};
use super::protocol::Purpose;
use super::{CallerId, Callers, Route, Wish, process, protocol, serving};
use crate::home::at;
use crate::{Error, Home, Identity, Result};

/// It goes down a pipe, so that the key shows in no list of processes, and no passphrase is asked for twice.
#[derive(Serialize, Deserialize)]
struct Start {
    folder: OsString,
    identity: Identity,
    route: Route,
    wish: Wish,
}

/// Runs `program owner`. Returns the pipe that keeps it alive until this caller has connected, unless another owns the home.
///
/// It fails with [`Error::Closed`] if the process ends without a word.
pub(super) fn start(program: &Path, home: &Home, route: &Route, wish: Wish) -> Result<Option<ChildStdin>> {
    let mut command = Command::new(program);
    // It may outlive this process, and must keep none of its pipes or folders open.
    command.arg("owner").current_dir("/").stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null());
    process::start_detached(&mut command);
    let mut child = command.spawn().map_err(at(program))?;
    let (mut input, mut output) = child.stdin.take().zip(child.stdout.take()).expect("both are piped");
    let start = Start {
        folder: home.path().into(),
        identity: home.for_owner().identity().clone(),
        route: route.clone(),
        wish,
    };
    // If this fails, so does the wait for its answer.
    protocol::send(&mut input, &start).ok();
    let (tell, told) = mpsc::channel();
    let listen = move || tell.send(protocol::receive::<Result<bool>>(&mut output)).ok();
    thread::Builder::new().spawn(listen).map_err(at(program))?;
    let mut silent_ticks = 0;
    let answer = loop {
        match told.recv_timeout(TICK) {
            // That waits for an owner which is opening its store, for as long as it is alive.
            Err(RecvTimeoutError::Timeout)
                if Line::dial(home).is_ok_and(|line| line.begin(&Purpose::Watch).is_ok()) =>
            {
                break Ok(Ok(true));
            }
            Err(RecvTimeoutError::Timeout) if silent_ticks < TICKS_UNTIL_ENDED => silent_ticks += 1,
            Err(_) => break child.kill().map(|()| Ok(false)),
            Ok(answer) => break answer,
        }
    };
    thread::Builder::new().spawn(move || child.wait()).map_err(at(program))?;
    Ok(answer.unwrap_or(Err(Error::Closed))?.then_some(input))
}

/// What a program does when [`crate::Handle::connect_with`] has started it with the argument `owner`.
///
/// It returns once the last caller has left. It must be called inside a tokio runtime.
pub async fn serve_as_owner() -> io::Result<()> {
    process::detach();
    process::forbid_core_dumps()?;
    let Start { folder, identity, route, wish } = protocol::receive(&mut io::stdin())?;
    let (home, callers) = (Home::unlocked(folder.into(), identity), Callers::new(route, wish, true));
    let owned = serving::own(&home, callers);
    let tell = |answer: Result<bool, &Error>| protocol::send(&mut io::stdout(), &answer);
    if let (Err(_), Err(error)) = (tell(owned.as_ref().map(Option::is_some)), &owned) {
        // It names a file whose path is not text.
        tell(Err(&Error::Stalled(error.to_string())))?;
    }
    let Ok(Some(host)) = owned else { return Ok(()) };
    let started = host.clone();
    tokio::task::spawn_blocking(move || {
        io::copy(&mut io::stdin(), &mut io::sink()).ok();
        started.with_callers(|callers| callers.remove(CallerId::FIRST))
    });
    let mut changes = host.changes.subscribe();
    while host.is_open() && changes.changed().await.is_ok() {}
    // Those who knew a store that has been replaced must not go on with another, where rows mean something else.
    if host.is_replaced() {
        host.attended.closed().await;
    }
    Ok(())
}
