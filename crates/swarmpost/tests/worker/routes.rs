//! Proxies, relays' other addresses the invite's name, and resting. Everything listens on loopback.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use swarmpost_map::Invite;

use crate::harness::{Worker, World};

/// Reserved, so that no resolver knows it. Only the test's proxy does.
const NAME: &str = "relays.invalid";

/// A SOCKS5 or HTTP proxy, which notes whom it is asked for.
pub struct Proxy {
    pub address: SocketAddr,
    asked: Arc<Mutex<Vec<String>>>,
}

impl Proxy {
    /// It takes [`NAME`] to mean `named`.
    fn start(named: SocketAddr) -> Self {
        Self::with_allowance(named, usize::MAX)
    }

    /// The same, but it passes no more than `bytes` down, over all links.
    pub fn with_allowance(named: SocketAddr, bytes: usize) -> Self {
        let allowance = Arc::new(Mutex::new(bytes));
        let (listener, asked) = (TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap(), Arc::default());
        let proxy = Self { address: listener.local_addr().unwrap(), asked: Arc::clone(&asked) };
        thread::spawn(move || {
            for worker in listener.incoming().flatten() {
                let (asked, allowance) = (asked.clone(), allowance.clone());
                thread::spawn(move || {
                    let (wanted, success) = read_request(&worker)?;
                    asked.lock().unwrap().push(wanted.clone());
                    let guard = TcpStream::connect(wanted.parse().unwrap_or(named))?;
                    (&worker).write_all(success)?;
                    splice(worker, guard, allowance)
                });
            }
        });
        proxy
    }

    fn asked(&self) -> Vec<String> {
        std::mem::take(&mut self.asked.lock().unwrap())
    }
}

/// Returns the address that is wanted, and the answer that says it has been reached.
fn read_request(mut worker: &TcpStream) -> io::Result<(String, &'static [u8])> {
    let mut reader = BufReader::new(worker);
    if reader.fill_buf()?.first() != Some(&5) {
        let lines: Vec<_> =
            reader.lines().map_while(Result::ok).take_while(|line| !line.is_empty()).collect();
        return Ok((lines[0].split(' ').nth(1).unwrap().to_owned(), b"HTTP/1.1 200 OK\r\n\r\n"));
    }
    let mut take = |count: u8| {
        let mut bytes = vec![0; count.into()];
        reader.read_exact(&mut bytes).map(|()| bytes)
    };
    let count = take(2)?[1];
    if !take(count)?.contains(&0) {
        worker.write_all(&[5, 0xff])?;
        return Err(io::ErrorKind::Unsupported.into());
    }
    worker.write_all(&[5, 0])?;
    let host = match take(4)?[3] {
        1 => Ipv4Addr::from(<[u8; 4]>::try_from(take(4)?).unwrap()).to_string(),
        _ => String::from_utf8(take(1).and_then(|length| take(length[0]))?).unwrap(),
    };
    let port = u16::from_be_bytes(take(2)?.try_into().unwrap());
    Ok((format!("{host}:{port}"), &[5, 0, 0, 1, 0, 0, 0, 0, 0, 0]))
}

fn splice(mut one: TcpStream, mut other: TcpStream, allowance: Arc<Mutex<usize>>) -> io::Result<u64> {
    let (mut back_from, mut back_to) = (other.try_clone()?, one.try_clone()?);
    thread::spawn(move || -> io::Result<()> {
        let mut bytes = [0; 4096];
        while let count @ 1.. = back_from.read(&mut bytes)? {
            let mut left = allowance.lock().unwrap();
            let count = count.min(*left);
            *left -= count;
            drop(left);
            back_to.write_all(&bytes[..count])?;
        }
        Ok(())
    });
    io::copy(&mut one, &mut other)
}

/// An address at which nothing listens for as long as the socket is kept.
pub fn closed_address() -> (SocketAddr, tokio::net::TcpSocket) {
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind((Ipv4Addr::LOCALHOST, 0).into()).unwrap();
    (socket.local_addr().unwrap(), socket)
}

fn invite(world: &World) -> Invite {
    std::fs::read_to_string(world.invite_file()).unwrap().parse().unwrap()
}

