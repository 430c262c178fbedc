//! Writes the compiled catalogues into a folder, for the web app's build.

use std::{env, fs, io, path::PathBuf};

fn main() -> io::Result<()> {
    let folder = PathBuf::from(env::args_os().nth(1).ok_or(io::Error::other("give a folder"))?);
    fs::create_dir_all(&folder)?;
    swarmpost_languages::CATALOGUES.iter().try_for_each(|(name, json)| fs::write(folder.join(name), json))
}
