//! Results go to standard output and notes to standard error, as text or as one JSON object a line.

use std::fmt::{Display, Write as _};
use std::fs::File;
use std::io::{self, Seek, SeekFrom, Write};

use serde::Serialize;
use serde_json::json;

/// Rises when a field changes its meaning or goes away, but not when one is added.
const JSON_VERSION: u32 = 1;

/// Where commands print. Nothing that passes through it can steer a terminal.
#[derive(Clone, Copy)]
pub struct Output {
    json: bool,
}

impl Output {
    pub fn new(json: bool) -> Self {
        Self { json }
    }

    pub fn is_json(self) -> bool {
        self.json
    }

    /// Prints one result: `text` for a person, or the struct or map `fields`, with `"type": kind`.
    pub fn result(self, kind: &str, fields: &impl Serialize, text: impl Display) -> anyhow::Result<()> {
        print_line(&self.render(kind, fields, text))
    }

    /// Like [`Output::result`], but to standard error, for what a script may want and did not ask for.
    pub fn notice(self, kind: &str, fields: &impl Serialize, text: impl Display) {
        // With standard error closed there is nowhere left to complain.
        let (stderr, line) = (io::stderr().lock(), self.render(kind, fields, text));
        let _ = swarmpost_system::as_file(&stderr).and_then(|out| write_whole_line(&out, &line));
    }

    /// Tells a person something, on standard error.
    pub fn note(self, text: impl Display) {
        self.notice("note", &json!({ "message": text.to_string() }), text);
    }

    /// The line that [`Output::result`] would print.
    pub fn render(self, kind: &str, fields: &impl Serialize, text: impl Display) -> String {
        #[derive(Serialize)]
        struct Line<'a, T> {
            v: u32,
            r#type: &'a str,
            #[serde(flatten)]
            fields: T,
        }
        if self.json {
            let line = Line { v: JSON_VERSION, r#type: kind, fields };
            escape_controls(
                &serde_json::to_string(&line).expect("results are structs or maps with string keys"),
            )
        } else {
            escape_controls(&text.to_string())
        }
    }
}

/// Prints the program's own text as it is. Unlike `println!`, it fails without a panic on a closed pipe.
pub fn print_line(line: &str) -> anyhow::Result<()> {
    Ok(writeln!(io::stdout().lock(), "{line}")?)
}

/// If a full disk cuts the line short, its start is taken back, so that the next does not run on from it.
pub fn write_whole_line(mut out: &File, line: &str) -> io::Result<()> {
    let (bytes, mut written) = ([line.as_bytes(), b"\n"].concat(), 0);
    while written < bytes.len() {
        match out.write(&bytes[written..]) {
            Ok(0) => return Err(io::ErrorKind::WriteZero.into()),
            Ok(more) => written += more,
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            Err(error) => {
                take_back(out, written as u64).ok();
                return Err(error);
            }
        }
    }
    Ok(())
}

fn take_back(mut out: &File, bytes: u64) -> io::Result<()> {
    let (facts, end) = (out.metadata()?, out.stream_position()?);
    if let Some(start) = end.checked_sub(bytes).filter(|_| facts.is_file() && facts.len() == end) {
        out.set_len(start)?;
        out.seek(SeekFrom::Start(start))?;
    }
    Ok(())
}

/// Spells out whatever could move the cursor, recolour the screen or reverse a line. JSON reads `\u001b` back.
fn escape_controls(text: &str) -> String {
    let mut safe = String::with_capacity(text.len());
    for c in text.chars() {
        let reorders = matches!(c, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
        if reorders || (c.is_control() && !matches!(c, '\n' | '\t')) {
            let _ = write!(safe, "\\u{:04x}", c as u32);
        } else {
            safe.push(c);
        }
    }
    safe
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOSTILE: &str = "a\x1b[2J\r\u{9b}\u{202e}\x7f مرحبا\n";

    #[test]
    fn text_cannot_steer_a_terminal() {
        let line = Output::new(false).render("message", &json!({}), HOSTILE);
        assert_eq!(line, "a\\u001b[2J\\u000d\\u009b\\u202e\\u007f مرحبا\n");
    }

    #[test]
    fn json_is_one_safe_line_that_keeps_every_character() {
        let line = Output::new(true).render("message", &json!({ "text": HOSTILE }), "");
        assert!(!line.chars().any(|c| c.is_control() || c == '\u{202e}'));
        let parsed: serde_json::Value = serde_json::from_str(&line).unwrap();
        assert_eq!(parsed, json!({ "v": 1, "type": "message", "text": HOSTILE }));
    }
}
