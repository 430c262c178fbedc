//! The page's translations. `catalogues/` has a gettext file for each language, and `docs/languages.md` says how
//! to change one.

/// Each file's name, such as `fr.json`, and its JSON: for each English text, its translation's plural forms.
pub const CATALOGUES: &[(&str, &str)] = include!(concat!(env!("OUT_DIR"), "/catalogues.rs"));
