//! Reaching an owner, and telling one that is busy from one that is frozen.
//!
//! An owner greets a new connection whatever its store is doing. So one that does not is woken, and then ended or deposed.

use std::io::{self, ErrorKind, Read, Write};
use std::time::Duration;

#[cfg(unix)]
use interprocess::local_socket::prelude::*;

use swarmpost_system::{FileId, id_of};

use super::ownership::{Notice, Reign};
use super::process::{self, Stream};
use super::protocol::{self, Greeting, Nonce, Purpose, STRANGER_BYTES_MAX, Secret, Side};
use crate::Home;
use crate::home::STORE_FILE;

/// Waits are counted in these, and not by a clock, which runs on while the caller too is frozen.
pub(super) const TICK: Duration = Duration::from_secs(1);
pub(super) const TICKS_UNTIL_ENDED: u32 = 8;
const TICKS_UNTIL_GIVEN_UP: u32 = 15;

/// A connection to an owner that has shown that it holds the key. It waits for as long as that is alive.
pub(super) struct Line {
    home: Home,
    stream: Stream,
    greeting: Greeting,
    reign: Reign,
    /// If that file changes too, the whole home has been replaced, which this owner must be left to say.
    store: Option<FileId>,
}

impl Line {
    /// Fails with [`ErrorKind::TimedOut`] if the owner is frozen, and can be neither ended nor deposed.
    pub(super) fn dial(home: &Home) -> io::Result<Self> {
        let reign = Reign::in_force(home.path());
        let (notice, nonce) = (Notice::of(home.path()), rand::random::<Nonce>());
        let mut stream = notice.connect(home.path())?;
        stream.set_recv_timeout(Some(TICK)).and_then(|()| stream.set_send_timeout(Some(TICK)))?;
        protocol::send(&mut stream, &nonce)?;
        let rouse = |ticks| {
            match ticks {
                TICKS_UNTIL_GIVEN_UP => return Err(ErrorKind::TimedOut.into()),
                TICKS_UNTIL_ENDED if !notice.is_program => process::end(&stream),
                TICKS_UNTIL_ENDED.. if notice.may_be_deposed => reign.end(),
                _ => process::wake(&stream),
            }
            if reign.is_over() { Err(ErrorKind::ConnectionAborted.into()) } else { Ok(()) }
        };
        let greeting: Greeting = protocol::receive_within(&mut Patient(&stream, rouse), STRANGER_BYTES_MAX)?;
        Secret::of(home).check(Side::Owner, nonce, greeting.proof)?;
        Ok(Self { home: home.clone(), stream, greeting, reign, store: id_of(&home.path().join(STORE_FILE)) })
    }

    pub(super) fn release(&self) -> [u32; 3] {
        self.greeting.release
    }

    /// Waits for the owner's first frame.
    pub(super) fn begin(&self, purpose: &Purpose) -> io::Result<()> {
        self.send(&Secret::of(&self.home).prove(Side::Caller, self.greeting.nonce))?;
        self.send(purpose).and_then(|()| self.receive())
    }

    /// Looks whether the owner is alive only this often.
    pub(super) fn look_every(&self, gap: Duration) -> io::Result<()> {
        self.stream.set_recv_timeout(Some(gap))
    }

    pub(super) fn send(&self, value: &impl serde::Serialize) -> io::Result<()> {
        protocol::send(&mut self.patient(), value)
    }

    pub(super) fn receive<T: serde::de::DeserializeOwned>(&self) -> io::Result<T> {
        protocol::receive(&mut self.patient())
    }

    fn patient(&self) -> Patient<'_, impl FnMut(u32) -> io::Result<()>> {
        Patient(&self.stream, |ticks| match Self::dial(&self.home) {
            _ if self.reign.is_over() && id_of(&self.home.path().join(STORE_FILE)) == self.store => {
                Err(ErrorKind::ConnectionAborted.into())
            }
            // One that has given the home up may still be about to answer.
            Err(error) if error.kind() == ErrorKind::TimedOut || ticks >= TICKS_UNTIL_ENDED => Err(error),
            _ => Ok(()),
        })
    }
}

/// Calls its function after each timeout, with how many there have been in a row, and goes on unless that fails.
struct Patient<'a, F>(&'a Stream, F);

impl<F: FnMut(u32) -> io::Result<()>> Patient<'_, F> {
    fn keep_trying(&mut self, mut work: impl FnMut(&Stream) -> io::Result<usize>) -> io::Result<usize> {
        let mut ticks = 0;
        loop {
            match work(self.0) {
                Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::TimedOut) => {
                    ticks += 1
                }
                done => return done,
            }
            (self.1)(ticks)?;
        }
    }
}

impl<F: FnMut(u32) -> io::Result<()>> Read for Patient<'_, F> {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        self.keep_trying(|mut stream| stream.read(bytes))
    }
}

impl<F: FnMut(u32) -> io::Result<()>> Write for Patient<'_, F> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.keep_trying(|mut stream| stream.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
