//! The letters' module calls nothing that is built on it.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

const ABOVE: [&str; 4] = ["people", "groups", "features", "social"];

fn sources(folder: &Path) -> Vec<(PathBuf, String)> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let read = |path: PathBuf| match path.extension() {
        None => sources(&path),
        Some(ending) if ending == "rs" => vec![(path.clone(), fs::read_to_string(path).unwrap())],
        Some(_) => Vec::new(),
    };
    paths.flat_map(read).collect()
}

/// A method of a transaction needs no import, wherever it is defined.
fn methods_of_tx(source: &str) -> impl Iterator<Item = &str> {
    let blocks = source.split("\nimpl Tx<'_> {").skip(1).filter_map(|rest| rest.split("\n}").next());
    blocks.flat_map(|block| block.split(" fn ").skip(1)).filter_map(|rest| rest.split(['(', '<']).next())
}

#[test]
fn letters_import_nothing_above_them_and_call_none_of_its_methods() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    let above = Vec::from_iter(ABOVE.iter().flat_map(|name| sources(&root.join(name))));
    let methods = BTreeSet::from_iter(above.iter().flat_map(|(_, source)| methods_of_tx(source)));
    assert!(methods.contains("groups") && methods.contains("is_blocked"));
    let mut found = Vec::new();
    for (path, source) in sources(&root.join("letters")) {
        let code = source.lines().filter_map(|line| line.split("//").next());
        let code = String::from_iter(code.flat_map(str::split_whitespace));
        let calls =
            methods.iter().flat_map(|name| ["self", "self.0", "tx"].map(|tx| format!("{tx}.{name}(")));
        let paths = ABOVE.iter().map(|name| format!("{name}::"));
        found.extend(
            calls.chain(paths).filter(|it| code.contains(it)).map(|it| format!("{}: {it}", path.display())),
        );
    }
    assert!(found.is_empty(), "ask the `Gate`, or tell each `Feature`, instead of:\n{}", found.join("\n"));
}
