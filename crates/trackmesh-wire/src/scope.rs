//! What an interest set or a route applies to: an origin and a class (E8).

use crate::Path;
use std::fmt;
use std::hash::Hasher;
use std::time::Duration;

use crate::OriginId;

/// One of the parts into which a hash of their paths divides tracks (R9).
#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct Share(u8);

impl Share {
    pub const COUNT: usize = 15;

    /// Uses the 64-bit FNV-1a hash, which every relay must compute alike.
    pub fn from_path(path: &Path) -> Self {
        let mut hasher = fnv::FnvHasher::default();
        hasher.write(path.as_str().as_bytes());
        Self((hasher.finish() % Self::COUNT as u64) as u8)
    }

    pub fn iter_all() -> impl Iterator<Item = Self> {
        (0..Self::COUNT as u8).map(Self)
    }

    pub fn index(self) -> usize {
        self.0.into()
    }
}

/// The `max_lag` of the modes from [`FIRST_LAG_MODE`].
const LAG_STEPS_MS: [u64; 13] = [50, 100, 150, 250, 350, 500, 750, 1000, 1500, 2000, 3000, 4000, 6000];
const FIRST_LAG_MODE: u8 = 3;

/// A mode in the low four bits: all records, group starts only, routes only, or all records within a `max_lag`.
/// The high four are 0 for all tracks, or 1 more than a share. Relays serve group starts only as all records.
#[derive(Clone, Copy, Debug, Default, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct InterestClass(pub u8);

impl InterestClass {
    pub const ALL_RECORDS: Self = Self(0);
    pub const ROUTES_ONLY: Self = Self(2);
    pub const MAX: Self = Self(u8::MAX);

    /// Returns the class with the longest step within `max_lag`, or else the shortest.
    pub fn from_max_lag(max_lag: Duration) -> Self {
        Self(
            FIRST_LAG_MODE
                + LAG_STEPS_MS[1..].partition_point(|step| Duration::from_millis(*step) <= max_lag) as u8,
        )
    }

    #[inline]
    pub fn has_records(self) -> bool {
        self.without_share() != Self::ROUTES_ONLY
    }

    /// Returns the lag at which its records may be skipped, which is [`Duration::MAX`] if it names none.
    pub fn get_max_lag(self) -> Duration {
        let step = self.without_share().0.checked_sub(FIRST_LAG_MODE);
        step.map_or(Duration::MAX, |step| Duration::from_millis(LAG_STEPS_MS[usize::from(step)]))
    }

    /// Returns whether a route of this class has all that one of `other` needs.
    #[inline]
    pub fn serves(self, other: Self) -> bool {
        self == other
            || (self.has_records() == other.has_records() && self.get_max_lag() >= other.get_max_lag())
    }

    #[inline]
    pub fn get_share(self) -> Option<Share> {
        (self.0 >> 4).checked_sub(1).map(Share)
    }

    #[inline]
    pub fn includes(self, share: Share) -> bool {
        self.get_share().is_none_or(|own| own == share)
    }

    pub fn with_share(self, share: Share) -> Self {
        Self(self.without_share().0 | (share.0 + 1) << 4)
    }

    #[inline]
    pub fn without_share(self) -> Self {
        Self(self.0 & 0x0f)
    }
}

/// The classes that some peer has used. It always has [`InterestClass::ALL_RECORDS`].
#[derive(Clone, Copy, Debug, Default)]
pub struct ClassSet([u64; 4]);

impl ClassSet {
    /// Returns whether `class` is new.
    pub fn insert(&mut self, class: InterestClass) -> bool {
        let (word, bit) = (&mut self.0[usize::from(class.0 / 64)], 1 << (class.0 % 64));
        std::mem::replace(word, *word | bit) & bit == 0 && class != InterestClass::ALL_RECORDS
    }

    #[inline]
    pub fn iter(mut self) -> impl Iterator<Item = InterestClass> {
        self.0[0] |= 1;
        std::iter::from_fn(move || {
            let (index, word) = self.0.iter_mut().enumerate().find(|(_, word)| **word != 0)?;
            let bit = std::mem::replace(word, *word & (*word - 1)).trailing_zeros();
            Some(InterestClass(index as u8 * 64 + bit as u8))
        })
    }
}

/// A class in the high byte, and an origin or 0 for any. It holds the value on the wire.
#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct Scope(pub u64);

impl Scope {
    /// All records of every origin. A session with a client names no origin.
    pub const ANY: Self = Self(0);

    #[inline]
    pub fn new(origin: OriginId, class: InterestClass) -> Self {
        Self(origin.0).with_class(class)
    }

    /// Returns the one selected origin, or `None` for any.
    #[inline]
    pub fn get_origin(self) -> Option<OriginId> {
        Some(OriginId(self.0 & OriginId::MAX.0)).filter(|origin| origin.0 != 0)
    }

    #[inline]
    pub fn get_class(self) -> InterestClass {
        InterestClass((self.0 >> 56) as u8)
    }

    #[inline]
    #[must_use]
    pub const fn with_class(self, class: InterestClass) -> Self {
        Self(self.0 & OriginId::MAX.0 | (class.0 as u64) << 56)
    }

    #[inline]
    pub fn has_records(self) -> bool {
        self.get_class().has_records()
    }

    pub fn iter_shares(self) -> impl Iterator<Item = Self> {
        Share::iter_all().map(move |share| self.with_class(self.get_class().with_share(share)))
    }

    /// Iterates over this scope and, if it is for one share, that for all.
    pub fn iter_enclosing(self) -> impl Iterator<Item = Self> {
        let whole = self.with_class(self.get_class().without_share());
        std::iter::once(self).chain((whole != self).then_some(whole))
    }

    #[inline]
    pub fn matches(self, origin: OriginId) -> bool {
        self.get_origin().is_none_or(|selected| selected == origin)
    }
}

/// Selects all records of the origin.
impl From<OriginId> for Scope {
    #[inline]
    fn from(origin: OriginId) -> Self {
        Self(origin.0)
    }
}

/// Prints the origin, or `*` for any.
impl fmt::Display for Scope {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.get_origin() {
            Some(origin) => origin.fmt(formatter),
            None => formatter.write_str("*"),
        }
    }
}
