//! Writing attachments out of the store.

use std::fs::{self};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
use clap::Args;
use serde_json::json;
use swarmpost_client::requests as ask;
use swarmpost_client::social::FileState;
use swarmpost_client::{Downloads, Error, FREE_BYTES_MIN, Handle, Home, Row, State};
use swarmpost_system::{create_private_folders, free_bytes, is_name_refused};

use super::link::{self, Patience};
use super::unfinished::{STAND_IN_NAME, Unfinished};
use super::{session::Session, words};
use crate::exit::Exit;

const NAMED_MAX: usize = 5;
/// Past this, a much-used name takes its number from the message and its contents, or each new file would try all the earlier ones.
const NUMBERS_IN_TURN: u64 = 20;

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
    Downloads::of(&session.folder).path().to_owned()
}

pub async fn save(session: &Session, save: Save) -> anyhow::Result<()> {
    let (client, row) = (session.offline()?, Row(save.row));
    let entry = client.call(ask::GetEntry { row })?;
    if entry.parts == 0 && entry.message.file_name.is_none() {
        return Err(Exit::BadInput.because(format!("#{row} has no file")));
    } else if client.call(ask::GetLine { row }).is_ok_and(|line| line.withdrawn) {
        return Err(Exit::BadInput.because(format!("#{row} has been withdrawn")));
    }
    if matches!(entry.state, State::Held { .. } | State::Downloading) {
        client.call(ask::RequestFile { row })?;
        client.set_online(true);
        let has_ended =
            || Ok((client.call(ask::GetEntry { row })?.state != State::Downloading).then_some(()));
        let arrival = async {
            let is_direct = entry.conversation == entry.from.0;
            Ok(tokio::select! {
                ended = client.until(has_ended) => ended,
                ended = link::shut_out(&client), if is_direct => ended,
            }?)
        };
        save.patience.run(&client, link::progress_bar(session.output), arrival).await?;
    }
    // Its parts may be here, and unpack now.
    if entry.state == State::Lost
        && let Err(error @ Error::Unpack) = client.content(row)
    {
        return Err(error.into());
    }
    let line = client.call(ask::GetLine { row })?;
    match &line.file {
        None => session.output.result("message", &line, words::message(&line, None))?,
        Some(file) if file.state == FileState::Waiting => {
            client.call(ask::CheckRoomFor { row })?;
            bail!("the file was held back again, and is still in the swarm; try once more")
        }
        Some(file) if file.state != FileState::Here => {
            let why = file.reason.as_ref().map(|why| format!(": {why}")).unwrap_or_default();
            bail!("the file is no longer available{why}; ask for it again")
        }
        Some(file) => {
            let folder = save.downloads.unwrap_or_else(|| default_folder(session));
            let path =
                write_copy(&client, &session.folder, row, &folder, &file.name, &client.content(row)?.data)?;
            if line.disappears_after.is_some() {
                session.output.note("This copy stays when its message disappears.");
            }
            if session.is_locked() {
                session.output.note("This copy can be read without the passphrase.");
            }
            session.output.result(
                "file",
                &json!({ "row": row, "path": path.to_string_lossy() }),
                path.display(),
            )?;
        }
    }
    Ok(client.call(ask::MarkSaved { row, with_text: line.file.is_none() })?)
}

/// Writes a message's file out, and notes that the copy is the program's own, for `delete`.
pub fn write_copy(
    client: &Handle,
    home: &Path,
    row: Row,
    folder: &Path,
    name: &str,
    data: &[u8],
) -> anyhow::Result<PathBuf> {
    let may_reuse = |path: &Path| matches!(Downloads::of(home).is_anothers(client, row, path), Ok(false));
    let (path, is_new) = match write_new(folder, name, row, data, may_reuse) {
        Err(error) if error.downcast_ref().is_some_and(is_name_refused) => {
            write_new(folder, &plain_name(row, name), row, data, may_reuse)
        }
        written => written,
    }?;
    // That must not hold up the mail. `delete` then leaves the file, and names it.
    Downloads::of(home).note_copy(client, row, &path, is_new).ok();
    Ok(path)
}

/// A name that any folder takes.
fn plain_name(row: Row, name: &str) -> String {
    let is_plain =
        |end: &&str| (1..=8).contains(&end.len()) && end.bytes().all(|byte| byte.is_ascii_alphanumeric());
    match name.rsplit_once('.').map(|(_, end)| end).filter(is_plain) {
        Some(extension) => format!("file-{row}.{extension}"),
        None => format!("file-{row}"),
    }
}

