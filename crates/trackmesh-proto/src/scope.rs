//! What an interest set or a route applies to: an origin and a class (E8).

use std::fmt;

use crate::OriginId;

/// A mode in bits 0 and 1, and a `max_lag` step in bits 2 to 4. Relays pass every class on, and serve
/// all records for each but [`Self::ROUTES_ONLY`].
#[derive(Clone, Copy, Debug, Default, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct InterestClass(pub u8);

impl InterestClass {
    pub const ALL_RECORDS: Self = Self(0);
    pub const ROUTES_ONLY: Self = Self(2);
    pub const MAX: Self = Self(31);

    #[inline]
    pub fn has_records(self) -> bool {
        self != Self::ROUTES_ONLY
    }
}

/// The classes that some peer has used. It always has [`InterestClass::ALL_RECORDS`].
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct ClassSet(u32);

impl ClassSet {
    /// Returns whether `class` is new.
    pub fn insert(&mut self, class: InterestClass) -> bool {
        let old_bits = self.0 | 1;
        self.0 = old_bits | 1 << class.0;
        self.0 != old_bits
    }

    #[inline]
    pub fn iter(self) -> impl Iterator<Item = InterestClass> {
        let remainders =
            std::iter::successors(Some(self.0 | 1), |bits| Some(bits & (bits - 1)).filter(|bits| *bits != 0));
        remainders.map(|bits| InterestClass(bits.trailing_zeros() as u8))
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
    pub(crate) fn has_records(self) -> bool {
        self.get_class().has_records()
    }

    #[inline]
    pub(crate) fn matches(self, origin: OriginId) -> bool {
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
