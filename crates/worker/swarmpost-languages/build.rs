//! Compiles each gettext catalogue to JSON, so that the page needs no parser.

use std::{collections::BTreeMap, env, error::Error, fs, path::Path};

fn main() -> Result<(), Box<dyn Error>> {
    println!("cargo::rerun-if-changed=catalogues");
    let mut compiled = BTreeMap::new();
    for entry in fs::read_dir("catalogues")? {
        let path = entry?.path();
        if path.extension().is_some_and(|it| it == "po") {
            let json = compile(&path).map_err(|error| format!("{}: {error}", path.display()))?;
            compiled.insert(path.with_extension("json").file_name().map(ToOwned::to_owned), json);
        }
    }
    let list = format!(
        "&{:?}",
        Vec::from_iter(compiled.iter().flat_map(|(name, json)| Some((name.as_ref()?, json))))
    );
    Ok(fs::write(Path::new(&env::var("OUT_DIR")?).join("catalogues.rs"), list)?)
}

fn compile(path: &Path) -> Result<String, Box<dyn Error>> {
    let catalogue = polib::po_file::parse(path)?;
    let mut forms = BTreeMap::new();
    for message in catalogue.messages().filter(|message| message.is_translated()) {
        let all = match message.is_plural() {
            true => message.msgstr_plural()?.clone(),
            false => vec![message.msgstr()?.to_owned()],
        };
        forms.insert(message.msgid(), all);
    }
    Ok(serde_json::to_string(&forms)?)
}
