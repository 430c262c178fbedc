//! Single values that the store keeps, each under a name that fixes its type.

use std::borrow::Cow;
use std::fmt;
use std::marker::PhantomData;

use serde::{Serialize, de::DeserializeOwned};

use crate::{Result, Transaction};

/// The name of a stored `T`. Its encoding is a stored format, so another type takes another name.
#[derive(Clone)]
pub struct Setting<T>(Cow<'static, str>, PhantomData<fn() -> T>);

impl<T> Setting<T> {
    /// The setting called `name`.
    pub const fn new(name: &'static str) -> Self {
        Self(Cow::Borrowed(name), PhantomData)
    }

    /// The one of its kind that belongs to `subject`.
    pub fn of(&self, subject: impl fmt::Display) -> Self {
        Self(format!("{self} {subject}").into(), PhantomData)
    }
}

impl<T> fmt::Display for Setting<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl Transaction<'_> {
    /// One setting's value.
    pub fn setting<T: DeserializeOwned>(&self, setting: Setting<T>) -> Result<Option<T>> {
        self.unseal_first("SELECT sealed FROM settings WHERE name = ?", [setting.0])
    }

    /// Sets it.
    pub fn set_setting<T: Serialize>(&self, setting: Setting<T>, value: &T) -> Result<()> {
        self.run("INSERT OR REPLACE INTO settings VALUES (?, ?)", (setting.0, self.seal(value)))
    }

    /// Removes it.
    pub fn remove_setting<T>(&self, setting: Setting<T>) -> Result<()> {
        self.run("DELETE FROM settings WHERE name = ?", [setting.0])
    }
}
