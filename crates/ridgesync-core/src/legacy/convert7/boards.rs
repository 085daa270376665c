//! The present values for [`store7`]'s visibility, closings, replacements and labels.

use std::sync::Arc;

use imbl::OrdMap;

use super::{convert_items, convert_values, store7};
use crate::{items, state};

impl From<store7::DetachedCommits> for state::DetachedCommits {
    fn from(stored: store7::DetachedCommits) -> Self {
        Self { dots: stored.dots, boards: stored.boards }
    }
}

impl From<store7::UnlistedTransactions> for state::UnlistedTransactions {
    fn from(stored: store7::UnlistedTransactions) -> Self {
        Self { gaps: convert_items(stored.gaps) }
    }
}

impl From<store7::UnlistedGap> for state::UnlistedGap {
    fn from(stored: store7::UnlistedGap) -> Self {
        Self { boards: stored.boards, base: stored.base, dots: stored.dots }
    }
}

impl<const FORMAT: u32> From<store7::Relabeling<FORMAT>> for items::Relabeling {
    fn from(stored: store7::Relabeling<FORMAT>) -> Self {
        Self { targets: stored.targets, ambiguous_ids: stored.ambiguous_ids.0 }
    }
}

impl<const FORMAT: u32> From<store7::Closing<FORMAT>> for state::Closing {
    fn from(stored: store7::Closing<FORMAT>) -> Self {
        Self {
            rule: stored.rule.into(),
            is_leaving: stored.is_leaving,
            has_edits_after_close: stored.has_edits_after_close,
            leave: stored.leave.0.map(Into::into),
        }
    }
}

impl From<store7::KeepRule> for state::KeepRule {
    fn from(stored: store7::KeepRule) -> Self {
        match stored {
            store7::KeepRule::IfFirstShownClosed => Self::IfFirstShownClosed,
            store7::KeepRule::UntilReopened(stamp) => Self::UntilReopened(stamp),
            store7::KeepRule::Always => Self::Always,
            store7::KeepRule::Never => Self::Never,
            store7::KeepRule::WhileFollowed => Self::WhileFollowed,
            store7::KeepRule::JoinedAt(wall_s) => Self::JoinedAt(wall_s),
        }
    }
}

impl From<store7::AutomaticLeave> for state::AutomaticLeave {
    fn from(stored: store7::AutomaticLeave) -> Self {
        Self { end_clock_s: stored.end_clock_s, was_hidden: stored.was_hidden }
    }
}

impl<const FORMAT: u32> From<store7::Replacements<FORMAT>> for state::Replacements {
    fn from(stored: store7::Replacements<FORMAT>) -> Self {
        Self {
            boards: stored.boards,
            written_off: stored.written_off,
            min_cut: stored.min_cut,
            staged: convert_values(stored.staged),
            retained: convert_values(stored.retained),
            void_copies: stored.void_copies.into(),
            awaited_translations: stored.awaited_translations.0,
        }
    }
}

impl From<store7::VoidCopies> for state::VoidCopies {
    fn from(stored: store7::VoidCopies) -> Self {
        Self { excluded: stored.excluded, void_dots: stored.void_dots, ..Self::default() }
    }
}

impl From<store7::Defect> for state::Defect {
    fn from(stored: store7::Defect) -> Self {
        match stored {
            store7::Defect::Unverified => Self::Unverified,
            store7::Defect::ProvisionalIds => Self::ProvisionalIds,
            store7::Defect::VoidEntry => Self::VoidEntry,
        }
    }
}

impl From<store7::BoardSource> for state::BoardSource {
    fn from(stored: store7::BoardSource) -> Self {
        match stored {
            store7::BoardSource::Staged => Self::Staged,
            store7::BoardSource::Retained => Self::Retained,
            store7::BoardSource::Shown => Self::Shown,
            store7::BoardSource::Log => Self::Log,
        }
    }
}

impl From<store7::MoveCheckScope> for state::MoveCheckScope {
    fn from(stored: store7::MoveCheckScope) -> Self {
        match stored {
            store7::MoveCheckScope::UndecidedTasks => Self::UndecidedTasks,
            store7::MoveCheckScope::AllTasks => Self::AllTasks,
        }
    }
}

impl From<store7::Labels> for state::Labels {
    fn from(stored: store7::Labels) -> Self {
        Self {
            updates: OrdMap::from_iter(
                stored
                    .updates
                    .into_iter()
                    .map(|(board, updates)| (board, convert_items::<_, _, Arc<[_]>>(updates))),
            ),
            unconfirmed: stored.unconfirmed,
            incomplete: stored.incomplete,
        }
    }
}

impl From<store7::Label> for state::Label {
    fn from(stored: store7::Label) -> Self {
        Self {
            first_name: stored.first_name.map(|(origin, name)| (origin.into(), name)),
            updates: convert_items(stored.updates),
        }
    }
}

impl From<store7::NameOrigin> for state::NameOrigin {
    fn from(stored: store7::NameOrigin) -> Self {
        match stored {
            store7::NameOrigin::Unknown => Self::Unknown,
            store7::NameOrigin::Cached => Self::Cached,
            store7::NameOrigin::Confirmed => Self::Confirmed,
            store7::NameOrigin::CompleteArchive => Self::CompleteArchive,
        }
    }
}

impl From<store7::LabelUpdate> for state::LabelUpdate {
    fn from(stored: store7::LabelUpdate) -> Self {
        Self { stamp: stored.stamp, value: stored.value.into(), dot: stored.dot }
    }
}

impl From<store7::LabelValue> for state::LabelValue {
    fn from(stored: store7::LabelValue) -> Self {
        match stored {
            store7::LabelValue::Name(name) => Self::Name(name),
            store7::LabelValue::Closed(is_closed) => Self::Closed(is_closed),
        }
    }
}
