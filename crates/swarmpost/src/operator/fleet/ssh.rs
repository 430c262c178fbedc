//! Running `host.sh` on hosts, through the operator's own OpenSSH client and its settings.

use std::pin::pin;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, anyhow};
use futures_util::{StreamExt, stream};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::process::Command;

use super::inventory::Host;
use crate::{exit::Exit, output::Output};

const SCRIPT: &str = include_str!("host.sh");
const AS_ROOT: &str = r#"[ "$(id -u)" = 0 ] && exec "$@"; exec sudo -n "$@""#;
/// The script's own lines start so. A login may print others.
const MARK: &str = "swarmpost ";
/// A host may have been seized, so it is not read without end.
const ANSWER_BYTES_MAX: u64 = 1 << 20;
const NOTE_GAP: Duration = Duration::from_secs(60);
const SSH_FAILED: i32 = 255;
const FAILURES_SHOWN_MAX: usize = 10;

#[derive(Clone, Copy)]
pub struct Ssh {
    pub timeout: Duration,
    pub at_once: usize,
    pub output: Output,
}

impl Ssh {
    /// Calls the script's function `words[0]`, and returns its lines.
    pub async fn call(self, host: &Host, words: &[&str], input: &[u8]) -> anyhow::Result<Vec<String>> {
        let seconds = self.timeout.as_secs().max(1);
        let mut child = Command::new("ssh")
            .args(["-T", "-a", "-x", "-o", "BatchMode=yes", "-o", "ClearAllForwardings=yes"])
            .args([
                "-o",
                &format!("ConnectTimeout={seconds}"),
                "-o",
                &format!("ServerAliveInterval={seconds}"),
            ])
            .args(["--", &host.ssh, &command_line(words)?])
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .kill_on_drop(true)
            .spawn()
            .context("cannot run ssh; install OpenSSH's client")?;
        let mut stdin = child.stdin.take().expect("it is piped");
        // If the host stops reading, its exit code says why.
        let give = async move { stdin.write_all(input).await.ok() };
        let (out, err) = (read(child.stdout.take()), read(child.stderr.take()));
        let mut talk = pin!(async { tokio::join!(give, out, err) });
        // An upload may take hours and a disk may hang, and only the operator can tell which this is.
        let (_, out, err) = loop {
            match tokio::time::timeout(NOTE_GAP, &mut talk).await {
                Ok(ended) => break ended,
                Err(_) => self.output.note(format!("Still waiting for {} ({}).", host.name, words[0])),
            }
        };
        let (status, err) = (child.wait().await?, err?);
        if status.success() {
            return Ok(out?.lines().filter_map(|line| line.strip_prefix(MARK)).map(str::to_owned).collect());
        }
        let last_words = Vec::from_iter(err.lines().map(str::trim).filter(|line| !line.is_empty()));
        let said = match last_words[last_words.len().saturating_sub(2)..].join(" ") {
            said if said.is_empty() => format!("ssh ended with {status}"),
            said => format!("{said:.400}"),
        };
        Err(if status.code() == Some(SSH_FAILED) { Exit::Unreachable.because(said) } else { anyhow!(said) })
    }

    /// Does `work` for all of `items`, even if some fail, and then names the hosts that did.
    pub async fn each<I: AsRef<Host>, T>(
        self,
        items: impl IntoIterator<Item = I>,
        work: impl AsyncFn(I) -> anyhow::Result<T>,
    ) -> anyhow::Result<Vec<T>> {
        let work = &work;
        let calls = items.into_iter().enumerate().map(async |(place, item)| {
            let host = item.as_ref();
            let name = format!("{} (line {})", host.name, host.line);
            (place, work(item).await.map_err(|error| (name, error)))
        });
        let mut results: Vec<_> = stream::iter(calls).buffer_unordered(self.at_once).collect().await;
        results.sort_by_key(|(place, _)| *place);
        let (mut done, mut failures) = (Vec::new(), Vec::new());
        for (_, result) in results {
            match result {
                Ok(value) => done.push(value),
                Err(failure) => failures.push(failure),
            }
        }
        let Some((_, first)) = failures.first() else { return Ok(done) };
        let shown = failures.iter().take(FAILURES_SHOWN_MAX);
        let mut lines = Vec::from_iter(shown.map(|(name, error)| format!("{name}: {error:#}")));
        if failures.len() > lines.len() {
            lines.push(format!("{} more hosts failed.", failures.len() - lines.len()));
        }
        lines.push("Mend that and run the command again, or leave a host out with --skip HOST.".to_owned());
        Err(Exit::of(first).because(lines.join("\n")))
    }
}

/// sshd hands one line to a shell, so every word is quoted.
fn command_line(words: &[&str]) -> anyhow::Result<String> {
    let lead = ["sh", "-c", AS_ROOT, "sh", "sh", "-c", SCRIPT, "swarmpost-fleet"];
    Ok(shlex::try_join(lead.iter().chain(words).copied())?)
}

async fn read(pipe: Option<impl AsyncRead + Unpin>) -> anyhow::Result<String> {
    let mut bytes = Vec::new();
    pipe.expect("it is piped").take(ANSWER_BYTES_MAX).read_to_end(&mut bytes).await?;
    Ok(String::from_utf8_lossy(&bytes).into_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn words_reach_the_script_as_text() {
        let words = ["a b", "'; exit 3; '", "$(exit 3)", "`exit 3`", "\"\\\n*", "", "-x", "نيروبي!"];
        // This `sh` stands in for the one that would run the script, and prints the words after it.
        let line = format!("sh() {{ shift 7; printf '%s\\0' \"$@\"; }}; {}", command_line(&words).unwrap());
        let printed = std::process::Command::new("sh").args(["-c", &line]).output().unwrap().stdout;
        assert_eq!(String::from_utf8(printed).unwrap(), words.join("\0") + "\0");
    }
}
