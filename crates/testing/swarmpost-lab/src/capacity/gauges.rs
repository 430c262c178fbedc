//! What can be read of a node from outside it.

use std::{
    fs::File,
    io::{self, Read, Write},
    net::TcpStream,
    os::unix::fs::MetadataExt,
    path::PathBuf,
    time::Duration,
};

use anyhow::{Context, Result};
use procfs::{Current, LoadAverage};
use rustix::fs::{Advice, fadvise};
use swarmpost_local::LocalNode;

use crate::files::files_under;

const PAGE_WAIT: Duration = Duration::from_secs(5);

pub fn megabytes(bytes: u64) -> f64 {
    bytes as f64 / 1e6
}

/// The machine's load average over the last minute, which says how far to trust a timing.
pub fn load_average() -> String {
    LoadAverage::current().map(|load| format!("{:.2}", load.one)).unwrap_or_default()
}

/// One figure from its metrics page.
pub fn metric(node: &LocalNode, name: &str) -> Result<u64> {
    let mut stream = TcpStream::connect(node.config().metrics.context("the node has no metrics port")?)?;
    stream.set_read_timeout(Some(PAGE_WAIT))?;
    stream.write_all(b"GET /metrics HTTP/1.1\r\nHost: node\r\nConnection: close\r\n\r\n")?;
    let (mut page, prefix) = (String::new(), format!("swarmpost_{name}{{"));
    stream.read_to_string(&mut page)?;
    let value = page.lines().find_map(|line| line.strip_prefix(&prefix)?.rsplit(' ').next());
    Ok(value.with_context(|| format!("the node has no metric {name}"))?.parse()?)
}

/// The blocks that its files take.
pub fn disk_bytes(node: &LocalNode) -> io::Result<u64> {
    let blocks = files(node)?.into_iter().filter_map(|file| Some(file.metadata().ok()?.blocks()));
    Ok(blocks.sum::<u64>() * 512)
}

/// Drops its files from the page cache, as a machine with little memory would have.
pub fn evict(node: &LocalNode) -> io::Result<()> {
    let mut files = files(node)?.into_iter().filter_map(|file| File::open(file).ok());
    files.try_for_each(|file| Ok(fadvise(&file, 0, None, Advice::DontNeed)?))
}

/// A running node may delete any of them at any time.
fn files(node: &LocalNode) -> io::Result<Vec<PathBuf>> {
    files_under(&node.config().folder)
}
