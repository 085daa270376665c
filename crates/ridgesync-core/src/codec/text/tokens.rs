//! Splits text into tokens and joins them again.
//!
//! A token is a word, a run of ASCII separators, or one character of a script without spaces. A lone space between
//! two words is implied.

#[derive(Clone, Copy, PartialEq)]
enum ByteClass {
    Word,
    Separator,
    /// The first byte of a character from U+2000 to U+9FFF or above U+EFFF: punctuation, kana, ideographs and emoji.
    Symbol,
}

static CLASSES: [ByteClass; 256] = {
    let (mut classes, mut byte) = ([ByteClass::Separator; 256], 0);
    while byte < 256 {
        match byte as u8 {
            0xe2..=0xe9 | 0xef.. => classes[byte] = ByteClass::Symbol,
            b'0'..=b'9' | b'A'..=b'Z' | b'a'..=b'z' | 0x80.. => classes[byte] = ByteClass::Word,
            _ => {}
        }
        byte += 1;
    }
    classes
};

/// The tokens of `text`, which may be any bytes. None is empty.
#[inline]
pub fn split_tokens(mut text: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let (&first, rest) = text.split_first()?;
        let class = CLASSES[usize::from(first)];
        let length = match class {
            ByteClass::Symbol => rest.iter().position(|&byte| byte & 0xc0 != 0x80),
            _ => rest.iter().position(|&byte| CLASSES[usize::from(byte)] != class),
        };
        let token;
        (token, text) = text.split_at(1 + length.unwrap_or(rest.len()));
        if let (ByteClass::Word, [b' ', rest @ ..]) = (class, text)
            && is_word(rest)
        {
            text = rest;
        }
        Some(token)
    })
}

/// Appends `token` to `text`. `follows_word` starts as false, and this call updates it.
#[inline]
pub fn append_token(text: &mut Vec<u8>, token: &[u8], follows_word: &mut bool) {
    if std::mem::replace(follows_word, is_word(token)) && *follows_word {
        text.push(b' ');
    }
    text.extend_from_slice(token);
}

#[inline]
fn is_word(token: &[u8]) -> bool {
    token.first().is_some_and(|&byte| CLASSES[usize::from(byte)] == ByteClass::Word)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn ideographs_are_single_tokens_and_accented_words_are_whole() {
        let tokens: Vec<_> =
            split_tokens("Straße frei, 火线".as_bytes()).map(String::from_utf8_lossy).collect();
        assert_eq!(tokens, ["Straße", "frei", ", ", "火", "线"]);
    }

    proptest! {
        #[test]
        fn any_bytes_round_trip(text in prop::collection::vec(prop_oneof![Just(b' '), any::<u8>()], 0..20)) {
            let (mut joined, mut follows_word) = (Vec::new(), false);
            split_tokens(&text).for_each(|token| append_token(&mut joined, token, &mut follows_word));
            prop_assert_eq!(joined, text);
        }
    }
}
