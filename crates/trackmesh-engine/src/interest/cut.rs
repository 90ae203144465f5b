//! The cut (E2, E3), as steps of logarithmic cost. An edit is atomic however many prefixes it has, so
//! its session decodes no further input until the last step.

use std::ops::Range;
use std::vec;

use super::InterestSet;
use crate::wire::Edit;
use crate::{EditError, Path, Prefix, Scope};

#[derive(Debug)]
pub struct Cut {
    scope: Scope,
    remove: vec::IntoIter<Prefix>,
    add: vec::IntoIter<Prefix>,
    stage: Stage,
}

#[derive(Debug)]
enum Stage {
    Remove {
        index: usize,
    },
    Add {
        index: usize,
    },
    /// Finds whether `remove[index]` has lost coverage.
    Compare {
        index: usize,
    },
    /// `paths` are the rest of that prefix. `last_synced` is the latest prefix that has left the synced set.
    Uncover {
        index: usize,
        paths: Range<Path>,
        last_synced: Option<Prefix>,
    },
    Report,
}

/// What a step has found. Only a valid edit has any, and in this order.
#[derive(Debug)]
pub enum CutStep {
    /// The routes in these paths must be parked.
    Uncovered(Range<Path>),
    Added(Prefix),
    /// It follows every `Added`, so that coverage common to both sets never lapses.
    Removed(Prefix),
    Finished,
}

impl Cut {
    pub fn new(Edit { scope, remove, add, .. }: Edit) -> Self {
        Self { scope, remove: remove.into_iter(), add: add.into_iter(), stage: Stage::Remove { index: 0 } }
    }

    pub fn get_scope(&self) -> Scope {
        self.scope
    }

    /// After an error, the sets are partly edited, and the session must close (E4).
    pub(super) fn advance(
        &mut self,
        interest: &mut InterestSet,
        synced: &mut InterestSet,
    ) -> Result<Option<CutStep>, EditError> {
        let scope = self.scope;
        match &mut self.stage {
            Stage::Remove { index } => match self.remove.as_slice().get(*index) {
                Some(prefix) => {
                    interest.update(scope, |interest| interest.remove_member(prefix))?;
                    *index += 1;
                }
                None => self.stage = Stage::Add { index: 0 },
            },
            Stage::Add { index } => match self.add.as_slice().get(*index) {
                Some(prefix) => {
                    interest.update(scope, |interest| interest.add_member(prefix))?;
                    *index += 1;
                }
                None => self.stage = Stage::Compare { index: 0 },
            },
            &mut Stage::Compare { index } => {
                let prefix = self.remove.as_slice().get(index);
                // Most removed prefixes are synced, and lose all their coverage.
                if let Some(prefix) = prefix.filter(|prefix| !interest.get(scope).overlaps(prefix))
                    && synced.update(scope, |synced| synced.remove(prefix))
                {
                    self.stage = Stage::Compare { index: index + 1 };
                    return Ok(Some(CutStep::Uncovered(prefix.to_range())));
                }
                self.stage = match prefix {
                    Some(prefix) if interest.get(scope).covers(prefix) => Stage::Compare { index: index + 1 },
                    Some(prefix) => Stage::Uncover { index, paths: prefix.to_range(), last_synced: None },
                    None => Stage::Report,
                }
            }
            Stage::Uncover { index, paths, last_synced } => {
                let member = interest.get(scope).iter_range(paths).next();
                let uncovered = paths.start.clone()..member.unwrap_or(&paths.end).clone();
                let first_synced = synced.get(scope).iter_range(&uncovered).next().cloned();
                if let Some(prefix) = first_synced {
                    synced.update(scope, |synced| synced.remove(last_synced.insert(prefix)));
                    return Ok(None);
                }
                if let Some(member) = member {
                    if last_synced.as_ref().is_some_and(|prefix| prefix.contains(member)) {
                        synced.update(scope, |synced| synced.insert(member.clone()));
                    }
                    paths.start = member.to_upper_bound();
                } else {
                    self.stage = Stage::Compare { index: *index + 1 };
                }
                return Ok(Some(CutStep::Uncovered(uncovered)));
            }
            Stage::Report => {
                let step =
                    self.add.next().map(CutStep::Added).or_else(|| self.remove.next().map(CutStep::Removed));
                return Ok(Some(step.unwrap_or(CutStep::Finished)));
            }
        }
        Ok(None)
    }

    /// Abandons the cut, and returns a prefix whose removal it has not reported.
    pub fn pop_removed_prefix(&mut self) -> Option<(Scope, Prefix)> {
        Some((self.scope, self.remove.next()?))
    }
}
