//! The client of `/v1/alerts`.

use ridgesync_core::{AlertId, AlertInfo, BoardId};
use ureq::http::Method;

use super::{Client, EventStream, Result, encode_query};
use crate::http::types::{AlertList, AlertRequest, AlertResponse, AlertsQuery, Empty};

impl Client {
    /// `POST /v1/alerts`
    pub fn submit_alert(
        &self,
        boards: &[BoardId],
        text: &str,
        request_id: Option<&str>,
    ) -> Result<AlertResponse> {
        let request =
            AlertRequest { boards: boards.into(), text: text.into(), request_id: request_id.map(Into::into) };
        self.send_json(Method::POST, "/v1/alerts", &request)
    }

    /// The `id` of [`Client::submit_alert`].
    pub fn send_alert(&self, boards: &[BoardId], text: &str, request_id: Option<&str>) -> Result<AlertId> {
        Ok(self.submit_alert(boards, text, request_id)?.id)
    }

    /// `GET /v1/alerts`, without `follow`.
    pub fn list_alerts(&self, query: &AlertsQuery) -> Result<AlertList> {
        self.get_json(&format!("/v1/alerts?{}", encode_query(&AlertsQuery { follow: false, ..*query })))
    }

    /// `GET /v1/alerts`, with `follow`.
    pub fn follow_alerts(&self, query: &AlertsQuery) -> Result<EventStream<AlertInfo>> {
        let path = format!("/v1/alerts?{}", encode_query(&AlertsQuery { follow: true, ..*query }));
        self.open_events(Method::GET, &path, &[])
    }

    /// `POST /v1/alerts/ID/ack`
    pub fn acknowledge_alert(&self, id: AlertId) -> Result<()> {
        self.send_command(Method::POST, &format!("/v1/alerts/{id}/ack"), &Empty {})
    }
}
