//! The demo's alert, and its acknowledgement.

use anyhow::{Result, ensure};
use ridgesync::http::types::AlertsQuery;

use super::{Demo, Device};
use crate::run::LinkConditions;

const TEXT: &str = "Evacuate Division B to the safety zone now.";

impl Demo {
    pub(super) fn relay_alert(&self) -> Result<()> {
        println!(
            "\n6. The dispatcher sends Division B an alert. The courier carries it, and the acknowledgement back."
        );
        let id = self.dispatcher.client.send_alert(&[self.division_b], TEXT, None)?;
        self.courier.sync_with(&self.dispatcher, LinkConditions::default())?;
        self.courier.sync_with(&self.crew, LinkConditions::default())?;
        ensure!(
            show_alert(&self.courier)?.is_none(),
            "the courier lists an alert on a board that it does not store"
        );
        ensure!(
            show_alert(&self.crew)? == Some(Vec::new()),
            "the crew does not list the unacknowledged alert"
        );
        self.crew.client.acknowledge_alert(id)?;
        self.courier.sync_with(&self.crew, LinkConditions::default())?;
        self.courier.sync_with(&self.dispatcher, LinkConditions::default())?;
        let names = show_alert(&self.dispatcher)?.unwrap_or_default();
        ensure!(names == [self.crew.name], "acknowledged_by is {names:?}, expected the crew");
        Ok(())
    }
}

/// Prints the alert that `device` lists, and returns who has acknowledged it.
fn show_alert(device: &Device) -> Result<Option<Vec<String>>> {
    let alert = device.client.list_alerts(&AlertsQuery::default())?.alerts.pop();
    let description =
        alert.as_ref().map_or("no alert".to_owned(), |alert| match &alert.acknowledged_by[..] {
            [] => format!("{:?} from {}", alert.text, alert.device_name),
            names => format!("{:?}, acknowledged by {}", alert.text, names.join(", ")),
        });
    println!("   {:<13} shows: {description}", device.name);
    Ok(alert.map(|alert| alert.acknowledged_by))
}
