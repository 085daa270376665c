//! Applies the archives' verdicts to the translations in a tablet's log. A destroyed archive can have made those, so that no
//! remaining one knows their births, and none issues their redirections.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crate::duplicates::Redirection;
use crate::replica::staging::Staging;
use crate::store::{Store, StoreError};
use crate::{Dot, DotSet, Notice};

/// What this run has examined.
#[derive(Debug, Default)]
pub struct ForeignTranslationSearch {
    /// How many notices there were when `verdicts` were read.
    notice_count: usize,
    /// For each entry, a notice with the greatest verdict on each of its operations.
    verdicts: BTreeMap<Dot, Vec<Arc<Redirection>>>,
    /// The entries of `verdicts` that have not been compared with them.
    unchecked: DotSet,
}

impl ForeignTranslationSearch {
    /// The notices that give the visible entries in the log the births of their verdicts. Some can exist already.
    pub fn find_notices(&mut self, staging: &Staging<impl Store>) -> Result<BTreeSet<Notice>, StoreError> {
        let (state, mut notices) = (&staging.state, BTreeSet::new());
        if !state.needs_archive_translation() {
            return Ok(notices);
        }
        if self.notice_count != state.notices().all().len() {
            self.notice_count = state.notices().all().len();
            self.collect_verdicts(state.notices().all().keys());
        }
        let dots = self.unchecked.intersection(state.visible());
        staging.store.scan_dots(&dots, &mut |entry| {
            let adapted =
                self.verdicts[&entry.dot].iter().filter_map(|verdict| verdict.adapt_to_entry(entry));
            notices.extend(adapted.map(|redirection| Notice::Redirection(Arc::new(redirection))));
        })?;
        self.unchecked = self.unchecked.difference(&dots);
        Ok(notices)
    }

    fn collect_verdicts<'a>(&mut self, notices: impl Iterator<Item = &'a Notice>) {
        let mut greatest = BTreeMap::new();
        for notice in notices {
            if let Notice::Redirection(redirection) = notice
                && let Some((id, subject, verdict)) = redirection.get_verdict()
            {
                let best = greatest.entry((subject, id)).or_insert((verdict, redirection));
                *best = (verdict, redirection).max(*best);
            }
        }
        self.verdicts.clear();
        for (((dot, _), _), (_, redirection)) in greatest {
            self.verdicts.entry(dot).or_default().push(redirection.clone());
        }
        self.unchecked = self.verdicts.keys().copied().collect();
    }
}
