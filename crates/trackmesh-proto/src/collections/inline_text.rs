//! Immutable text that is compared, copied and dropped without a heap access, if it is short (`journal/inline-paths.md`).
//!
//! Invariant: in the `Inline` variant, the first `length` bytes are valid UTF-8, and the others are zero.

use std::cmp::Ordering;
use std::hash::{Hash, Hasher};
use std::ops::Deref;

use arcstr::ArcStr;

const INLINE_BYTES: usize = 38;
/// Longer text keeps this many leading bytes inline, which decide most comparisons.
const HEAD_BYTES: usize = 30;
const WORD_BYTES: usize = size_of::<u128>();
const _: () = assert!(size_of::<Option<InlineText>>() == 40);

/// It is ordered and hashed like `str`. The representation puts `bytes` and `head` at the same offset.
#[derive(Clone)]
#[repr(u8)]
pub(crate) enum InlineText {
    Inline { length: u8, bytes: [u8; INLINE_BYTES] },
    Shared { _padding: u8, head: [u8; HEAD_BYTES], text: ArcStr },
}

impl InlineText {
    /// Returns the concatenation of `parts`.
    #[inline]
    pub fn from_parts<const N: usize>(parts: [&str; N]) -> Self {
        if parts.iter().map(|part| part.len()).sum::<usize>() > INLINE_BYTES {
            let text = ArcStr::from(parts.concat());
            let head = *text.as_bytes().first_chunk().expect("`HEAD_BYTES` is below `INLINE_BYTES`");
            return Self::Shared { _padding: 0, head, text };
        }
        let (mut bytes, mut length) = ([0; INLINE_BYTES], 0);
        for part in parts {
            bytes[length..][..part.len()].copy_from_slice(part.as_bytes());
            length += part.len();
        }
        Self::Inline { length: length as u8, bytes }
    }

    #[inline]
    fn get_head(&self) -> &[u8] {
        match self {
            Self::Inline { bytes, .. } => &bytes[..HEAD_BYTES],
            Self::Shared { head, .. } => head,
        }
    }
}

/// Returns the bytes from `offset` as an integer that has their order.
#[inline]
fn read_word(bytes: &[u8], offset: usize) -> u128 {
    u128::from_be_bytes(*bytes[offset..].first_chunk().expect("a word follows `offset`"))
}

#[inline(never)]
fn compare_texts(left: &InlineText, right: &InlineText) -> Ordering {
    (**left).cmp(right)
}

impl Deref for InlineText {
    type Target = str;

    #[inline]
    fn deref(&self) -> &str {
        match self {
            // SAFETY: `from_parts` has copied whole `str` values to these bytes, and nothing changes them.
            #[allow(unsafe_code, reason = "validation would cost more than the comparison that follows it")]
            Self::Inline { length, bytes } => unsafe {
                str::from_utf8_unchecked(&bytes[..usize::from(*length)])
            },
            Self::Shared { text, .. } => text,
        }
    }
}

impl Ord for InlineText {
    #[inline(always)]
    fn cmp(&self, other: &Self) -> Ordering {
        let compare_words = |left, right, offset| read_word(left, offset).cmp(&read_word(right, offset));
        let (left, right) = (self.get_head(), other.get_head());
        compare_words(left, right, 0)
            .then_with(|| compare_words(left, right, HEAD_BYTES - WORD_BYTES))
            .then_with(|| match (self, other) {
                (
                    Self::Inline { length, bytes },
                    Self::Inline { length: other_length, bytes: other_bytes },
                ) => compare_words(bytes, other_bytes, INLINE_BYTES - WORD_BYTES)
                    .then(length.cmp(other_length)),
                _ => compare_texts(self, other),
            })
    }
}

impl PartialOrd for InlineText {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for InlineText {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for InlineText {}

impl Hash for InlineText {
    #[inline]
    fn hash<H: Hasher>(&self, state: &mut H) {
        (**self).hash(state);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn orders_like_str_on_both_sides_of_the_inline_limit() {
        let stems = (0..INLINE_BYTES + 3).map(|length| "m".repeat(length));
        let texts =
            Vec::from_iter(stems.flat_map(|stem| {
                ["", "\0", "\0\0", "a", "z", "é", "az"].map(|suffix| (stem.clone(), suffix))
            }));
        let texts = Vec::from_iter(
            texts
                .iter()
                .map(|(stem, suffix)| (InlineText::from_parts([stem, suffix]), format!("{stem}{suffix}"))),
        );
        for (text, expected) in &texts {
            assert_eq!(&**text, expected);
            for (other, other_expected) in &texts {
                assert_eq!(text.cmp(other), expected.cmp(other_expected), "{expected:?}, {other_expected:?}");
            }
        }
    }
}
