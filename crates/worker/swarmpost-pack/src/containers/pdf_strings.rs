//! A PDF's strings in brackets, which may hold any bytes. The library reads only those of objects that are well formed.

/// Visits each string without its escapes, and returns all else.
pub(super) fn take_out(mut rest: &[u8], mut visit: impl FnMut(&[u8])) -> Vec<u8> {
    let mut others = Vec::new();
    while let Some(at) = memchr::memchr2(b'(', b'%', rest) {
        let is_comment = rest[at] == b'%';
        let length = if is_comment { memchr::memchr2(b'\n', b'\r', &rest[at..]) } else { Some(1) };
        let before;
        (before, rest) = rest.split_at(length.map_or(rest.len(), |length| at + length));
        others.extend(before);
        if !is_comment {
            visit(&take_string(&mut rest));
        }
    }
    others.extend(rest);
    others
}

/// Reads up to the bracket that closes one which has just been read.
fn take_string(rest: &mut &[u8]) -> Vec<u8> {
    let (mut string, mut depth) = (Vec::new(), 0_usize);
    while let Some(&byte) = rest.split_off_first() {
        match byte {
            b'\\' => string.extend(take_escape(rest)),
            b')' if depth == 0 => break,
            _ => {
                depth = depth + usize::from(byte == b'(') - usize::from(byte == b')');
                string.push(byte);
            }
        }
    }
    string
}

/// What follows a backslash. A line's end stands for nothing.
fn take_escape(rest: &mut &[u8]) -> Option<u8> {
    let digits = rest.iter().take(3).take_while(|byte| matches!(byte, b'0'..=b'7')).count();
    let length = if rest.starts_with(b"\r\n") { 2 } else { digits.max(1) };
    match rest.split_off(..length)? {
        [b'\r' | b'\n', ..] => None,
        &[letter] if digits == 0 => {
            Some(memchr::memchr(letter, b"btnfr").map_or(letter, |at| b"\x08\t\n\x0c\r"[at]))
        }
        octal => Some(octal.iter().fold(0, |byte, digit| byte << 3 | (digit - b'0'))),
    }
}
