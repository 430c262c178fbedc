//! The web app's files, and the link that joins by it.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Context;
use clap::{ArgGroup, Args};
use qrcode::{EcLevel, QrCode, render::svg};
use serde_json::json;

use crate::exit::Exit;
use crate::output::Output;
use crate::web_app::App;

/// Browsers take a new version when this file changes, so it is written last.
const SERVICE_WORKER: &str = "service-worker.js";
/// It tells the app's folder from another site's.
const MANIFEST: &str = "app/manifest.json";
const HOW_TO_BUILD: &str =
    "the web app has not been built. In the source tree, with clang, Binaryen, esbuild and Node.js installed, run:
  rustup target add wasm32-unknown-unknown
  rustup component add rust-src
  cargo install wasm-bindgen-cli --version 0.2.132
  cargo install brotli
  crates/worker/swarmpost-web/build";

#[derive(Args)]
#[command(group(ArgGroup::new("what").required(true).multiple(true)))]
pub struct Web {
    /// Write the app's static files to this folder, for any HTTPS host. An earlier version there is updated
    #[arg(long, value_name = "DIR", group = "what")]
    out: Option<PathBuf>,
    /// Where the app was built [default: `site`, beside this program or its folder]
    #[arg(long, value_name = "DIR", env = "SWARMPOST_SITE")]
    built: Option<PathBuf>,
    /// Print the link that joins by the app at this address
    #[arg(long, value_name = "URL", group = "what", requires = "invite")]
    link: Option<String>,
    /// The invite for that link, or a file that holds it
    #[arg(long, value_name = "FILE_OR_TEXT", requires = "link")]
    invite: Option<String>,
    /// Also write the link as a QR code. Keep it off the app's host
    #[arg(long, value_name = "FILE.svg", requires = "link")]
    code: Option<PathBuf>,
}

pub fn run(web: Web, output: Output) -> anyhow::Result<()> {
    let link = web.link.zip(web.invite).map(|(url, invite)| link(&url, &invite)).transpose()?;
    if let Some(out) = &web.out {
        write_site(&find_site(web.built)?, out)?;
        output.result(
            "web",
            &json!({ "out": out.to_string_lossy() }),
            format!("The app is in {}.", out.display()),
        )?;
    }
    let Some(link) = link else { return Ok(()) };
    if let Some(path) = &web.code {
        write_code(&link, path)?;
    }
    output.result("link", &json!({ "link": link }), &link)
}

fn find_site(given: Option<PathBuf>) -> anyhow::Result<PathBuf> {
    let program = std::env::current_exe()?;
    let beside = || program.ancestors().skip(1).take(2).map(|folder| folder.join("site")).collect();
    let places: Vec<_> = given.map_or_else(beside, |given| vec![given]);
    let found = places.into_iter().find(|place| place.join(SERVICE_WORKER).is_file());
    found.ok_or_else(|| Exit::BadInput.because(HOW_TO_BUILD))
}

fn write_site(site: &Path, out: &Path) -> anyhow::Result<()> {
    if out.join("index.html").exists() && !out.join(MANIFEST).exists() {
        return Err(
            Exit::BadInput.because(format!("{} holds another site; choose an empty folder", out.display()))
        );
    }
    let mut files = Vec::new();
    for entry in walkdir::WalkDir::new(site) {
        let entry = entry?;
        files.extend(entry.file_type().is_file().then_some(entry.path().strip_prefix(site)?.to_owned()));
    }
    files.sort_by_key(|file| {
        (file.to_string_lossy().starts_with(SERVICE_WORKER), file != Path::new(MANIFEST))
    });
    for file in files {
        // By a rename, so that a host never serves half a file.
        let (to, part) = (out.join(&file), out.join(".part"));
        fs::create_dir_all(to.parent().unwrap_or(out))
            .and_then(|()| fs::copy(site.join(&file), &part))
            .and_then(|_| fs::rename(&part, &to))
            .with_context(|| format!("cannot write {}", to.display()))?;
    }
    Ok(())
}

fn link(url: &str, invite: &str) -> anyhow::Result<String> {
    let app = App::parse(url).map_err(|why| Exit::BadInput.because(format!("--link: {why}")))?;
    let invite = crate::worker::account::read_invite(invite)?;
    if !invite.admits_browsers() {
        return Err(Exit::BadInput.because(
            "a browser can reach none of that invite's guards; make a new one with `swarmpost network invite`",
        ));
    }
    Ok(app.link(&invite.to_string()))
}

fn write_code(link: &str, path: &Path) -> anyhow::Result<()> {
    if std::path::absolute(path)?.ancestors().any(|folder| folder.join(MANIFEST).exists()) {
        return Err(
            Exit::BadInput.because("that would publish the invite; write the code outside the app's folder")
        );
    }
    let code =
        QrCode::with_error_correction_level(link, EcLevel::L).context("the link does not fit a QR code")?;
    fs::write(path, code.render::<svg::Color>().build())
        .with_context(|| format!("cannot write {}", path.display()))
}
