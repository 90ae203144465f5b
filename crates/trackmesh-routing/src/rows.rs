//! The state of each (origin, neighbour) pair, for one neighbour.

use rustc_hash::FxHashMap;

use super::neighbour::ReceivedPath;
use super::origin::OriginIndex;

#[derive(Clone, Copy, Default)]
pub struct Row {
    pub path: Option<ReceivedPath>,
    /// The highest claims version that either end has named to the other.
    pub claims_version: u64,
}

// With its flags, a dense pair takes 26 bytes: 21 MB for 400 neighbours and 2,000 origins.
const _: () = assert!(size_of::<Row>() <= 24);

pub enum Rows {
    /// Indexed by origin. They grow on the first write.
    Dense { rows: Vec<Row>, flags: Vec<u16> },
    /// For an edge, which has few origins. Only [`Rows::insert`] adds one.
    Sparse(FxHashMap<OriginIndex, (Row, u16)>),
}

impl Rows {
    pub fn new(is_sparse: bool) -> Self {
        if is_sparse {
            Self::Sparse(FxHashMap::default())
        } else {
            Self::Dense { rows: Vec::new(), flags: Vec::new() }
        }
    }

    pub fn get_row(&self, origin: OriginIndex) -> Option<&Row> {
        match self {
            Self::Dense { rows, .. } => rows.get(origin.to_key()),
            Self::Sparse(entries) => entries.get(&origin).map(|(row, _)| row),
        }
    }

    pub fn get_row_mut(&mut self, origin: OriginIndex) -> Option<&mut Row> {
        match self {
            Self::Dense { rows, .. } => Some(get_or_extend(rows, origin)),
            Self::Sparse(entries) => entries.get_mut(&origin).map(|(row, _)| row),
        }
    }

    pub fn get_flags(&self, origin: OriginIndex) -> u16 {
        match self {
            Self::Dense { flags, .. } => flags.get(origin.to_key()).copied().unwrap_or(0),
            Self::Sparse(entries) => entries.get(&origin).map_or(0, |(_, flags)| *flags),
        }
    }

    pub fn get_flags_mut(&mut self, origin: OriginIndex) -> Option<&mut u16> {
        match self {
            Self::Dense { flags, .. } => Some(get_or_extend(flags, origin)),
            Self::Sparse(entries) => entries.get_mut(&origin).map(|(_, flags)| flags),
        }
    }

    /// Returns whether a sparse row has been added.
    pub fn insert(&mut self, origin: OriginIndex) -> bool {
        let Self::Sparse(entries) = self else { return false };
        let previous_count = entries.len();
        entries.entry(origin).or_default();
        entries.len() > previous_count
    }

    /// Resets the state of `origin`.
    pub fn remove(&mut self, origin: OriginIndex) {
        match self {
            Self::Dense { rows, flags } => {
                rows.get_mut(origin.to_key()).map(std::mem::take);
                flags.get_mut(origin.to_key()).map(std::mem::take);
            }
            Self::Sparse(entries) => {
                entries.remove(&origin);
                if entries.len() < entries.capacity() / 8 {
                    entries.shrink_to(entries.len() * 2);
                }
            }
        }
    }

    /// Lists the origins that may have state. Dense rows include forgotten ones.
    pub fn list_origins(&self) -> Vec<OriginIndex> {
        match self {
            Self::Dense { rows, .. } => (0..rows.len()).map(OriginIndex::from_key).collect(),
            Self::Sparse(entries) => entries.keys().copied().collect(),
        }
    }
}

fn get_or_extend<T: Clone + Default>(column: &mut Vec<T>, origin: OriginIndex) -> &mut T {
    if column.len() <= origin.to_key() {
        column.resize(origin.to_key() + 1, T::default());
    }
    &mut column[origin.to_key()]
}
