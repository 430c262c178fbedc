//! Serving the chat page, and opening it for a worker who has typed no command.

use std::io::{self, IsTerminal, Write};

use serde_json::json;
use swarmpost_client::{Home, Receive};

use super::{account, safety_calls, session::Session};
use crate::exit::Exit;

/// Leads the browser to the page. The link itself would show among a process's arguments, to every user of the machine.
const SIGNPOST_FILE: &str = "page.html";

pub async fn open(session: &Session) -> anyhow::Result<()> {
    if !Home::exists(&session.folder) {
        join(session).await?;
    }
    serve(session, 0, true).await
}

/// The window that a double click opens closes with the program, so a mistyped invite is asked for again.
async fn join(session: &Session) -> anyhow::Result<()> {
    loop {
        session.output.note("Paste your invite, or drag its file here, and press Enter. To bring back an identity, run `swarmpost restore`.");
        let mut line = String::new();
        if io::stdin().read_line(&mut line)? == 0 {
            return Err(Exit::BadInput.because("no invite was given"));
        }
        let invite = line.trim().trim_matches(['"', '\'']);
        match account::read_invite(invite) {
            Ok(_) => return account::init(session, account::Join::with(invite)).await,
            Err(error) if io::stdin().is_terminal() => session.output.note(format!("{error:#}")),
            Err(error) => return Err(error),
        }
    }
}

pub async fn serve(session: &Session, port: u16, opens: bool) -> anyhow::Result<()> {
    let client = session.online(Receive::Push)?;
    let server = swarmpost_ui::Server::bind(port).await;
    let server = server.map_err(|error| anyhow::anyhow!("cannot listen on port {port}: {error}"))?;
    let url = server.url();
    let serving = async {
        session.output.result("ui", &json!({ "url": url }), &url)?;
        session.output.note(match opens && show(session, &url).is_ok() {
            true => "Your browser should open that link. Mail moves while this runs, and Ctrl-C stops it.",
            false => "Open that link in a browser. After that it works in no other. Ctrl-C stops the page.",
        });
        Ok(server.serve(client.clone(), &session.folder).await?)
    };
    safety_calls::stay(&client, serving).await
}

fn show(session: &Session, url: &str) -> io::Result<()> {
    let path = std::path::absolute(session.folder.join(SIGNPOST_FILE))?;
    let mut file = swarmpost_system::private().truncate(true).open(&path)?;
    swarmpost_client::Home::shut_others_out(&session.folder);
    writeln!(file, r#"<!doctype html><meta http-equiv="refresh" content="0;url={url}">"#)?;
    open::that_detached(path)
}
