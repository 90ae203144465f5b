//! A list that nearly always has one item.

use std::ops::Deref;

/// It takes 16 bytes for the items of this crate, where a `SmallVec` takes 24.
#[derive(Clone, Debug, Default)]
pub enum CompactList<T> {
    #[default]
    Empty,
    One(T),
    #[allow(clippy::box_collection, reason = "the box keeps the variant at 8 bytes")]
    Many(Box<Vec<T>>),
}

impl<T: Copy> CompactList<T> {
    pub fn push(&mut self, item: T) {
        match self {
            Self::Empty => *self = Self::One(item),
            Self::One(first) => *self = Self::Many(vec![*first, item].into()),
            Self::Many(items) => items.push(item),
        }
    }

    /// Removes and returns the first item that satisfies `predicate`.
    pub fn remove_first(&mut self, predicate: impl FnMut(&T) -> bool) -> Option<T> {
        let index = self.iter().position(predicate)?;
        let item = self[index];
        match self {
            Self::Many(items) if items.len() == 2 => *self = Self::One(items[1 - index]),
            Self::Many(items) => _ = items.remove(index),
            Self::Empty | Self::One(_) => *self = Self::Empty,
        }
        Some(item)
    }
}

impl<T> Deref for CompactList<T> {
    type Target = [T];

    #[inline]
    fn deref(&self) -> &[T] {
        match self {
            Self::Empty => &[],
            Self::One(item) => std::slice::from_ref(item),
            Self::Many(items) => items,
        }
    }
}