fn joined(world: &World, name: &str, invite: &Invite) -> Worker {
    let (worker, file) = (world.newcomer(name), world.path(&format!("{name}.invite")));
    std::fs::write(&file, invite.to_string()).unwrap();
    worker.ok(&["init", "--invite", &file]);
    worker
}

pub fn use_proxy(worker: &mut Worker, variable: &'static str, value: String) {
    let others = ["https_proxy", "HTTPS_PROXY", "all_proxy", "ALL_PROXY", "no_proxy", "NO_PROXY"];
    worker.environment = others.map(|name| (name, String::new())).into();
    worker.environment.push((variable, value));
}

fn link_finding(worker: &Worker) -> String {
    let report = worker.run(&["doctor", "--timeout", "2"]).stdout;
    report.lines().find(|line| line.contains("link")).unwrap().to_owned()
}

#[test]
fn mail_goes_through_a_socks_or_http_proxy_and_never_round_one() {
    let (world, (nowhere, _kept)) = (World::running(), closed_address());
    let (mut alice, bob, proxy) = (world.worker("alice"), world.worker("bob"), Proxy::start(nowhere));
    for (variable, scheme) in [("ALL_PROXY", "socks5h"), ("https_proxy", "http")] {
        use_proxy(&mut alice, variable, format!("{scheme}://{}", proxy.address));
        alice.send(&bob.address, scheme);
        assert_eq!(bob.fetch(), [scheme]);
        assert!(!proxy.asked().is_empty());
    }
    for value in [format!("socks5://{nowhere}"), format!("socks4://{}", proxy.address), "::".to_owned()] {
        use_proxy(&mut alice, "ALL_PROXY", value);
        assert_ne!(alice.run(&["send", &bob.address, "held", "--wait", "--timeout", "1"]).code, 0);
        assert!(link_finding(&alice).contains("the proxy cannot be used"), "{}", link_finding(&alice));
    }
    assert!(bob.fetch().is_empty());
    use_proxy(&mut alice, "ALL_PROXY", format!("socks5://{nowhere}"));
    alice.environment.push(("NO_PROXY", "127.0.0.0/8".to_owned()));
    alice.ok(&["sync"]);
    assert_eq!(bob.fetch(), ["held"; 3]);
}

#[test]
fn a_worker_whose_relays_have_all_moved_finds_them_by_the_invites_name() {
    let (world, (nowhere, _kept)) = (World::running(), closed_address());
    let mut invite = invite(&world);
    let (proxy, name) = (Proxy::start(invite.relays[0].contact.address), format!("{NAME}:443"));
    invite.dns_name = Some(name.clone());
    let mut stayed = joined(&world, "stayed", &invite);
    invite
        .relays
        .iter_mut()
        .for_each(|relay| (relay.contact.address, relay.contact.key) = (nowhere, invite.signers.keys[0]));
    let mut returned = joined(&world, "returned", &invite);
    for (worker, needs_name) in [(&mut stayed, false), (&mut returned, true)] {
        use_proxy(worker, "ALL_PROXY", format!("socks5://{}", proxy.address));
        assert!(worker.fetch().is_empty());
        assert_eq!(proxy.asked().contains(&name), needs_name);
    }
}

#[test]
fn a_relay_is_reached_at_its_second_address_and_doctor_says_when_another_key_answers() {
    let (world, (nowhere, _kept)) = (World::running(), closed_address());
    let mut second = invite(&world);
    for relay in &mut second.relays {
        relay.more_addresses = vec![std::mem::replace(&mut relay.contact.address, nowhere)];
    }
    assert!(joined(&world, "second", &second).fetch().is_empty());

    let mut mistaken = invite(&world);
    mistaken.relays.iter_mut().for_each(|relay| relay.contact.key = second.signers.keys[0]);
    let finding = link_finding(&joined(&world, "mistaken", &mistaken));
    assert!(finding.contains("another key answers"), "{finding}");
}

