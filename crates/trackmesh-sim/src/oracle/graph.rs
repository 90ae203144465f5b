//! Which links can be part of a chain between two nodes.

use rustc_hash::FxHashMap;

use crate::NodeId;

/// Returns the indices of the `links` that lie on a chain between `ends` that visits no node twice.
///
/// Those are the biconnected component of an added link that joins `ends`.
pub(super) fn list_chain_links(links: &[(usize, [NodeId; 2])], ends: [NodeId; 2]) -> Vec<usize> {
    let mut search = Search::default();
    for &(index, [first, second]) in links {
        search.neighbours.entry(first).or_default().push((index, second));
        search.neighbours.entry(second).or_default().push((index, first));
    }
    if ends[0] != ends[1] {
        search.depths.insert(ends[0], 0);
        search.visit_node(ends[1], 1);
    }
    search.indices.sort_unstable();
    search.indices.dedup();
    search.indices
}

/// A depth-first search, after Hopcroft and Tarjan.
#[derive(Default)]
struct Search {
    neighbours: FxHashMap<NodeId, Vec<(usize, NodeId)>>,
    depths: FxHashMap<NodeId, usize>,
    indices: Vec<usize>,
}

impl Search {
    /// Returns the lowest depth that a link from the subtree of `node` reaches.
    fn visit_node(&mut self, node: NodeId, depth: usize) -> usize {
        self.depths.insert(node, depth);
        let mut min_depth = depth;
        for (index, neighbour) in self.neighbours.remove(&node).unwrap_or_default() {
            match self.depths.get(&neighbour) {
                Some(&other_depth) if other_depth < depth => {
                    self.indices.push(index);
                    min_depth = min_depth.min(other_depth);
                }
                Some(_) => {}
                None => {
                    let link_count = self.indices.len();
                    let subtree_depth = self.visit_node(neighbour, depth + 1);
                    if subtree_depth >= depth {
                        self.indices.truncate(link_count);
                    }
                    min_depth = min_depth.min(subtree_depth);
                }
            }
        }
        min_depth
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn omits_branches_and_cycles_that_share_one_node_with_the_chains() {
        // A diamond from 0 to 3, a link from 3 to 4, a triangle at 1, and a branch at each end.
        let links = [[0, 1], [0, 2], [1, 3], [2, 3], [3, 4], [1, 5], [5, 6], [6, 1], [0, 7], [4, 8]];
        let links = Vec::from_iter(links.into_iter().map(|nodes| nodes.map(NodeId)).enumerate());
        assert_eq!(list_chain_links(&links, [0, 4].map(NodeId)), [0, 1, 2, 3, 4]);
        assert_eq!(list_chain_links(&links, [0, 9].map(NodeId)), [0; 0]);
    }
}
