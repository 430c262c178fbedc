//! Writing attachments out of the store.

use std::fs::{self, DirBuilder, File};
use std::io::ErrorKind;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
use clap::Args;
use serde_json::json;
use swarmpost_client::{FREE_BYTES_MIN, Row, State, social::FileState};

use super::link::{self, Patience};
use super::{session::Session, unfinished::Unfinished, words};
use crate::exit::Exit;

/// Leaves room for a number within the usual limit of 255 bytes.
const STEM_BYTES_MAX: usize = 200;
const EXTENSION_BYTES_MAX: usize = 32;

#[derive(Args)]
pub struct Save {
    /// The message's number, from `fetch` or `history`
    row: i64,
    /// Where to write it [default: downloads in your --home]
    #[arg(long, value_name = "FOLDER")]
    downloads: Option<PathBuf>,
    #[command(flatten)]
    patience: Patience,
}

pub fn default_folder(session: &Session) -> PathBuf {
    session.folder.join("downloads")
}

pub async fn save(session: &Session, save: Save) -> anyhow::Result<()> {
    let (client, row) = (session.offline()?, Row(save.row));
    let entry = client.read(|tx| tx.entry(row))?;
    if entry.parts == 0 && entry.message.file_name.is_none() {
        return Err(Exit::BadInput.because(format!("#{row} has no file")));
    }
    if matches!(entry.state, State::Held { .. } | State::Downloading) {
        client.write(|tx| tx.request_attachment(row))?;
        client.set_online(true);
        let arrival = link::until(&client, |tx| Ok(tx.entry(row)?.state != State::Downloading));
        save.patience.run(&client, link::progress_bar(session.output), arrival).await?;
    }
    let line = client.read(|tx| tx.line(tx.entry(row)?))?;
    match &line.file {
        None => session.output.result("message", &line, words::message(&line, None))?,
        Some(file) if file.state == FileState::Waiting => {
            bail!("the disk has no room for the file; it is still in the swarm")
        }
        Some(file) if file.state != FileState::Here => {
            bail!("the file is no longer available; ask for it again")
        }
        Some(file) => {
            let folder = save.downloads.unwrap_or_else(|| default_folder(session));
            let path = write_new(&folder, &file.name, &client.content(row)?.data)?;
            session.output.result(
                "file",
                &json!({ "row": row, "path": path.to_string_lossy() }),
                path.display(),
            )?;
        }
    }
    client.write(|tx| tx.mark_shown(row))?;
    Ok(())
}

/// Writes `data` under a safe `name`, or under that name and a number. It replaces nothing, and follows no link.
pub fn write_new(folder: &Path, name: &str, data: &[u8]) -> anyhow::Result<PathBuf> {
    let write = || {
        DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
        let disk = rustix::fs::statvfs(folder)?;
        // Text must still find room. A disk that gives no size is taken to have it.
        if disk.f_blocks > 0
            && disk.f_bavail.saturating_mul(disk.f_frsize) < data.len() as u64 + FREE_BYTES_MIN / 2
        {
            return Err(ErrorKind::StorageFull.into());
        }
        let mut file = Unfinished::create(folder)?;
        file.write_synced(data)?;
        let mut number = 1;
        loop {
            let path = folder.join(numbered(name, number));
            match file.name(&path) {
                Ok(()) => return Ok(path),
                Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(error),
                Err(_) if holds(&path, data)? => return Ok(path),
                Err(_) => number += 1,
            }
        }
    };
    let path = write().with_context(|| format!("cannot write to {}", folder.display()))?;
    // Some folders cannot be synced. That must not hold up the mail, and the store keeps the file for `save`.
    File::open(folder).and_then(|folder| folder.sync_all()).ok();
    Ok(path)
}

/// Removes each file that [`write_new`] would take for `data` under `name`.
pub fn remove_copies(folder: &Path, name: &str, data: &[u8]) -> anyhow::Result<()> {
    let paths = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    let is_named = |path: &PathBuf| {
        let found = path.file_name().unwrap_or_default().to_string_lossy();
        let mut numbers = found.split(['-', '.']).filter_map(|word| word.parse().ok()).chain([1]);
        numbers.any(|number| numbered(name, number) == found)
    };
    for path in paths.filter(is_named) {
        if holds(&path, data)? {
            fs::remove_file(&path).with_context(|| format!("cannot delete {}", path.display()))?;
        }
    }
    Ok(())
}

fn holds(path: &Path, data: &[u8]) -> std::io::Result<bool> {
    let facts = path.symlink_metadata()?;
    Ok(facts.is_file() && facts.len() == data.len() as u64 && fs::read(path)? == data)
}

fn numbered(name: &str, number: u64) -> String {
    let dot = name.rfind('.').filter(|dot| name.len() - dot <= EXTENSION_BYTES_MAX);
    let (stem, extension) = name.split_at(dot.unwrap_or(name.len()));
    let stem = &stem[..stem.floor_char_boundary(STEM_BYTES_MAX)];
    if number == 1 { format!("{stem}{extension}") } else { format!("{stem}-{number}{extension}") }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_replaces_nothing_and_follows_no_link() {
        let folder = tempfile::tempdir().unwrap();
        let at = |name| folder.path().join(name);
        std::os::unix::fs::symlink(at("elsewhere"), at("a.jpg")).unwrap();
        assert_eq!(write_new(folder.path(), "a.jpg", b"one").unwrap(), at("a-2.jpg"));
        assert_eq!(write_new(folder.path(), "a.jpg", b"two").unwrap(), at("a-3.jpg"));
        assert_eq!(write_new(folder.path(), "a.jpg", b"one").unwrap(), at("a-2.jpg"));
        assert!(!at("elsewhere").exists());
    }

    #[test]
    fn the_longest_name_can_be_written_twice() {
        let (folder, name) = (tempfile::tempdir().unwrap(), format!("{}.jpg", "é".repeat(125)));
        for data in [b"one", b"two"] {
            assert_eq!(fs::read(write_new(folder.path(), &name, data).unwrap()).unwrap(), data);
        }
    }
}