#[test]
fn an_idle_follower_rests_and_still_sends_what_another_process_queues() {
    let world = World::running();
    let (alice, bob) = (world.worker("alice"), world.worker("bob"));
    let follower = alice.start(&["fetch", "--follow"]);
    bob.send(&alice.address, "one");
    assert_eq!(follower.next_line()["text"], "one");
    // A rate can only be measured over time. The first seconds go to the send link, and to looks after the last commit.
    thread::sleep(Duration::from_secs(10));
    let owner = crate::owner::owner_of(&alice).unwrap();
    let before = follower.sleeps(owner);
    thread::sleep(Duration::from_secs(10));
    let sleeps: u64 =
        follower.sleeps(owner).iter().map(|(thread, count)| count - before.get(thread).unwrap_or(&0)).sum();
    println!("{sleeps} wake-ups in 10 s");
    assert!((1..=50).contains(&sleeps), "{sleeps} wake-ups in 10 s");
    alice.ok(&["send", &bob.address, "two", "--wait", "--timeout", "2"]);
    assert_eq!(bob.fetch(), ["two"]);
}

/// Answers whatever comes first with `answer`, and passes on what that was.
fn answerer(answer: &'static [u8]) -> (SocketAddr, std::sync::mpsc::Receiver<Vec<u8>>) {
    // A port that the system picks for TCP may be taken for UDP.
    let address = swarmpost_local::draw_address();
    let (listener, (heard, hearing)) = (TcpListener::bind(address).unwrap(), std::sync::mpsc::channel());
    thread::spawn(move || {
        for mut worker in listener.incoming().flatten() {
            let heard = heard.clone();
            thread::spawn(move || {
                let mut bytes = vec![0; 4096];
                let count = worker.read(&mut bytes)?;
                heard.send(bytes[..count].to_vec()).ok();
                worker.write_all(answer)?;
                io::copy(&mut worker, &mut io::sink())
            });
        }
    });
    (address, hearing)
}

#[test]
fn a_socks_login_is_left_out_where_none_is_wanted_and_a_proxys_refusal_is_told_as_it_came() {
    let (world, (nowhere, _kept)) = (World::running(), closed_address());
    let (mut alice, proxy) = (world.worker("alice"), Proxy::start(nowhere));
    for login in ["ann:secret", "ann", ":secret"] {
        use_proxy(&mut alice, "ALL_PROXY", format!("socks5://{login}@{}", proxy.address));
        assert!(alice.fetch().is_empty() && !proxy.asked().is_empty());
    }

    let (refusing, _) = answerer(b"HTTP/1.1 403 Forbidden\r\nContent-Length: 0\r\n\r\n");
    use_proxy(&mut alice, "ALL_PROXY", format!("http://ann:secret@{refusing}"));
    let finding = link_finding(&alice);
    assert!(finding.contains("403 Forbidden") && !finding.contains("secret"), "{finding}");
}

#[test]
fn a_worker_who_chooses_tcp_sends_no_udp_and_doctor_knows_a_portal() {
    let world = World::running();
    let (alice, bob) = (world.worker("alice"), world.worker("bob"));
    alice.ok(&["tcp-only", "on"]);
    alice.send(&bob.address, "by TCP");
    assert_eq!(bob.fetch(), ["by TCP"]);
    assert!(link_finding(&alice).contains("by TCP as you chose"), "{}", link_finding(&alice));
    alice.ok(&["tcp-only", "off"]);
    assert!(!link_finding(&alice).contains("as you chose"));

    let (portal, hearing) = answerer(b"HTTP/1.1 302 Found\r\nLocation: http://login.invalid/\r\n\r\n");
    let (datagrams, mut invite) = (std::net::UdpSocket::bind(portal).unwrap(), invite(&world));
    invite.relays.iter_mut().for_each(|relay| relay.contact.address = portal);
    let guest = joined(&world, "guest", &invite);
    guest.ok(&["tcp-only", "on"]);
    assert!(link_finding(&guest).contains("sign in to this network"), "{}", link_finding(&guest));
    datagrams.set_nonblocking(true).unwrap();
    assert!(datagrams.recv(&mut [0; 2000]).is_err());
    let hello = hearing.iter().find(|first| first.len() > 100).unwrap();
    let has = |name: &[u8]| hello.windows(name.len()).any(|window| window == name);
    assert!(has(b"\x02h2\x08http/1.1") && !has(b"worker"));
}
