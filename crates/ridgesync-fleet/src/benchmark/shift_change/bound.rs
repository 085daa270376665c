//! The bytes that each link must carry with the measured binary's codec.

use anyhow::Result;
use rayon::prelude::*;

use super::super::testbed::{Device, Testbed};
use super::links::Traffic;
use super::options::ShiftChangeOptions;
use crate::run::LinkConditions;

/// Of a larger fleet, only a sample of the links is measured.
const MAX_TABLET_COUNT: usize = 250;
/// Few enough that the archive plans each transfer as if it were the only one.
const PARALLEL_MEETING_COUNT: usize = 8;

/// For each measured link, by its index: its upload in `traffic`, and one download at the final cut of `archive`.
///
/// That download is what a fresh copy of a tablet receives alone, without relay data, now that the archive has all
/// uploads and repairs. A crew needs at least its largest one. The tablets' earlier processes must have ended.
pub(super) fn measure_bounds(
    testbed: &Testbed,
    options: &ShiftChangeOptions,
    archive: &Device,
    tablet_names: &[String],
    traffic: &[Traffic],
) -> Result<Vec<(usize, Traffic)>> {
    let crews = Vec::from_iter(tablet_names.chunks(options.get_tablets_per_link()));
    let sample_count = crews.len().min(MAX_TABLET_COUNT / options.get_tablets_per_link());
    let measure_link = |sample_index| {
        // The offset gives the sample links of each round trip.
        let step = crews.len() / sample_count;
        let index = sample_index * crews.len() / sample_count + sample_index % step;
        let conditions = LinkConditions::unshaped(options.get_round_trip(index));
        let conditions = LinkConditions { address_index: index as u32 + 1, ..conditions };
        let mut downloaded_bytes = 0;
        for name in crews[index] {
            let meeting = testbed.start_device(name)?.run_meeting(archive, conditions.clone(), false)?;
            downloaded_bytes = downloaded_bytes.max(meeting.report.bytes_received);
        }
        Ok((
            index,
            Traffic { uploaded_bytes: traffic[index].uploaded_bytes, downloaded_bytes, packet_bytes: 0 },
        ))
    };
    let pool = rayon::ThreadPoolBuilder::new().num_threads(PARALLEL_MEETING_COUNT).build()?;
    pool.install(|| (0..sample_count).into_par_iter().map(measure_link).collect())
}
