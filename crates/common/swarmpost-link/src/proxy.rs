//! Sockets that go through the SOCKS5 or HTTP proxy which the environment names, and never round it.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use hyper::client::conn::http1;
use hyper::header::{HOST, HeaderValue, PROXY_AUTHORIZATION};
use hyper::{Request, StatusCode, Uri};
use hyper_util::client::proxy::matcher::{Intercept, Matcher};
use hyper_util::rt::TokioIo;
use quinn::AsyncUdpSocket;
use swarmpost_wire::link::Obstacle;
use tokio::net::TcpStream;
use tokio_socks::tcp::Socks5Stream;

use crate::{ByteStream, Connecting, Sockets, SystemSockets, tune_for_bad_links};

/// The first that is set wins. A link is TLS, so the variables for HTTPS apply.
const VARIABLES: [&str; 6] =
    ["https_proxy", "HTTPS_PROXY", "all_proxy", "ALL_PROXY", "http_proxy", "HTTP_PROXY"];
const SOCKS_PORT: u16 = 1080;
const HTTP_PORT: u16 = 80;

type Why = Box<dyn std::error::Error + Send + Sync>;

pub struct ProxySockets {
    variable: &'static str,
    /// `None` if the variable cannot be read.
    matcher: Option<Matcher>,
}

/// The proxy that the environment asks for.
pub struct ProxySetting {
    variable: &'static str,
    /// Its address, which may hold a password.
    pub proxy: String,
    /// `NO_PROXY`.
    pub exempt: String,
}

impl ProxySetting {
    /// `None` if no proxy is asked for.
    pub fn from_environment() -> Option<Self> {
        let value = |name| {
            Some(std::env::var_os(name)?.to_string_lossy().trim().to_owned())
                .filter(|value| !value.is_empty())
        };
        let (variable, proxy) = VARIABLES.into_iter().find_map(|name| Some((name, value(name)?)))?;
        let exempt = value("no_proxy").or_else(|| value("NO_PROXY")).unwrap_or_default();
        Some(Self { variable, proxy: usual_form(&proxy), exempt })
    }
}

impl ProxySockets {
    pub fn from_environment() -> Option<Self> {
        let ProxySetting { variable, proxy, exempt } = ProxySetting::from_environment()?;
        Some(Self { variable, matcher: Matcher::builder().all(proxy).no(exempt).build_strict().ok() })
    }

    /// The proxy for `guard`. `None` if `NO_PROXY` exempts it.
    fn route(&self, guard: &str) -> io::Result<Option<Intercept>> {
        let matcher =
            self.matcher.as_ref().ok_or_else(|| failure(self.variable, "it is not a proxy's address"))?;
        let guard: Uri = format!("https://{guard}").parse().map_err(io::Error::other)?;
        Ok(matcher.intercept(&guard))
    }

    fn connect_or(&self, guard: &str, directly: impl FnOnce() -> Connecting) -> Connecting {
        let variable = self.variable;
        match self.route(guard).transpose() {
            None => directly(),
            Some(proxy) => {
                let guard = guard.to_owned();
                Box::pin(async move { tunnel(proxy?, &guard).await.map_err(|why| failure(variable, why)) })
            }
        }
    }
}

impl Sockets for ProxySockets {
    fn packet_socket(&self, guard: SocketAddr) -> io::Result<Arc<dyn AsyncUdpSocket>> {
        match self.route(&guard.to_string())? {
            None => SystemSockets::default().packet_socket(guard),
            Some(_) => Err(io::ErrorKind::Unsupported.into()),
        }
    }

    fn connect(&self, guard: SocketAddr) -> Connecting {
        self.connect_or(&guard.to_string(), || SystemSockets::default().connect(guard))
    }

    fn connect_by_name(&self, name: &str) -> Connecting {
        self.connect_or(name, || SystemSockets::default().connect_by_name(name))
    }

    fn uses_proxy(&self) -> bool {
        true
    }
}

/// Takes what other programs take: a scheme in capitals, `socks://`, and a bare `@` in a password.
fn usual_form(proxy: &str) -> String {
    let (scheme, rest) = proxy.split_once("://").unwrap_or(("http", proxy));
    let scheme =
        if scheme.eq_ignore_ascii_case("socks") { "socks5".into() } else { scheme.to_ascii_lowercase() };
    match rest.rsplit_once('@') {
        Some((login, host)) => format!("{scheme}://{}@{host}", login.replace('@', "%40")),
        None => format!("{scheme}://{rest}"),
    }
}

/// The proxy looks up any name, so that this device's resolver never hears of it.
async fn tunnel(proxy: Intercept, guard: &str) -> Result<Box<dyn ByteStream>, Why> {
    let address = proxy.uri();
    let (is_socks, usual_port) = match address.scheme_str() {
        Some("http") => (false, HTTP_PORT),
        Some("socks5" | "socks5h") => (true, SOCKS_PORT),
        _ => return Err("only http:// and socks5:// proxies are supported".into()),
    };
    let (host, port) = (address.host().unwrap_or_default(), address.port_u16().unwrap_or(usual_port));
    let stream = TcpStream::connect(format!("{host}:{port}"))
        .await
        .map_err(|why| format!("it cannot be reached: {why}"))?;
    tune_for_bad_links(&stream)?;
    let socks = match proxy.raw_auth() {
        _ if !is_socks => return ask_by_http(stream, guard, proxy.basic_auth()).await,
        // This offers to go without the login too.
        Some((user, password)) => {
            // SOCKS5 has no empty half of a login. Tor is often given a user alone, to keep circuits apart.
            let [user, password] = [user, password].map(|half| if half.is_empty() { "-" } else { half });
            Socks5Stream::connect_with_password_and_socket(stream, guard, user, password).await
        }
        None => Socks5Stream::connect_with_socket(stream, guard).await,
    };
    Ok(Box::new(socks?.into_inner()))
}

async fn ask_by_http(
    stream: TcpStream,
    guard: &str,
    login: Option<&HeaderValue>,
) -> Result<Box<dyn ByteStream>, Why> {
    let mut request = Request::connect(guard).header(HOST, guard).body(String::new())?;
    request.headers_mut().extend(login.map(|login| (PROXY_AUTHORIZATION, login.clone())));
    let (mut sender, connection) =
        http1::Builder::new().title_case_headers(true).handshake(TokioIo::new(stream)).await?;
    tokio::spawn(connection.with_upgrades());
    let answer = sender.send_request(request).await?;
    let advice = match answer.status() {
        status if status.is_success() => {
            return Ok(Box::new(TokioIo::new(hyper::upgrade::on(answer).await?)));
        }
        StatusCode::PROXY_AUTHENTICATION_REQUIRED => "; give it the right user and password",
        StatusCode::FORBIDDEN => "; ask its owner to allow that address and port",
        _ => "",
    };
    Err(format!("it answers {} for {guard}{advice}", answer.status()).into())
}

/// Names the variable and not its value, which may hold a password.
fn failure(variable: &str, why: impl std::fmt::Display) -> io::Error {
    io::Error::other(Obstacle::Proxy(format!("{variable}: {why}")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_proxy_is_read_as_other_programs_read_it() {
        for written in ["SOCKS5://ann:p@ss@proxy:9050", "socks://ann:p%40ss@proxy:9050"] {
            let matcher = Matcher::builder().all(usual_form(written)).build_strict().unwrap();
            let proxy = matcher.intercept(&Uri::from_static("https://guard:1")).unwrap();
            assert_eq!(proxy.uri().to_string(), "socks5://proxy:9050/");
            assert_eq!(proxy.raw_auth(), Some(("ann", "p@ss")));
        }
    }
}
