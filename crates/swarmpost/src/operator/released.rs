//! The files in which an operator's folder kept decisions, up to release 0.4.0.

use std::{fs, io, path::PathBuf};

use anyhow::Context;
use data_encoding::HEXLOWER;
use swarmpost_base::PublicKey;
use swarmpost_facts::released::Folder;
use swarmpost_node::files;

use super::{fact_file, going_back, session::Session};

const EVICTED_FILE: &str = "evicted";
const MONITOR_KEYS_FILE: &str = "monitor-keys";

/// What the folder has that is not yet in facts.
pub fn read(session: &Session) -> anyhow::Result<Option<Folder>> {
    let _lock = files::lock_folder(&session.folder)?;
    let text = |name| {
        let path = session.folder.join(name);
        if path.exists() { files::read_text(&path) } else { Ok(String::new()) }
    };
    let has_old_files = !all_files(session)?.is_empty();
    if !has_old_files && session.folder.join(fact_file::FILE).exists() {
        return Ok(None);
    }
    let key = |line: &str| HEXLOWER.decode(line.as_bytes()).ok()?.try_into().ok().map(PublicKey);
    let folder = Folder {
        maps: going_back::known_maps(session)?,
        evicted: text(EVICTED_FILE)?,
        monitor_keys: text(MONITOR_KEYS_FILE)?.lines().filter_map(key).collect(),
    };
    Ok((has_old_files || !folder.maps.is_empty()).then_some(folder))
}

/// Comes once all that they say is stored as facts.
pub fn remove(session: &Session) -> anyhow::Result<()> {
    going_back::known_maps(session)?.last().into_iter().for_each(|last| going_back::note_map(session, last));
    let _lock = files::lock_folder(&session.folder)?;
    all_files(session)?.iter().try_for_each(|path| {
        fs::remove_file(path).with_context(|| format!("cannot remove {}", path.display()))
    })
}

/// `map`, `map-1` and so on.
pub fn map_files(session: &Session) -> io::Result<Vec<PathBuf>> {
    let is_map =
        |name: &str| name == "map" || name.strip_prefix("map-").is_some_and(|it| it.parse::<u32>().is_ok());
    let entries = fs::read_dir(&session.folder)?.collect::<io::Result<Vec<_>>>()?;
    let maps = entries.iter().filter(|entry| entry.file_name().to_str().is_some_and(is_map));
    Ok(maps.map(fs::DirEntry::path).collect())
}

fn all_files(session: &Session) -> io::Result<Vec<PathBuf>> {
    let lists = [EVICTED_FILE, MONITOR_KEYS_FILE].map(|name| session.folder.join(name));
    Ok(lists.into_iter().filter(|path| path.exists()).chain(map_files(session)?).collect())
}
