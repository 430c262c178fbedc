//! The file or photo that a message is given, without a location that its sender has not agreed to.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

use swarmpost_base::limits::MESSAGE_BYTES_MAX;
use swarmpost_client::{Message, PHOTO_FILE_BYTES_MAX};
use swarmpost_envelope::{Location, is_container, location, location_warning, without_metadata};

use super::send::Send;

pub const MESSAGE_LIMIT: (usize, &str) = (MESSAGE_BYTES_MAX, "a message holds at most 25 MiB");
pub const PHOTO_LIMIT: (usize, &str) = (PHOTO_FILE_BYTES_MAX, "a photo is made from at most 100 MiB");

/// A recording, as a voice note. Only a place that it is seen to name stops it, since a recording hides no picture.
pub fn voice(path: &Path, keep_location: bool) -> anyhow::Result<Message> {
    let recording = read_bounded(File::open(path), &path.to_string_lossy(), MESSAGE_LIMIT)?;
    let note = Message::voice(&recording).map_err(|error| {
        anyhow::anyhow!(
            "cannot send {} as a voice note: {error}. `send --file` takes any file",
            path.display()
        )
    })?;
    anyhow::ensure!(
        keep_location || location(&recording) != Location::Present,
        "this recording says where it was made. Its recipient would learn that. `send --voice` with \
         --keep-location sends it as it is"
    );
    Ok(note)
}

/// A message with the voice note, the photo or this file, if there is any.
pub fn attach(send: &Send, file: Option<&Path>) -> anyhow::Result<Message> {
    if let Some(path) = &send.voice {
        return voice(path, send.keep_location);
    }
    let name = |path: &Path| path.file_name().unwrap_or_default().to_string_lossy().into_owned();
    let read = |path: &Path, limit| read_bounded(File::open(path), &path.to_string_lossy(), limit);
    let attached = match (&send.photo, file) {
        (Some(path), _) => Message::photo(&name(path), &read(path, PHOTO_LIMIT)?).map_err(|error| {
            anyhow::anyhow!("cannot send {} as a photo: {error}. --file sends it as it is", path.display())
        })?,
        (None, Some(path)) if send.remove_location => {
            let original = read(path, MESSAGE_LIMIT)?;
            anyhow::ensure!(
                !is_container(&original),
                "cannot remove the location from {}: pictures inside a document or archive cannot be changed \
                 safely, so nothing was sent. Without --remove-location it goes if it holds no location",
                path.display()
            );
            let bare = without_metadata(&original);
            let failed =
                |error| anyhow::anyhow!("cannot remove the location from {}: {error}", path.display());
            Message::file(name(path), bare.map_err(failed)?)
        }
        (None, Some(path)) => Message::file(name(path), read(path, MESSAGE_LIMIT)?),
        (None, None) => Message::default(),
    };
    if let Some(warning) = location_warning(&attached.data).filter(|_| !send.keep_location) {
        let named = attached.file_name.filter(|_| send.file.len() > 1).unwrap_or("this file".into());
        let remedy = if is_container(&attached.data) {
            "A copy that is saved without the pictures, and with no password, can go"
        } else if without_metadata(&attached.data).is_err() {
            "Its metadata cannot be removed here. A copy that is saved as JPEG or MP4 can lose it"
        } else {
            "--photo, or --file with --remove-location, sends it without its metadata"
        };
        anyhow::bail!(
            "{named} {warning}. Its recipient would learn that. {remedy}, and --file with --keep-location \
             sends it as it is"
        );
    }
    Ok(attached)
}

pub fn read_bounded(
    source: io::Result<impl Read>,
    name: &str,
    (max, rule): (usize, &str),
) -> anyhow::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    match source.and_then(|source| source.take(max as u64 + 1).read_to_end(&mut bytes)) {
        Err(error) => anyhow::bail!("cannot read {name}: {error}"),
        Ok(len) if len > max => anyhow::bail!("{name} is too large: {rule}"),
        Ok(_) => Ok(bytes),
    }
}
