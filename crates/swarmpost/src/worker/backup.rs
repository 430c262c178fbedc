//! Writing a backup to a file, and reading one back.

use std::fs::File;
use std::io::{Read, Seek, SeekFrom, Write};
use std::path::Path;

use anyhow::Context;
use data_encoding::BASE64;
use swarmpost_client::requests as ask;
use swarmpost_client::social::{BACKUP_WINDOW_BYTES, DeviceError, Restoring, Tally, is_backup};
use swarmpost_client::{Handle, Identity, Invite};

use super::{session::Session, unfinished::Unfinished, words::count};
use crate::{exit::Exit, output::Output};

/// An earlier backup under that name stays until the new one is whole.
pub fn write(session: &Session, path: &Path) -> anyhow::Result<()> {
    let (client, name) = (session.offline()?, path.display());
    check_replaceable(&client, path)?;
    let path = path.canonicalize().or_else(|_| std::path::absolute(path))?;
    let (folder, failure) = (path.parent().unwrap_or(&path), || format!("cannot write {name}"));
    let file = Unfinished::create(folder).with_context(failure)?;
    let mut place = None;
    let tally = loop {
        let step = client.call(ask::BackUp { place })?;
        file.open().write_all(&BASE64.decode(step.data.as_bytes())?).with_context(failure)?;
        place = step.place;
        if place.is_none() {
            break step.tally;
        }
    };
    file.open().sync_all().with_context(failure)?;
    if tally.damaged > 0 && path.metadata().is_ok_and(|earlier| earlier.len() > 0) {
        let lacking = count(tally.damaged, "damaged message");
        anyhow::bail!("a new backup would lack {lacking}, which {name} may have; choose another name");
    }
    // Somebody else may have taken the name meanwhile.
    check_replaceable(&client, &path)?;
    file.replace(&path).with_context(failure)?;
    swarmpost_system::sync(folder).with_context(failure)?;
    let text = format!("{name} has {}. Only your recovery phrase opens it.", describe(tally));
    session.output.result("backed_up", &tally, text)?;
    let lacking = count(tally.damaged, "damaged message");
    anyhow::ensure!(tally.damaged == 0, "{name} lacks {lacking}; run `swarmpost repair`");
    Ok(())
}

fn check_replaceable(client: &Handle, path: &Path) -> anyhow::Result<()> {
    let what = match path.is_file().then(|| window(path, 0)) {
        None if !path.exists() => return Ok(()),
        Some(Ok(start)) if start.is_empty() => return Ok(()),
        Some(Ok(start)) if is_backup(&start) => {
            if client.call(ask::IsOwnBackup { data: BASE64.encode(&start) })? {
                return Ok(());
            }
            "may be somebody else's backup"
        }
        _ => "is no backup",
    };
    Err(Exit::BadInput
        .because(format!("{} is there already, and {what}; choose another name", path.display())))
}

/// Fails unless the phrase opens the backup. Returns the invite in it.
pub fn check(path: &Path, identity: &Identity) -> anyhow::Result<Invite> {
    Ok(Restoring::begin(identity.account().ok_or(DeviceError::BackupNeedsPhrase)?, &window(path, 0)?)?.1)
}

pub fn read(client: &Handle, output: Output, path: &Path, identity: &Identity) -> anyhow::Result<()> {
    let (mut phrase, mut place, mut offset) = (identity.phrase().map(|words| words.to_string()), None, 0);
    let last = loop {
        let data = BASE64.encode(&window(path, offset)?);
        let step = client.call(ask::TakeBackup { place, data, phrase: phrase.take() })?;
        if step.place.is_none() {
            break step;
        }
        (place, offset) = (step.place, step.offset);
    };
    output.result("backup_taken", &last.tally, format!("The backup has added {}.", describe(last.tally)))?;
    if let unsent @ 1.. = last.tally.unsent {
        let unsent = count(unsent, "message");
        output.note(format!(
            "{unsent} had yet to be saved when it was made. `swarmpost history` shows each as cancelled."
        ));
    }
    if last.damaged {
        let name = path.display();
        anyhow::bail!("{name} is damaged or cut short; all that could be read has been added");
    }
    Ok(())
}

fn describe(tally: Tally) -> String {
    format!("{} and {}", count(tally.messages, "message"), count(tally.files, "file"))
}

fn window(path: &Path, offset: u64) -> anyhow::Result<Vec<u8>> {
    let mut bytes = Vec::with_capacity(BACKUP_WINDOW_BYTES);
    let read = File::open(path).and_then(|mut file| {
        file.seek(SeekFrom::Start(offset))?;
        file.take(BACKUP_WINDOW_BYTES as u64).read_to_end(&mut bytes)
    });
    read.map(|_| bytes)
        .map_err(|error| Exit::BadInput.because(format!("cannot read {}: {error}", path.display())))
}
