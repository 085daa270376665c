//! Writes a cut as JSON in chunks. It has an id for each writer, which takes megabytes late in a season.

use ridgesync_core::DotSet;

use super::item_json::write_json;

/// A chunk ends after the first device that takes it beyond this length.
const CHUNK_LENGTH: usize = 64 << 10;

/// The chunks of `head`, the array of each writer's last dot in `cut`, and `tail`. Each is written when it is needed.
pub(super) fn write_cut(
    head: Vec<u8>,
    cut: DotSet,
    tail: &'static [u8],
) -> impl Iterator<Item = Vec<u8>> + Send {
    let mut devices = Vec::from_iter(cut.count_by_device().iter().map(|(device, _)| device)).into_iter();
    let (mut next_chunk, mut is_first) = (Some([&head, &b"["[..]].concat()), true);
    std::iter::from_fn(move || {
        let mut chunk = next_chunk.take()?;
        for device in devices.by_ref() {
            for dot in cut.select_device(device).last_dots() {
                if !std::mem::take(&mut is_first) {
                    chunk.push(b',');
                }
                write_json(&mut chunk, &dot);
            }
            if chunk.len() >= CHUNK_LENGTH {
                next_chunk = Some(Vec::new());
                return Some(chunk);
            }
        }
        chunk.push(b']');
        chunk.extend_from_slice(tail);
        Some(chunk)
    })
}

#[cfg(test)]
mod tests {
    use ridgesync_core::{Dot, WriterId};

    use super::*;

    #[test]
    fn a_cut_of_any_size_is_written_in_bounded_chunks() {
        for writer_count in [0, 1, 100_000] {
            let dots = Vec::from_iter(
                (0..writer_count).map(|index| Dot::new(WriterId(((index / 200) << 32) + index), 3)),
            );
            let chunks = Vec::from_iter(write_cut(b"[".into(), DotSet::from_prefixes(dots.clone()), b"]"));
            assert!(chunks.iter().all(|chunk| chunk.len() < 2 * CHUNK_LENGTH));
            assert_eq!(serde_json::from_slice::<[Vec<Dot>; 1]>(&chunks.concat()).unwrap(), [dots]);
        }
    }
}
