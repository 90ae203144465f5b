//! The short path for batches of chunks that continue their live streams. `store/append.rs` describes its two phases.

use super::Requester;
use crate::cache::PrefetchList;
use crate::context::Context;
use crate::store::{Append, Appender, EntryId, InboundChunk, TrackId, TrackStore};

/// A step of a prefetch, which is taken for several records before the next.
#[derive(Clone, Copy, Debug)]
pub enum PrefetchStage {
    /// What a track id indexes directly.
    Entries,
    /// What those entries point to.
    Targets,
}

impl Requester {
    /// Sets the `route` of each of `chunks`, and loads its state into the CPU cache.
    /// It calls `prefetch_readers` for each track, so that the owner's cache misses overlap its own.
    #[inline]
    pub fn resolve_chunks(
        &self,
        store: &TrackStore,
        chunks: &mut [InboundChunk<'_>],
        prefetch_readers: impl Fn(TrackId, PrefetchStage),
    ) {
        let (hints, tracks) = (&self.alias_hints, &self.tracks);
        chunks.iter().for_each(|chunk| hints.prefetch_hint(chunk.chunk.alias));
        chunks
            .iter()
            .filter_map(|chunk| hints.guess_entry(chunk.chunk.alias))
            .for_each(|entry| tracks.prefetch(entry));
        for chunk in chunks.iter_mut() {
            let alias = chunk.chunk.alias;
            chunk.route =
                match hints.guess_entry(alias).and_then(|entry| Some((entry, tracks.get_by_entry(entry)?))) {
                    Some((entry, inbound)) if inbound.alias == alias => Some((inbound.id, entry)),
                    _ => self.aliases.get(&alias).copied().inspect(|(_, entry)| hints.insert(alias, *entry)),
                };
        }
        if !store.exceeds_cpu_cache() {
            return;
        }
        let iter_routes = || chunks.iter().filter_map(|chunk| Some((chunk.route?, chunk.chunk.bytes.len())));
        for ((id, _), _) in iter_routes() {
            store[id].prefetch_live_fields();
            prefetch_readers(id, PrefetchStage::Entries);
        }
        for ((id, _), _) in iter_routes() {
            store[id].log.prefetch_newest();
            prefetch_readers(id, PrefetchStage::Targets);
        }
        iter_routes().for_each(|((id, _), byte_count)| store[id].log.prefetch_tail(byte_count));
    }

    /// Appends the leading `chunks` that need no [`Self::start_chunk`], and returns their number.
    #[inline]
    pub fn append_chunks(&self, mut appender: Appender<'_>, chunks: &[InboundChunk<'_>]) -> usize {
        if self.fetches.is_repairing() {
            return 0;
        }
        let append_chunk = |chunk: &&InboundChunk<'_>| {
            chunk.route.filter(|_| chunk.chunk.first_seq.is_none()).is_some_and(|route| {
                let inbound = &self.tracks[route.1];
                inbound.routes.has_active()
                    && appender.append_chunk(route, inbound.next_seq, chunk, self.get_delays(&chunk.chunk))
            })
        };
        chunks.iter().take_while(append_chunk).count()
    }

    /// Lists what the chunks of its active tracks access, if each track gets `tail_bytes`.
    #[inline]
    pub fn list_hot_memory(&self, list: &mut PrefetchList, store: &TrackStore, tail_bytes: usize) {
        for inbound in self.iter_tracks().filter(|inbound| inbound.routes.has_active()) {
            let track = &store[inbound.id];
            list.add_value(inbound);
            // The control bytes of a small hash table follow its entries.
            self.aliases
                .get(&inbound.alias)
                .inspect(|entry| list.add_range(std::ptr::from_ref(*entry).addr(), 128));
            list.add_value(track);
            list.add_range(track.path.as_str().as_ptr().addr() - 16, 16 + track.path.as_str().len());
            track.log.list_tail_memory(list, tail_bytes);
        }
    }

    #[inline]
    pub fn prefetch_track(&self, entry: EntryId) {
        self.tracks.prefetch(entry);
    }

    /// Follows [`TrackStore::commit_append`].
    #[inline]
    pub fn commit_append(&mut self, context: &mut Context, store: &TrackStore, append: &Append) {
        (self.tracks[append.entry].next_seq, self.chunk_delay) = (append.end_seq, append.delays.declared);
        self.alias_hints.reserve(self.tracks.len());
        self.count_chunk(store, append.entry, append.encoded_bytes as usize);
        self.count_payload(context, append.totals.frame_count.into(), append.totals.payload_bytes.into());
    }
}
