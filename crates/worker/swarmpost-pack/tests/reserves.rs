//! What a small file can make the check for locations reserve. That is the process's, so this file has one test.

use swarmpost_base::testing::noise;
use swarmpost_pack::location;

/// The most address space that this process has had, in MiB.
fn peak() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmPeak:")).unwrap();
    line.trim().trim_end_matches(" kB").parse::<usize>().unwrap() >> 10
}

#[test]
fn a_header_that_asks_for_a_huge_window_does_not_get_it() {
    // Each asks for 1 GiB, and goes on with a block of 60,001 bytes that is not compressed, and is not the last.
    let brotli = b"\x11\x1e\xc0\xd4\x03".to_vec();
    let zstd = b"\x28\xb5\x2f\xfd\0\xa0\x08\x53\x07".to_vec();
    let block = b"\x02\0\x21\x01\x24\0\0\0";
    let stream = b"\xfd7zXZ\0\0\0\xff\x12\xd9\x41";
    let xz = [&stream[..], block, &crc32fast::hash(block).to_le_bytes(), b"\x01\xea\x60"].concat();
    let before = peak();
    for (name, start) in [("Brotli", brotli), ("zstd", zstd), ("xz", xz)] {
        location(&[&start[..], &noise(1, 3000)].concat());
        assert!(peak() - before < 400, "{name} reserved {} MiB", peak() - before);
    }
}
