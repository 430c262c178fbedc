//! Makes the spellings of a word the same. The index holds folded text, so a change here needs a migration that
//! empties `search_segments`.

use swarmpost_envelope::unicode::Form;

/// The zeros of Arabic, Persian, N'Ko, the Indic scripts, Thai, Lao, Tibetan, Burmese and Khmer.
const ZEROS: [u32; 17] = [
    0x660, 0x6f0, 0x7c0, 0x966, 0x9e6, 0xa66, 0xae6, 0xb66, 0xbe6, 0xc66, 0xce6, 0xd66, 0xe50, 0xed0, 0xf20,
    0x1040, 0x17e0,
];

pub(crate) fn fold(text: &str) -> String {
    if text.is_ascii() {
        return text.to_ascii_lowercase();
    }
    let mut plain = String::with_capacity(text.len());
    for letter in
        Form::Nfkd.of(text).chars().flat_map(char::to_lowercase).filter(|letter| !is_optional(*letter))
    {
        match letter {
            'ß' => plain.push_str("ss"),
            'æ' => plain.push_str("ae"),
            'œ' => plain.push_str("oe"),
            _ => plain.push(usual(letter)),
        }
    }
    // Otherwise a Korean syllable or a kana would be found inside another.
    Form::Nfc.of(&plain)
}

/// What writers put in or leave out at will. The vowel signs of Indic scripts and Thai are not among it.
fn is_optional(mark: char) -> bool {
    matches!(mark,
        // Accents.
        '\u{300}'..='\u{36f}' | '\u{1ab0}'..='\u{1aff}' | '\u{1dc0}'..='\u{1dff}'
        // Hebrew's points.
        | '\u{591}'..='\u{5bd}' | '\u{5bf}' | '\u{5c1}' | '\u{5c2}' | '\u{5c4}' | '\u{5c5}' | '\u{5c7}'
        // Arabic's vowels, a hamza on a letter, and the stroke that stretches a word.
        | '\u{610}'..='\u{61a}' | '\u{640}' | '\u{64b}'..='\u{65f}' | '\u{670}' | '\u{6d6}'..='\u{6ed}'
        // Devanagari's nukta.
        | '\u{93c}'
        // Unseen marks of hyphenation, joining, direction and style.
        | '\u{ad}' | '\u{61c}' | '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202e}' | '\u{2060}'..='\u{206f}'
        | '\u{fe00}'..='\u{fe0f}' | '\u{feff}'
    )
}

/// What is typed for a letter by somebody in a hurry, or with another keyboard.
fn usual(letter: char) -> char {
    match letter {
        _ if letter.is_ascii() => letter,
        'ɓ' => 'b',
        'đ' | 'ð' | 'ɗ' | 'ɖ' => 'd',
        'ɛ' => 'e',
        'ħ' => 'h',
        'ı' => 'i',
        'ƙ' => 'k',
        'ł' => 'l',
        'ø' | 'ɔ' => 'o',
        'ƴ' => 'y',
        'ς' => 'σ',
        '‘' | '’' | 'ʼ' | 'ʻ' => '\'',
        '\u{2010}'..='\u{2015}' => '-',
        // Alef, yeh, heh and kaf.
        '\u{671}' => '\u{627}',
        '\u{649}' | '\u{6cc}' | '\u{6d2}' => '\u{64a}',
        '\u{629}' | '\u{6be}' | '\u{6c1}' | '\u{6c3}' | '\u{6d5}' => '\u{647}',
        '\u{6a9}' | '\u{6aa}' => '\u{643}',
        _ => ZEROS
            .iter()
            .find_map(|zero| char::from_digit(u32::from(letter).wrapping_sub(*zero), 10))
            .unwrap_or(letter),
    }
}
