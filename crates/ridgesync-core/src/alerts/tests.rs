use proptest::prelude::*;

use super::batch::ThreadPart;
use super::*;
use crate::{BoardId, DeviceId, Scope};

const OWN_DEVICE: DeviceId = DeviceId(0);

fn create_alert(sender: u32, nonce: u64, board: u64) -> (AlertId, AlertBatch) {
    let (id, boards) = (AlertId::new(DeviceId(sender), nonce), [BoardId(board)].into_iter().collect());
    let content =
        Content { sent_at_s: nonce, order: Order::default(), request: None, boards, text: "text".into() };
    (id, AlertBatch::from_alert(id, content, "sender"))
}

fn merge_batch(log: &mut AlertLog, batch: AlertBatch, run: u8, clock_s: u64) {
    let change = AlertChange::Merged(log.select_news(batch));
    log.apply_event(AlertEvent { run: [run; 4], clock_s, change });
}

#[test]
fn an_id_has_one_text_form() {
    let id = AlertId::new(DeviceId(0x12), 0xffff_0000_0000_00ab);
    assert_eq!((id.to_string(), "0000120000000000ab".parse()), ("0000120000000000ab".to_owned(), Ok(id)));
    assert!(
        ["", "12", "+000120000000000ab", "0000120000000000abc"]
            .iter()
            .all(|text| text.parse::<AlertId>().is_err())
    );
}

#[test]
fn a_restored_log_lacks_the_positions_that_it_has_lost() {
    let mut log = AlertLog::default();
    merge_batch(&mut log, create_alert(1, 1, 1).1, 1, 0);
    let (mut restored, kept) = (log.clone(), log.get_end());
    merge_batch(&mut log, create_alert(1, 2, 1).1, 1, 0);
    (3..6).for_each(|nonce| merge_batch(&mut restored, create_alert(1, nonce, 1).1, 2, 0));
    assert!(restored.has_prefix(kept) && !restored.has_prefix(log.get_end()));
}

#[test]
fn an_acknowledgement_that_precedes_its_alert_gets_a_later_position() {
    let (mut log, (id, alert)) = (AlertLog::default(), create_alert(1, 1, 1));
    merge_batch(&mut log, AlertBatch::from_ack(id, DeviceId(2), "crew"), 1, 0);
    let position = log.get_end().position;
    merge_batch(&mut log, alert, 1, 0);
    assert_eq!((log.get_thread(id).unwrap().list_records(position).len(), log.count_records()), (2, 2));
}

#[test]
fn eviction_takes_relayed_threads_first_and_unacknowledged_ones_last() {
    const ARCHIVE: DeviceId = DeviceId(9);
    let mut log = AlertLog::default();
    // In the order of eviction: sender, board, whether an archive has the alert, and whether one has the own acknowledgement.
    let threads = [
        (1, 3, true, None),
        (1, 3, false, None),
        (1, 2, true, None),
        (1, 2, false, None),
        (1, 1, true, Some(true)),
        (1, 1, true, Some(false)),
        (1, 1, true, None),
        (0, 3, false, None),
    ];
    let mut expected = Vec::new();
    // Each class has an older thread than those before it.
    for (index, (sender, board, is_archived, ack)) in threads.into_iter().enumerate().rev() {
        let (id, alert) = create_alert(sender, index as u64, board);
        let ack = ack.map(|is_archived| (AlertBatch::from_ack(id, OWN_DEVICE, "crew"), is_archived));
        for (batch, is_archived) in [(alert, is_archived)].into_iter().chain(ack) {
            merge_batch(
                &mut log,
                if is_archived { batch.mark_archived(ARCHIVE) } else { batch },
                1,
                9 - index as u64,
            );
        }
        expected.insert(0, (id, index >= 2));
    }
    let create_scope = |boards: &[u64]| Scope::Only(boards.iter().copied().map(BoardId).collect());
    let (own_scope, listed_scope) = (create_scope(&[1, 2]), create_scope(&[1]));
    let holder = Holder { device: OWN_DEVICE, is_archive: false, own_scope, listed_scope };
    for thread_count in 0..8 {
        let excess = log.list_excess(Capacity { thread_count, record_count: 99 }, &holder);
        assert_eq!(
            excess,
            expected[..if thread_count == 0 { 7 } else { 8 - thread_count.max(3) }],
            "thread_count {thread_count}"
        );
    }
    assert_eq!(log.list_excess(Capacity { thread_count: 15, record_count: 5 }, &holder), expected[..5]);
    // A sixteenth of `thread_count` is kept for the acknowledged thread.
    assert_eq!(log.list_excess(Capacity { thread_count: 16, record_count: 5 }, &holder), expected[..4]);
}

