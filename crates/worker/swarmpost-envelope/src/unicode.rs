//! Unicode's normal forms. A browser has their tables already, so the web app does not bring its own.

/// One of the forms.
#[derive(Clone, Copy)]
#[allow(missing_docs)]
pub enum Form {
    Nfc,
    Nfd,
    Nfkc,
    Nfkd,
}

impl Form {
    /// `text` in this form.
    pub fn of(self, text: &str) -> String {
        if text.is_ascii() { text.to_owned() } else { self.of_any(text) }
    }

    #[cfg(not(target_family = "wasm"))]
    fn of_any(self, text: &str) -> String {
        use unicode_normalization::{UnicodeNormalization, is_nfc};
        match self {
            Self::Nfc if is_nfc(text) => text.to_owned(),
            Self::Nfc => text.nfc().collect(),
            Self::Nfd => text.nfd().collect(),
            Self::Nfkc => text.nfkc().collect(),
            Self::Nfkd => text.nfkd().collect(),
        }
    }

    #[cfg(target_family = "wasm")]
    fn of_any(self, text: &str) -> String {
        js_sys::JsString::from(text).normalize(["NFC", "NFD", "NFKC", "NFKD"][self as usize]).into()
    }
}
