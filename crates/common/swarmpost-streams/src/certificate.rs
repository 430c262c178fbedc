//! The certificates that a guard shows to browsers.
//!
//! A browser pins a certificate's hash and checks its dates, but not its signature. So each is a function of the guard's
//! web key and the day, which a worker can work out however long it has been away. The handshake still proves the key.

use std::ops::RangeInclusive;

use jiff::{Timestamp, tz::Offset};

/// A P-256 point, uncompressed as in SEC 1.
pub type Point = [u8; 65];

/// The day of the one certificate for WebRTC, where no browser looks at dates.
pub const TIMELESS_DAY: u16 = 20_000;
/// WebTransport takes no certificate that lasts over two weeks.
const DAYS_BEFORE: u16 = 6;
const DAYS_AFTER: u16 = 7;
const DAY_SECONDS: u64 = 86_400;

const ECDSA_WITH_SHA256: &[u8] = b"\x30\x0a\x06\x08\x2a\x86\x48\xce\x3d\x04\x03\x02";
/// `CN=g`.
const NAME: &[u8] = b"\x30\x0c\x31\x0a\x30\x08\x06\x03\x55\x04\x03\x0c\x01\x67";
const POINT_PREFIX: &[u8] =
    b"\x30\x59\x30\x13\x06\x07\x2a\x86\x48\xce\x3d\x02\x01\x06\x08\x2a\x86\x48\xce\x3d\x03\x01\x07\x03\x42\x00";
/// Empty basic constraints. Chromium refuses a certificate with no extension.
const EXTENSIONS: &[u8] = b"\xa3\x0d\x30\x0b\x30\x09\x06\x03\x55\x1d\x13\x04\x02\x30\x00";
/// r = s = 1.
const SIGNATURE: &[u8] = b"\x03\x09\x00\x30\x06\x02\x01\x01\x02\x01\x01";

/// Days since 1970.
pub fn day_at(unix_seconds: u64) -> u16 {
    (unix_seconds / DAY_SECONDS).try_into().unwrap_or(u16::MAX)
}

/// The days whose certificates hold on `day`.
pub fn days_valid_on(day: u16) -> RangeInclusive<u16> {
    day.saturating_sub(DAYS_AFTER)..=day.saturating_add(DAYS_BEFORE)
}

/// What the guard with `key` shows on `day`, in DER. Every field has a fixed length, so it is a filled-in template.
pub fn certificate(key: &Point, day: u16) -> Vec<u8> {
    let (first, end) = (day.saturating_sub(DAYS_BEFORE), day.saturating_add(DAYS_AFTER + 1));
    [
        b"\x30\x81\xe2\x30\x81\xc8\xa0\x03\x02\x01\x02",
        // Firefox refuses a second certificate with the same issuer and serial number.
        &b"\x02\x0f\x01"[..],
        &key[53..],
        &day.to_be_bytes(),
        ECDSA_WITH_SHA256,
        NAME,
        b"\x30\x1e\x17\x0d",
        midnight(first).as_bytes(),
        b"\x17\x0d",
        midnight(end).as_bytes(),
        NAME,
        POINT_PREFIX,
        key,
        EXTENSIONS,
        ECDSA_WITH_SHA256,
        SIGNATURE,
    ]
    .concat()
}

fn midnight(day: u16) -> String {
    let at = Timestamp::from_second(i64::from(day) * DAY_SECONDS as i64).expect("before the year 2150");
    let date = Offset::UTC.to_datetime(at).date();
    format!("{:02}{:02}{:02}000000Z", date.year() % 100, date.month(), date.day())
}
