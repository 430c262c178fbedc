//! The program that a host is to run.

use std::fmt;
use std::path::Path;

use anyhow::Context;
use aws_lc_rs::digest::{SHA256, digest};
use data_encoding::HEXLOWER;
use semver::Version;

pub struct Program {
    pub bytes: Vec<u8>,
    /// As `sha256sum` prints it.
    pub checksum: String,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Release {
    /// Of the protocol. 0 stands for any before 0.7.0.
    pub level: u8,
    pub version: Version,
}

impl Program {
    /// The one at `path`, or else the one that is running.
    pub fn read(path: Option<&Path>) -> anyhow::Result<Self> {
        let path = path.unwrap_or(Path::new("/proc/self/exe"));
        let bytes =
            std::fs::read(path).with_context(|| format!("cannot read the program {}", path.display()))?;
        Ok(Self { checksum: HEXLOWER.encode(digest(&SHA256, &bytes).as_ref()), bytes })
    }
}

impl Release {
    /// Only this one is ever installed, since this command must be able to talk to what it starts.
    pub fn own() -> Self {
        let version = env!("CARGO_PKG_VERSION").parse().expect("Cargo has checked it");
        Self { level: swarmpost_wire::LEVEL, version }
    }

    /// From what `--version` and `level` print.
    pub fn parse(version: &str, level: &str) -> Option<Self> {
        Some(Self { level: level.parse().ok()?, version: version.strip_prefix("swarmpost ")?.parse().ok()? })
    }
}

impl fmt::Display for Release {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "swarmpost {}, level {}", self.version, self.level)
    }
}
