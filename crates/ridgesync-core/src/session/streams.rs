//! The streams of a session, and their priority classes.

use serde::{Deserialize, Serialize};

/// The classes of what a link carries, the most urgent first. `serve::scheduler` says what each class gets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    /// Alerts. They have no causal past, so `alerts` sends them outside the streams.
    Alert,
    /// Entries that a device shows, or will show on arrival.
    Active,
    /// Snapshots, and the other bulk data that the requester needs for itself.
    Join,
    /// Entries that a relay takes to an archive.
    Undelivered,
    /// All other relay data.
    Relay,
    /// Bytes outside the log. `attachments` sends them while no stream is open.
    Attachment,
}

/// Names a request and its responses. Its upper four bits are its [`Priority`], and the others its rank in that class.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stream(pub u8);

/// The steps or the state transfer on the active boards.
pub const ACTIVE: Stream = Stream::new(Priority::Active, 0);
/// Unarchived entries that must be held whole: on a tablet, those of the snapshots that replace its boards; on an
/// archive, those that the peer shows, with the archived ones if they are few.
pub const CUSTODY: Stream = Stream::new(Priority::Active, 1);
/// The entries that a tablet sends an archive without a request.
pub const UPLOAD: Stream = Stream::new(Priority::Active, 2);
/// On an uplink, the boards of the tablets on the requester's local links.
pub const CREW_BOARDS: Stream = Stream::new(Priority::Active, 3);

/// An archive shows up to this many entries of another archive's response together.
pub const MAX_REPLICATED_COUNT: u64 = 1 << 17;

/// The snapshots that the requester needs.
pub const SNAPSHOTS: Stream = Stream::new(Priority::Join, 0);
/// The slices that those snapshots lack.
pub const GAPS: Stream = Stream::new(Priority::Join, 1);
/// The requester's own and pinned entries, which a restored disk lacks.
pub const OWN_ENTRIES: Stream = Stream::new(Priority::Join, 2);

/// The entries that an archive has lost. They come first, since it holds back all that follow them.
pub const REFILL: Stream = Stream::new(Priority::Undelivered, 0);
pub const UNARCHIVED: Stream = Stream::new(Priority::Undelivered, 1);

/// The boards of the tablets that the requester has met or heard of in the last days.
pub const NEIGHBORHOOD: Stream = Stream::new(Priority::Relay, 0);
/// The snapshots that other devices ask for.
pub const CARRIED_SNAPSHOTS: Stream = Stream::new(Priority::Relay, 1);
pub const NAMES: Stream = Stream::new(Priority::Relay, 2);
/// The renames that a join by name must know of.
pub const RENAMES: Stream = Stream::new(Priority::Relay, 3);
/// The snapshots that replace the requester's defective boards. A sender omits its defective snapshots.
pub const REPLACING_SNAPSHOTS: Stream = Stream::new(Priority::Relay, 4);
/// The history of the requester's defective boards, for which the sender has had no snapshots.
pub const REPLACING_HISTORY: Stream = Stream::new(Priority::Relay, 5);
/// All other archived entries.
pub const ARCHIVED: Stream = Stream::new(Priority::Relay, 6);
/// The labels that lack a dot or a confirmed first name at the requester.
pub const UNCONFIRMED_NAMES: Stream = Stream::new(Priority::Relay, 7);
/// The entries whose second copy an archive has offered. They can be long, so they follow all that a device waits for.
pub const OFFERED_COPIES: Stream = Stream::new(Priority::Relay, 8);

impl Stream {
    const fn new(priority: Priority, rank: u8) -> Self {
        Self((priority as u8) << 4 | rank)
    }

    pub fn get_priority(self) -> Priority {
        let classes =
            [Priority::Alert, Priority::Active, Priority::Join, Priority::Undelivered, Priority::Relay];
        classes.get(usize::from(self.0 >> 4)).copied().unwrap_or(Priority::Attachment)
    }

    /// Whether the requester's users wait for it. The other streams are relay data.
    pub fn is_urgent(self) -> bool {
        self.get_priority() <= Priority::Join
    }
}
