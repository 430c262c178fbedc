//! Lists the page's files, so that a new one is served without being named anywhere.

use std::{env, fs, io, path::Path};

fn main() -> io::Result<()> {
    println!("cargo::rerun-if-changed=page");
    let mut names = Vec::new();
    for entry in fs::read_dir("page")? {
        let name = entry?.file_name().to_string_lossy().into_owned();
        names
            .extend([".html", ".css", ".svg", ".js"].iter().any(|kind| name.ends_with(kind)).then_some(name));
    }
    names.sort();
    let file =
        |name| format!(r#"("{name}", include_str!(concat!(env!("CARGO_MANIFEST_DIR"), "/page/{name}"))),"#);
    let list = format!("&[{}]", String::from_iter(names.iter().map(file)));
    fs::write(Path::new(&env::var_os("OUT_DIR").expect("Cargo sets it")).join("files.rs"), list)
}
