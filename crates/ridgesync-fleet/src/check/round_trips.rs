//! Round trips: how archived entries reach a device although no relay holds them unasked.
//!
//! At each meeting a tablet *requests* its boards. Relays pass the request on, and an archive *answers* it with all
//! that it shows then. The answer returns through relays that already had the request. An archive that has lost its
//! disk requests a *refill* in the same way, of the entries that its peers know to be archived, and each author answers.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::entry_set::EntrySet;

/// What an archive showed at one time.
pub(super) struct ArchiveState {
    pub archive: usize,
    pub at: f64,
    /// Closed under happens-before, except for the past of written-off entries.
    pub entries: EntrySet,
    /// The entries that it knew to be written off.
    pub written_off: EntrySet,
}

#[derive(Clone)]
pub(super) struct Answer {
    /// When the tablet made the request that this answers.
    pub requested_at: f64,
    pub state: Arc<ArchiveState>,
}

/// The latest request of one tablet, and the answer to its latest answered one.
#[derive(Clone)]
struct Request {
    tablet: usize,
    requested_at: f64,
    answer: Option<Answer>,
}

#[derive(Clone)]
struct Refill {
    /// When the archive lost its disk.
    lost_at: f64,
    requested: EntrySet,
    /// The part of `requested` that authors have sent.
    entries: EntrySet,
}

/// The requests and answers that one relay carries, or all relays of a meeting. Cloning is cheap.
#[derive(Clone, Default)]
pub(super) struct RoundTrips {
    /// Ascending by tablet.
    requests: Arc<Vec<Request>>,
    /// By archive.
    refills: BTreeMap<usize, Refill>,
}

impl RoundTrips {
    pub fn from_request(tablet: usize, requested_at: f64) -> Self {
        Self { requests: Arc::new(vec![Request { tablet, requested_at, answer: None }]), ..Self::default() }
    }

    pub fn from_refill_request(archive: usize, lost_at: f64, requested: EntrySet) -> Self {
        let refill = Refill { lost_at, requested, entries: EntrySet::default() };
        Self { refills: BTreeMap::from([(archive, refill)]), ..Self::default() }
    }

    pub fn union(&self, other: &Self) -> Self {
        let mut refills = self.refills.clone();
        for (&archive, refill) in &other.refills {
            match refills.get_mut(&archive) {
                Some(known) if known.lost_at > refill.lost_at => {}
                Some(known) if known.lost_at == refill.lost_at => {
                    known.requested = known.requested.union(&refill.requested);
                    known.entries = known.entries.union(&refill.entries);
                }
                _ => drop(refills.insert(archive, refill.clone())),
            }
        }
        Self { requests: merge_requests(&self.requests, &other.requests), refills }
    }

    /// Answers each request that has no answer yet. A relay need not ask twice for one request.
    pub fn answer_requests(&mut self, state: &Arc<ArchiveState>) {
        for request in Arc::make_mut(&mut self.requests) {
            if request.get_answered_at() < request.requested_at {
                request.answer = Some(Answer { requested_at: request.requested_at, state: state.clone() });
            }
        }
    }

    /// Adds the entries that an author in the meeting wrote.
    pub fn answer_refills(&mut self, written: &EntrySet) {
        self.refills.values_mut().for_each(|refill| {
            refill.entries = refill.entries.union(&written.intersection(&refill.requested))
        });
    }

    /// What a relay that carries `known` takes of `self`: every request, and the new answers to requests that it had.
    pub fn select_for_relay(&self, known: &Self) -> Self {
        let mut known_requests = known.requests.iter().peekable();
        let select_request = |request: &Request| {
            while known_requests.next_if(|known| known.tablet < request.tablet).is_some() {}
            let known = known_requests.next_if(|known| known.tablet == request.tablet);
            let is_awaited = |answer: &&Answer| {
                known.is_some_and(|known| {
                    known.get_answered_at() < answer.requested_at && answer.requested_at <= known.requested_at
                })
            };
            Request { answer: request.answer.as_ref().filter(is_awaited).cloned(), ..*request }
        };
        let select_refill = |(&archive, refill): (&usize, &Refill)| {
            let known = known.refills.get(&archive).filter(|known| known.lost_at == refill.lost_at);
            let entries = known
                .map(|known| refill.entries.intersection(&known.requested).difference(&known.entries))
                .unwrap_or_default();
            (archive, Refill { entries, ..refill.clone() })
        };
        Self {
            requests: Arc::new(self.requests.iter().map(select_request).collect()),
            refills: self.refills.iter().map(select_refill).collect(),
        }
    }

    /// The requests without their answers.
    pub fn remove_answers(&self) -> Self {
        self.select_for_relay(&Self::default())
    }

    pub fn list_answered_tablets(&self) -> impl Iterator<Item = usize> {
        self.requests.iter().filter(|request| request.answer.is_some()).map(|request| request.tablet)
    }

    pub fn find_answer(&self, tablet: usize) -> Option<&Answer> {
        let index = self.requests.binary_search_by_key(&tablet, |request| request.tablet).ok()?;
        self.requests[index].answer.as_ref()
    }

    /// The entries that authors have sent for the disk that `archive` lost at `lost_at`.
    pub fn find_refill(&self, archive: usize, lost_at: f64) -> Option<&EntrySet> {
        self.refills.get(&archive).filter(|refill| refill.lost_at == lost_at).map(|refill| &refill.entries)
    }

    /// Each archive that asks for a refill, with the entries that it has asked for.
    pub fn list_refill_requests(&self) -> impl Iterator<Item = (usize, &EntrySet)> {
        self.refills.iter().map(|(&archive, refill)| (archive, &refill.requested))
    }

    pub fn collect_refill_entries(&self) -> EntrySet {
        self.refills.values().fold(EntrySet::default(), |all, refill| all.union(&refill.entries))
    }
}

impl Request {
    /// The time of the latest request that has an answer.
    fn get_answered_at(&self) -> f64 {
        self.answer.as_ref().map_or(f64::NEG_INFINITY, |answer| answer.requested_at)
    }
}

fn merge_requests(left: &Arc<Vec<Request>>, right: &Arc<Vec<Request>>) -> Arc<Vec<Request>> {
    if left.is_empty() || right.is_empty() {
        return if left.is_empty() { right } else { left }.clone();
    }
    let (mut merged, mut others) = (Vec::with_capacity(left.len().max(right.len())), right.iter().peekable());
    for request in left.iter() {
        merged.extend(std::iter::from_fn(|| others.next_if(|other| other.tablet < request.tablet)).cloned());
        let other = others.next_if(|other| other.tablet == request.tablet).unwrap_or(request);
        let answered = if other.get_answered_at() > request.get_answered_at() { other } else { request };
        merged
            .push(Request { requested_at: request.requested_at.max(other.requested_at), ..answered.clone() });
    }
    merged.extend(others.cloned());
    Arc::new(merged)
}
