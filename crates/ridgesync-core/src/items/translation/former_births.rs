//! A task to which release 0.4 or 0.5 had given a birth keeps the id that its clients know. A tombstone has its suffix, and
//! the stamp from which it was the later of two tasks on a board.

use crate::Stamp;
use crate::items::Slot;
use crate::items::reserved_names::LINEAGE_PREFIX;
use crate::items::slot::SUFFIX_LENGTH;
use crate::items::value::to_str;

impl Slot {
    /// The end of its id while another item on its board has that id.
    pub fn format_suffix(&self) -> String {
        self.find_former_birth()
            .map_or_else(|| self.key().birth.format_suffix(), |(_, suffix)| suffix.to_owned())
    }

    /// The stamp and the suffix of the latest former birth of its translated task.
    pub(crate) fn find_former_birth(&self) -> Option<(Stamp, &str)> {
        let data = self.key().birth.is_translated().then(|| self.parse())?;
        let markers = data
            .content
            .registers(Default::default())
            .filter_map(|field| Some((field.stamp, to_str(field.name.strip_prefix(LINEAGE_PREFIX)?))));
        markers.filter(|(_, suffix)| suffix.len() == SUFFIX_LENGTH).max()
    }
}
