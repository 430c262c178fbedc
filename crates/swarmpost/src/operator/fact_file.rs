//! The folder's copy of the operator's facts. Each is a line of its own, so damage costs a line, and `cat` merges two files.

use std::{fs, io, path::Path};

use anyhow::Context;
use data_encoding::BASE64;
use swarmpost_facts::{Fact, Facts};
use swarmpost_node::files;

use crate::output::Output;

pub const FILE: &str = "facts";

/// Adds the folder's facts to `facts`. Returns them, and the number of lines that are no facts of this network.
pub fn read_into(facts: &mut Facts, folder: &Path, salt: &[u8; 32]) -> anyhow::Result<(Facts, usize)> {
    let path = folder.join(FILE);
    let bytes = match fs::read(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        read => read.with_context(|| format!("cannot read {}", path.display()))?,
    };
    let text = files::decode_text(&bytes).unwrap_or_else(|| String::from_utf8_lossy(&bytes).into_owned());
    let lines = text.split_whitespace();
    let read = lines.clone().filter_map(|line| Fact::from_bytes(&BASE64.decode(line.as_bytes()).ok()?));
    let (mut good, unchecked): (Vec<_>, Vec<_>) = read.partition(|fact| facts.contains(fact));
    good.extend(Fact::genuine(unchecked, salt));
    facts.extend(good.iter().cloned());
    let unreadable = lines.count() - good.len();
    Ok((good.into_iter().collect(), unreadable))
}

/// Stores `facts`, with any that another command has stored meanwhile.
pub fn save(facts: &mut Facts, folder: &Path, salt: &[u8; 32], output: Output) -> anyhow::Result<()> {
    let (path, _lock) = (folder.join(FILE), files::lock_folder(folder)?);
    let (stored, unreadable) = read_into(facts, folder, salt)?;
    if unreadable > 0 {
        let mut names = (1..).map(|number| folder.join(format!("{FILE}.damaged-{number}")));
        let kept = names.find(|name| !name.exists()).expect("the names have no end");
        files::rewrite(&kept, &fs::read(&path)?)?;
        output.note(format!(
            "{} was damaged, or is another network's: {unreadable} of its lines cannot be used. It is kept as {}.",
            path.display(),
            kept.display()
        ));
    } else if stored == *facts && path.exists() {
        return Ok(());
    }
    let lines = facts.iter().map(|fact| BASE64.encode(&fact.to_bytes()) + "\n");
    files::rewrite_text(&path, &lines.collect::<String>())
}
