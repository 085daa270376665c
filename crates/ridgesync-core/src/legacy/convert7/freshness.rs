//! The present values for [`store7`]'s lag and reports.

use super::store7;
use crate::state;

impl From<store7::Lag> for state::Lag {
    fn from(stored: store7::Lag) -> Self {
        Self {
            archive_hop_count: stored.archive_hop_count,
            needs_history: stored.needs_history,
            news: stored.news,
            open: stored.open.map(Into::into),
        }
    }
}

impl From<store7::OpenLag> for state::OpenLag {
    fn from(stored: store7::OpenLag) -> Self {
        Self { entry_count: stored.entry_count, since_s: stored.since_s, news_count: stored.news_count }
    }
}

impl<const FORMAT: u32> From<store7::StoredReport<FORMAT>> for state::StoredReport {
    fn from(stored: store7::StoredReport<FORMAT>) -> Self {
        Self {
            report: stored.report.into(),
            profile: stored.profile.map(Into::into),
            is_delivered: stored.is_delivered,
            archived_profile_hash: stored.archived_profile_hash,
        }
    }
}

impl<const FORMAT: u32> From<store7::Report<FORMAT>> for state::Report {
    fn from(stored: store7::Report<FORMAT>) -> Self {
        Self {
            device: stored.device,
            contact_s: stored.contact_s,
            path: stored.path,
            archive_time: stored.archive_time,
            profile_hash: stored.profile_hash,
            last_commit: stored.last_commit,
            grant_hash: stored.grant_hash.0,
        }
    }
}

impl From<store7::ProfileSummary> for state::ProfileSummary {
    fn from(stored: store7::ProfileSummary) -> Self {
        Self {
            hash: stored.hash,
            name: stored.name,
            release: stored.release,
            board_count: stored.board_count,
        }
    }
}
