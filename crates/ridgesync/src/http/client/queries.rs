//! The client of `POST /v1/query`.

use ureq::http::Method;

use super::{Client, ClientError, EventStream, Result, check_finite, encode_body, parse_response};
use crate::http::query_types::{QueryEvent, QueryRequest, QueryResponse};

impl Client {
    /// `POST /v1/query`, without `follow`.
    pub fn find_rows(&self, request: &QueryRequest) -> Result<QueryResponse> {
        parse_response(&self.find_rows_json(request)?)
    }

    /// Like [`Client::find_rows`], unparsed.
    pub fn find_rows_json(&self, request: &QueryRequest) -> Result<Vec<u8>> {
        self.fetch_body(Method::POST, "/v1/query", &encode_request(request, false)?)
    }

    /// `POST /v1/query`, with `follow`: the first result, and the differences after it.
    pub fn follow_query(&self, request: &QueryRequest) -> Result<(QueryResponse, EventStream<QueryEvent>)> {
        let mut events = self.open_events(Method::POST, "/v1/query", &encode_request(request, true)?)?;
        let build_error = || ClientError::InvalidResponse("the stream ended before its first event".into());
        Ok((events.read_event().ok_or_else(build_error)??, events))
    }
}

fn encode_request(request: &QueryRequest, follow: bool) -> Result<Vec<u8>> {
    for (index, condition) in request.conditions.iter().enumerate() {
        let values = condition.value.as_slice().iter().map(|value| (&condition.field, value));
        check_finite(|| format!("where[{index}]"), values)?;
    }
    Ok(encode_body(&QueryRequest { follow, ..request.clone() }))
}
