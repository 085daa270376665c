//! Alerts and their acknowledgements.

mod delivery;
mod latency;
mod limits;
mod order;
mod random_meetings;

use ridgesync_core::items::BoardUpdate;
use ridgesync_core::{AlertId, AlertInfo, ReplicaError, SessionConfig};

use crate::fleet::Fleet;
use crate::links::{Network, SATELLITE_ROUND_TRIP_MS};

const ARCHIVE: usize = 0;
const SENDER: usize = 1;
const CREW: usize = 2;

impl Fleet {
    fn try_send_alert(
        &mut self,
        device: usize,
        boards: &str,
        text: &str,
        request_id: Option<&str>,
    ) -> Result<AlertId, ReplicaError> {
        let boards = Vec::from_iter(boards.chars().map(|name| self.boards[&name]));
        let result =
            self.replicas[device].send_alert(&boards, text, request_id, &format!("d{device}"), self.now);
        self.flush(device);
        result
    }

    fn send_alert(&mut self, device: usize, boards: &str, text: &str) -> AlertId {
        self.try_send_alert(device, boards, text, None).unwrap()
    }

    /// Sends `alert_count` alerts that take about 130 B each on a link.
    fn send_many_alerts(&mut self, device: usize, boards: &str, alert_count: usize) -> Vec<AlertId> {
        use rand::Rng;
        let send_alert = |_| {
            let text: String = (0..180).map(|_| self.random.random_range('a'..='z')).collect();
            self.send_alert(device, boards, &text)
        };
        (0..alert_count).map(send_alert).collect()
    }

    fn acknowledge_alert(&mut self, device: usize, id: AlertId) {
        self.replicas[device].acknowledge_alert(id, &format!("d{device}"), self.now).unwrap();
        self.flush(device);
    }

    fn list_alerts(&self, device: usize) -> Vec<AlertInfo> {
        self.replicas[device].view().list_alerts()
    }

    fn list_alert_texts(&self, device: usize) -> Vec<String> {
        self.list_alerts(device).into_iter().map(|alert| alert.text).collect()
    }

    fn find_alert(&self, device: usize, id: AlertId) -> Option<AlertInfo> {
        self.list_alerts(device).into_iter().find(|alert| alert.id == id)
    }

    /// The names in `acknowledged_by`, joined by spaces.
    fn get_acknowledgers(&self, device: usize, id: AlertId) -> Option<String> {
        Some(self.find_alert(device, id)?.acknowledged_by.join(" "))
    }

    fn close_board(&mut self, device: usize, board: char) -> Result<(), ReplicaError> {
        let update = BoardUpdate { name: None, closed: Some(true) };
        let result = self.replicas[device].update_board(self.boards[&board], update, None, self.now);
        self.flush(device);
        result.map(drop)
    }

    /// Restarts every device with room for `max_alert_count` alerts on a tablet.
    fn limit_alerts(&mut self, max_alert_count: usize) {
        self.tuning.max_alert_count = max_alert_count;
        (0..self.replicas.len()).for_each(|device| self.restart(device));
    }

    /// Lets every device run for `duration_s`.
    fn run_clocks(&mut self, duration_s: u64) {
        self.pass_time(0);
        self.now.monotonic_ms += duration_s * 1_000;
        self.pass_time(duration_s);
    }
}

impl Network {
    /// No link is declared, and every device relays.
    fn for_alerts(replica_sets: &[&str]) -> Self {
        Self { relay: true, ..Self::new(Fleet::new(replica_sets), ARCHIVE) }
    }

    fn dial_by_satellite(&mut self, devices: [usize; 2]) {
        self.connect(devices, SATELLITE_ROUND_TRIP_MS);
        self.links.last_mut().unwrap().latency_ms = SATELLITE_ROUND_TRIP_MS / 2;
    }

    /// Returns the bytes and the milliseconds of one complete meeting.
    fn meet_by_satellite(&mut self, devices: [usize; 2]) -> (usize, u64) {
        let (start_ms, configure) = (self.fleet.now.monotonic_ms, self.configure);
        self.configure = |config| SessionConfig { is_live: false, ..config };
        self.dial_by_satellite(devices);
        self.configure = configure;
        self.run_until(400, |network| network.links[0].get_dialer_progress().is_complete);
        let duration_ms = self.fleet.now.monotonic_ms - start_ms;
        self.run_for(SATELLITE_ROUND_TRIP_MS / 2 + 40);
        (std::mem::take(&mut self.links)[0].byte_count, duration_ms)
    }
}