#[test]
fn the_rank_offset_of_release_0_6_keeps_its_meaning() {
    let boards = BoardSet::from_iter([BoardId(1)]);
    let decode = |(sent_at_s, rank_offset): (u64, u64)| {
        let bytes = postcard::to_stdvec(&rank_offset).unwrap();
        let order: Order = postcard::from_bytes(&bytes).unwrap();
        assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&order).unwrap()), Ok(order.clone()));
        Content { sent_at_s, order, request: None, boards: boards.clone(), text: "text".into() }
    };
    let mut contents = Vec::from([(100, 0), (100, 1), (102, 0), (5, 98), (104, 0), (100, 900)].map(decode));
    let order = Order::follow_alerts(&Vec::from_iter(&contents), 101, &boards);
    contents.push(Content { order, ..decode((101, 0)) });
    let scope = RankScope::new(Scope::Only(boards.clone()));
    assert!(contents.is_sorted_by(|left, right| left.compute_rank(&scope) < right.compute_rank(&scope)));
}

#[test]
fn the_second_copy_returns_what_no_peer_may_have_and_no_expired_alert() {
    let (mut log, mut copy) = (AlertLog::default(), AlertLog::default());
    let mut mirror_batch = |batch, clock_s| {
        let previous = log.clone();
        merge_batch(&mut log, batch, 1, clock_s);
        log.list_mirrored_records(&previous, OWN_DEVICE)
            .into_iter()
            .for_each(|record| copy.insert_mirrored(record));
    };
    mirror_batch(create_alert(1, 1, 1).1, 0);
    let alerts = [0, 1].map(|sender| create_alert(sender, 2, 1));
    for (id, alert) in alerts.clone() {
        mirror_batch(alert, 86_400);
        [0, 2]
            .into_iter()
            .for_each(|device| mirror_batch(AlertBatch::from_ack(id, DeviceId(device), "crew"), 86_400));
    }
    mirror_batch(AlertBatch::default(), 30 * 86_400);
    assert_eq!(log.list_mirrored_records(&copy, OWN_DEVICE), []);
    let mut recovered = AlertLog::default();
    copy.list_recovered_batches(&recovered.clone())
        .into_iter()
        .for_each(|batch| merge_batch(&mut recovered, batch, 2, 0));
    let threads = recovered.list_threads(0).map(|thread| (thread.id(), thread.list_records(0).len()));
    assert_eq!(Vec::from_iter(threads), [(alerts[0].0, 3), (alerts[1].0, 2)]);
    assert!(recovered.list_threads(0).all(|thread| recovered.get_age_s(thread) == 29 * 86_400));
}

#[test]
fn a_batch_above_a_limit_is_refused() {
    let (id, mut batch) = create_alert(1, 1, 1);
    let text = "x".repeat(MAX_ALERT_TEXT_LENGTH + 1).into();
    let content =
        Content { sent_at_s: 0, order: Order::default(), request: None, boards: BoardSet::default(), text };
    assert!(AlertBatch::decode(&batch.encode()).is_ok());
    batch.threads.push(ThreadPart { id, age_s: 0, alert: Some((content.into(), None)), acks: Vec::new() });
    assert!(AlertBatch::decode(&batch.encode()).is_err());
    assert!(AlertBatch::decode(&AlertBatch::from_ack(id, OWN_DEVICE, &"x".repeat(257)).encode()).is_err());
}

proptest! {
    #[test]
    fn a_damaged_batch_is_refused_or_merged_without_a_panic(index in 0..80usize, byte: u8) {
        let (id, mut batch) = create_alert(1, 1, 1);
        batch.threads.extend([2, 3].map(|device| AlertBatch::from_ack(id, DeviceId(device), "").threads.remove(0)));
        let (mut bytes, mut log) = (batch.encode(), AlertLog::default());
        bytes.iter_mut().skip(index).take(1).for_each(|damaged| *damaged = byte);
        AlertBatch::decode(&bytes).into_iter().for_each(|batch| merge_batch(&mut log, batch, 1, 0));
        prop_assert_eq!(log.count_records(), log.list_threads(0).map(|thread| thread.list_records(0).len()).sum::<usize>());
    }
}