/// Writes `data` under a safe `name`, or under that name and a number. It replaces nothing, and follows no link.
///
/// Returns the path, and `false` if the same file was there already, at a path that it `may_reuse`.
fn write_new(
    folder: &Path,
    name: &str,
    row: Row,
    data: &[u8],
    may_reuse: impl Fn(&Path) -> bool,
) -> anyhow::Result<(PathBuf, bool)> {
    let write = || {
        create_private_folders(folder)?;
        // Text must still find room.
        if free_bytes(folder)? < data.len() as u64 + FREE_BYTES_MIN / 2 {
            return Err(ErrorKind::StorageFull.into());
        }
        let mut file = Unfinished::create(folder)?;
        file.write_synced(data)?;
        let mut number = 1;
        loop {
            let path = folder.join(Downloads::numbered(name, number));
            match file.name(&path) {
                Ok(()) => return Ok((path, true)),
                Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(error),
                Err(_) if Downloads::is_copy(&path, data)? && may_reuse(&path) => return Ok((path, false)),
                Err(_) if number == NUMBERS_IN_TURN => {
                    number += 1 + (number_of(data) ^ number_of(&row.0.to_le_bytes()))
                }
                Err(_) => number += 1,
            }
        }
    };
    let written = write().with_context(|| format!("cannot write to {}", folder.display()))?;
    // Some folders cannot be synced. That must not hold up the mail, and the store keeps the file for `save`.
    swarmpost_system::sync(folder).ok();
    Ok(written)
}

fn number_of(data: &[u8]) -> u64 {
    blake3::hash(data).as_bytes()[..3].iter().fold(0, |number, &byte| number << 8 | u64::from(byte))
}

/// Removes the home's plain copies of files that the store holds, and names what else lies there, which would be lost.
pub fn lock_away(session: &Session, home: &Home) -> anyhow::Result<()> {
    let downloads = Downloads::of(home.path());
    if !downloads.files().is_empty() {
        fs::remove_file(downloads.path().join(STAND_IN_NAME)).ok();
        let before = downloads.files().len();
        downloads.remove_copies(&session.connect(home)?, None)?;
        if let removed @ 1.. = before.saturating_sub(downloads.files().len()) {
            session.output.note(format!(
                "Removed {} from {}. `swarmpost save` writes any of them out again.",
                words::count(removed as u64, "file"),
                downloads.path().display()
            ));
        }
    }
    left_readable(home).into_iter().for_each(|warning| session.output.note(warning));
    Ok(())
}

/// Words for the files in a locked home that its passphrase does not cover, if there are any.
pub fn left_readable(home: &Home) -> Option<String> {
    let downloads = Downloads::of(home.path());
    let files = downloads.files();
    let names = files.iter().filter_map(|(path, _)| path.file_name()).map(|name| name.to_string_lossy());
    let names: Vec<_> = names.take(NAMED_MAX).chain((files.len() > NAMED_MAX).then(|| "…".into())).collect();
    (!names.is_empty()).then(|| {
        let (count, folder) = (words::count(files.len() as u64, "file"), downloads.path().display());
        format!("{count} in {folder} can be read without the passphrase: {}", names.join(", "))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn write_new(folder: &Path, name: &str, data: &[u8]) -> anyhow::Result<(PathBuf, bool)> {
        super::write_new(folder, name, Row(1), data, |_| true)
    }

    #[test]
    fn a_file_replaces_nothing_and_follows_no_link() {
        let folder = tempfile::tempdir().unwrap();
        let at = |name| folder.path().join(name);
        std::os::unix::fs::symlink(at("elsewhere"), at("a.jpg")).unwrap();
        assert_eq!(write_new(folder.path(), "a.jpg", b"one").unwrap(), (at("a-2.jpg"), true));
        assert_eq!(write_new(folder.path(), "a.jpg", b"two").unwrap(), (at("a-3.jpg"), true));
        assert_eq!(write_new(folder.path(), "a.jpg", b"one").unwrap(), (at("a-2.jpg"), false));
        assert!(!at("elsewhere").exists());
    }

    #[test]
    fn a_much_used_name_is_not_tried_number_by_number() {
        let folder = tempfile::tempdir().unwrap();
        let at = |number| folder.path().join(Downloads::numbered("a.csv", number));
        (1..=100).for_each(|number| fs::write(at(number), "old").unwrap());
        let (path, _) = write_new(folder.path(), "a.csv", b"new").unwrap();
        assert!(path != at(101) && fs::read(&path).unwrap() == b"new");
        assert_eq!(write_new(folder.path(), "a.csv", b"new").unwrap(), (path, false));
    }

    #[test]
    fn one_file_from_many_messages_is_not_compared_with_each_earlier_copy() {
        let folder = tempfile::tempdir().unwrap();
        for row in 0..30 {
            let compared = std::cell::Cell::new(0);
            let may_reuse = |_: &Path| compared.replace(compared.get() + 1) == u64::MAX;
            super::write_new(folder.path(), "a.csv", Row(row), b"same", may_reuse).unwrap();
            assert!(compared.get() <= NUMBERS_IN_TURN);
        }
    }

    #[test]
    fn the_longest_name_can_be_written_twice() {
        let (folder, name) = (tempfile::tempdir().unwrap(), format!("{}.jpg", "é".repeat(125)));
        for data in [b"one", b"two"] {
            assert_eq!(fs::read(write_new(folder.path(), &name, data).unwrap().0).unwrap(), data);
        }
    }
}
