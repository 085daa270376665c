//! A typed, blocking client of the API.

mod access_groups;
mod alerts;
mod assignments;
mod attachments;
mod bundles;
mod devices;
mod peers;
mod queries;
mod upload;

use std::io::{self, BufRead, BufReader};
use std::marker::PhantomData;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fmt, fs};

use ridgesync_core::{BoardId, Dot, SignedNotice};
use serde::Serialize;
use serde::de::DeserializeOwned;
use ureq::http::{Method, Request, Response, header};
use ureq::unversioned::transport::DefaultConnector;
use ureq::{Agent, AsSendBody, Body, BodyReader};

pub use self::attachments::AttachmentResponse;
use super::ADDRESS_FILE_NAME;
use super::directory_id::{DIRECTORY_HEADER_NAME, read_directory_id};
use super::resolver::AddressResolver;
use super::types::*;
use crate::history::{DeviceChanges, DeviceChangesQuery, ItemHistory, ItemHistoryQuery};
use crate::{DeviceStatus, NodeStatus, SessionStatus, SyncReport, TransactionHolders, read_api_token};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// Small, because a fleet runner keeps thousands of connections.
const BUFFER_LENGTH: usize = 16 << 10;
const MAX_IDLE_CONNECTION_COUNT: usize = 32;

/// Why a request failed.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum ClientError {
    /// The request was refused. It changed nothing, unless `code` is `outcome_unknown` or `shutting_down`.
    #[error("{message} ({code})")]
    Api {
        /// The HTTP status.
        status: u16,
        /// A stable identifier, such as `item_not_found`.
        code: String,
        /// Names the parameter and its value.
        message: String,
    },
    /// No complete response arrived, so the outcome is unknown.
    #[error("no response from the node at {address}: {error}")]
    Transport {
        /// The API address.
        address: String,
        /// The cause.
        error: io::Error,
    },
    /// The response does not have the expected form.
    #[error("invalid response: {0}")]
    InvalidResponse(String),
    /// A file of the caller cannot be read or written, or its download has ended early.
    #[error(transparent)]
    File(crate::Error),
    /// The address or the token cannot be read from a data directory.
    #[error("no running node found in data directory {}: {message}", path.display())]
    DataDirectory {
        /// The data directory.
        path: PathBuf,
        /// The cause.
        message: String,
    },
}

impl ClientError {
    /// The error code, if the node refused the request.
    pub fn code(&self) -> Option<&str> {
        if let Self::Api { code, .. } = self { Some(code) } else { None }
    }
}

type Result<T> = std::result::Result<T, ClientError>;

/// A client of one node. Clones share its keep-alive connections. It never uses a proxy or follows a
/// redirect, so the token goes only to the given address.
#[derive(Clone)]
pub struct Client {
    agent: Agent,
    address: String,
    token: String,
    timeout: Option<Duration>,
    /// Identifies the data directory that has named the node.
    directory_id: Option<String>,
}

impl Client {
    /// Creates a client of the API at `address` (`HOST:PORT`). It connects on the first request.
    pub fn new(address: &str, token: &str) -> Self {
        let config = Agent::config_builder()
            .proxy(None)
            .max_redirects(0)
            .http_status_as_error(false)
            .timeout_connect(Some(CONNECT_TIMEOUT))
            .input_buffer_size(BUFFER_LENGTH)
            .output_buffer_size(BUFFER_LENGTH)
            .max_idle_connections(MAX_IDLE_CONNECTION_COUNT)
            .max_idle_connections_per_host(MAX_IDLE_CONNECTION_COUNT);
        let address = address.trim_start_matches("http://").trim_end_matches('/').to_owned();
        let agent = Agent::with_parts(config.build(), DefaultConnector::new(), AddressResolver);
        Self { agent, address, token: token.to_owned(), timeout: None, directory_id: None }
    }

    /// Creates a client of the node that runs on `data_directory`. If that is a copy of a running node's, each request fails.
    pub fn from_data_directory(data_directory: &Path) -> Result<Self> {
        let build_error = |message| ClientError::DataDirectory { path: data_directory.to_owned(), message };
        let token = read_api_token(data_directory).map_err(|error| build_error(error.to_string()))?;
        let address = fs::read_to_string(data_directory.join(ADDRESS_FILE_NAME))
            .map_err(|error| build_error(format!("{ADDRESS_FILE_NAME}: {error}")))?;
        Ok(Self { directory_id: read_directory_id(data_directory), ..Self::new(address.trim(), &token) })
    }

    /// Limits the duration of each request other than an event stream. By default there is no limit.
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout: Some(timeout), ..self }
    }

    /// The API's `HOST:PORT`.
    pub fn address(&self) -> &str {
        &self.address
    }

    /// The URL that opens the web console signed in. The token is in the fragment, which browsers do not send.
    pub fn console_url(&self) -> String {
        format!("http://{}/#token={}", self.address, self.token)
    }

    /// `POST /v1/boards`
    pub fn create_board(&self, name: &str) -> Result<BoardId> {
        self.create_board_once(name, None)
    }

    /// `POST /v1/boards`, with a `request_id`.
    pub fn create_board_once(&self, name: &str, request_id: Option<&str>) -> Result<BoardId> {
        self.create_board_in_group(name, None, request_id)
    }

    /// `GET /v1/boards`
    pub fn list_boards(&self) -> Result<Vec<BoardInfo>> {
        Ok(self.get_json::<BoardList>("/v1/boards")?.boards)
    }

    /// `GET /v1/boards`: the boards that `query` selects.
    pub fn find_boards(&self, query: &BoardsQuery) -> Result<Vec<BoardInfo>> {
        Ok(self.get_json::<BoardList>(&format!("/v1/boards?{}", encode_query(query)))?.boards)
    }

    /// `GET /v1/boards?item=ID`: the active boards that show `item`.
    pub fn find_item_boards(&self, item: &str) -> Result<Vec<BoardInfo>> {
        self.find_boards(&BoardsQuery { item: Some(item.to_owned()), ..BoardsQuery::default() })
    }

    /// `PATCH /v1/boards/ID`
    pub fn update_board(&self, board: BoardId, request: &UpdateBoardRequest) -> Result<Dot> {
        Ok(self.send_json::<TransactionResponse>(Method::PATCH, &format!("/v1/boards/{board}"), request)?.id)
    }

    /// `PATCH /v1/replica-set`
    pub fn change_replica_set(&self, join: &[BoardId], leave: &[BoardId]) -> Result<()> {
        self.change_replica_set_with(join, leave, None)
    }

    /// `PATCH /v1/replica-set`, with `keep_closed`.
    pub fn change_replica_set_with(
        &self,
        join: &[BoardId],
        leave: &[BoardId],
        keep_closed: Option<bool>,
    ) -> Result<()> {
        let request = ReplicaSetRequest { join: join.into(), leave: leave.into(), keep_closed };
        self.send_command(Method::PATCH, "/v1/replica-set", &request)
    }

    /// `POST /v1/transactions`
    pub fn commit(&self, ops: &[Operation], request_id: Option<&str>) -> Result<Dot> {
        self.commit_if(ops, &[], request_id)
    }

    /// `POST /v1/transactions`, with `preconditions`.
    pub fn commit_if(
        &self,
        ops: &[Operation],
        preconditions: &[Precondition],
        request_id: Option<&str>,
    ) -> Result<Dot> {
        self.send_transaction("/v1/transactions", ops, preconditions, request_id)
    }

    /// `POST /v1/transactions?is_import=true`. A node of release 0.4 commits ordinary creates.
    pub fn commit_import(&self, creates: &[Operation], allow_oversized: bool) -> Result<Dot> {
        let target = format!("/v1/transactions?is_import=true&allow_oversized={allow_oversized}");
        self.send_transaction(&target, creates, &[], None)
    }

    /// Whether the node knows `is_import`, by its `GET /openapi.json`.
    pub fn supports_imports(&self) -> Result<bool> {
        let description: serde_json::Value = self.get_json("/openapi.json")?;
        let parameters = description["paths"]["/v1/transactions"]["post"]["parameters"].as_array();
        Ok(parameters.into_iter().flatten().any(|parameter| parameter["name"] == "is_import"))
    }

    fn send_transaction(
        &self,
        target: &str,
        ops: &[Operation],
        preconditions: &[Precondition],
        request_id: Option<&str>,
    ) -> Result<Dot> {
        #[derive(Serialize)]
        struct BorrowedRequest<'a> {
            ops: &'a [Operation],
            #[serde(skip_serializing_if = "<[_]>::is_empty")]
            preconditions: &'a [Precondition],
            request_id: Option<&'a str>,
        }
        for (index, operation) in ops.iter().enumerate() {
            let path = || format!("ops[{index}].fields");
            match operation {
                Operation::Create { fields, .. } => {
                    check_finite(path, fields.iter().map(|(name, value)| (name, Some(value))))?
                }
                Operation::Set { fields, .. } => check_finite(path, fields)?,
                _ => {}
            }
        }
        for (index, precondition) in preconditions.iter().enumerate() {
            check_finite(|| format!("preconditions[{index}].fields"), &precondition.fields)?;
        }
        let request = BorrowedRequest { ops, preconditions, request_id };
        Ok(self.send_json::<TransactionResponse>(Method::POST, target, &request)?.id)
    }

    /// `GET /v1/requests`. `None` if the write has not taken effect so far.
    pub fn find_request(&self, request_id: &str) -> Result<Option<RequestOutcome>> {
        match self.get_json(&format!("/v1/requests?{}", encode_query(&[("request_id", request_id)]))) {
            Err(error) if error.code() == Some("not_found") => Ok(None),
            result => result.map(Some),
        }
    }

    /// `POST /v1/requests/resolve`
    pub fn resolve_request(&self, request_id: &str) -> Result<RequestOutcome> {
        self.send_json(
            Method::POST,
            "/v1/requests/resolve",
            &RequestReference { request_id: request_id.into() },
        )
    }

    /// `GET /v1/transactions/ID`
    pub fn get_transaction_state(&self, id: Dot) -> Result<TransactionState> {
        Ok(self.get_json::<TransactionStateResponse>(&format!("/v1/transactions/{id}"))?.state)
    }

    /// `POST /v1/read`
    pub fn read(&self, request: &ReadRequest) -> Result<ReadResponse> {
        parse_response(&self.read_json(request)?)
    }

    /// `POST /v1/read`, unparsed. For a large snapshot this takes a tenth of the memory of [`Client::read`].
    pub fn read_json(&self, request: &ReadRequest) -> Result<Vec<u8>> {
        self.fetch_body(Method::POST, "/v1/read", &encode_body(request))
    }

    /// `GET /v1/boards/ID/items`
    pub fn list_items(&self, board: BoardId, query: &ItemsQuery) -> Result<ItemPage> {
        check_finite(|| "filter".to_owned(), &query.filter)?;
        self.get_json(&format!("/v1/boards/{board}/items?{}", encode_query(query)))
    }

    /// `GET /v1/boards/ID/fields`
    pub fn list_fields(&self, board: BoardId, kind: Option<ItemKind>) -> Result<Vec<FieldSummary>> {
        let query = encode_query(&FieldsQuery { kind });
        Ok(self.get_json::<FieldList>(&format!("/v1/boards/{board}/fields?{query}"))?.fields)
    }

    /// `GET /v1/boards/ID/item`
    pub fn get_item(&self, board: BoardId, item: &str) -> Result<ItemDetail> {
        self.get_json(&format!("/v1/boards/{board}/item?{}", encode_query(&[("id", item)])))
    }

    /// `GET /v1/boards/ID/item/attachment-field`
    pub fn choose_attachment_field(&self, board: BoardId, item: &str) -> Result<String> {
        let target = format!("/v1/boards/{board}/item/attachment-field?{}", encode_query(&[("id", item)]));
        Ok(self.get_json::<AttachmentField>(&target)?.field)
    }

    /// `GET /v1/boards/ID/item/history`
    pub fn read_item_history(&self, board: BoardId, query: &ItemHistoryQuery) -> Result<ItemHistory> {
        self.get_json(&format!("/v1/boards/{board}/item/history?{}", encode_query(query)))
    }

    /// `GET /v1/devices/DEVICE/changes`, where `device` is a name or `#INDEX`.
    pub fn read_device_changes(&self, device: &str, query: &DeviceChangesQuery) -> Result<DeviceChanges> {
        let device = percent_encoding::utf8_percent_encode(device, percent_encoding::NON_ALPHANUMERIC);
        self.get_json(&format!("/v1/devices/{device}/changes?{}", encode_query(query)))
    }

    /// `GET /v1/conflicts`
    pub fn list_conflicts(&self, board: Option<BoardId>) -> Result<Vec<Conflict>> {
        Ok(self.find_conflicts(&ConflictsQuery { board, ..ConflictsQuery::default() })?.conflicts)
    }

    /// `GET /v1/conflicts`, with every option.
    pub fn find_conflicts(&self, query: &ConflictsQuery) -> Result<ConflictList> {
        self.get_json(&format!("/v1/conflicts?{}", encode_query(query)))
    }

    /// `POST /v1/conflicts/accept`
    pub fn accept_conflicts(&self, ids: &[ConflictId], request_id: Option<&str>) -> Result<Dot> {
        let request = AcceptRequest { conflicts: ids.into(), request_id: request_id.map(Into::into) };
        Ok(self.send_json::<TransactionResponse>(Method::POST, "/v1/conflicts/accept", &request)?.id)
    }

    /// `GET /v1/changes`
    pub fn open_changes(&self, query: &ChangesQuery) -> Result<ChangeStream> {
        self.open_events(Method::GET, &format!("/v1/changes?{}", encode_query(query)), &[])
    }

    /// `POST /v1/sync`
    pub fn sync(&self, address: &str, relay: bool) -> Result<SyncReport> {
        self.sync_with_options(&SyncRequest {
            address: address.to_owned(),
            relay: Some(relay),
            ..SyncRequest::default()
        })
    }

    /// `POST /v1/sync`, with every option.
    pub fn sync_with_options(&self, request: &SyncRequest) -> Result<SyncReport> {
        self.send_json(Method::POST, "/v1/sync", request)
    }

    /// `GET /v1/status`
    pub fn get_status(&self) -> Result<NodeStatus> {
        self.get_json("/v1/status")
    }

    /// `GET /v1/sessions`
    pub fn list_sessions(&self) -> Result<Vec<SessionStatus>> {
        Ok(self.get_json::<SessionList>("/v1/sessions")?.sessions)
    }

    /// `GET /v1/devices`
    pub fn list_devices(&self, search: Option<&str>) -> Result<Vec<DeviceStatus>> {
        let query = encode_query(&DevicesQuery { search: search.map(Into::into) });
        Ok(self.get_json::<DeviceList>(&format!("/v1/devices?{query}"))?.devices)
    }

    /// `GET /v1/transactions/ID/holders`
    pub fn list_holders(&self, id: Dot) -> Result<TransactionHolders> {
        self.get_json(&format!("/v1/transactions/{id}/holders"))
    }

    /// `GET /v1/links`
    pub fn list_link_days(&self, day_count: u64) -> Result<Vec<LinkDay>> {
        Ok(self.get_json::<LinkDayList>(&format!("/v1/links?day_count={day_count}"))?.days)
    }

    /// `GET /metrics`
    pub fn get_metrics(&self) -> Result<String> {
        Ok(String::from_utf8_lossy(&self.fetch_body(Method::GET, "/metrics", &[])?).into_owned())
    }

    /// `POST /v1/notices`
    pub fn submit_notice(&self, notice: &SignedNotice) -> Result<()> {
        let request = NoticeRequest::try_from(notice).map_err(|error| ClientError::Api {
            status: 400,
            code: error.code().to_owned(),
            message: error.to_string(),
        })?;
        self.send_command(Method::POST, "/v1/notices", &request)
    }

    /// `POST /v1/compact`
    pub fn compact(&self) -> Result<()> {
        self.send_command(Method::POST, "/v1/compact", &Empty {})
    }

    /// `PUT /v1/clock`
    pub fn set_clock_offset(&self, offset_s: i64) -> Result<()> {
        self.send_command(Method::PUT, "/v1/clock", &ClockRequest { offset_s })
    }

    fn open_events<T>(&self, method: Method, path: &str, body: &[u8]) -> Result<EventStream<T>> {
        let lines = Some(BufReader::new(self.send_request(method, path, body, None)?).lines());
        Ok(EventStream { lines, address: self.address.clone(), event_type: PhantomData })
    }

    fn get_json<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        parse_response(&self.fetch_body(Method::GET, path, &[])?)
    }

    fn send_json<T: DeserializeOwned>(&self, method: Method, path: &str, body: &impl Serialize) -> Result<T> {
        parse_response(&self.fetch_body(method, path, &encode_body(body))?)
    }

    fn send_command(&self, method: Method, path: &str, body: &impl Serialize) -> Result<()> {
        self.send_json::<serde::de::IgnoredAny>(method, path, body).map(drop)
    }

    fn fetch_body(&self, method: Method, path: &str, body: &[u8]) -> Result<Vec<u8>> {
        self.read_body(self.send_request(method, path, body, self.timeout)?)
    }

    fn read_body(&self, mut reader: BodyReader<'_>) -> Result<Vec<u8>> {
        let mut body = Vec::new();
        io::Read::read_to_end(&mut reader, &mut body).map_err(|error| self.build_transport_error(error))?;
        Ok(body)
    }

    /// Returns the unread body of a successful response.
    fn send_request(
        &self,
        method: Method,
        path: &str,
        body: &[u8],
        timeout: Option<Duration>,
    ) -> Result<BodyReader<'static>> {
        Ok(self.exchange(method, path, &[], body, timeout)?.into_body().into_reader())
    }

    /// Posts the content of `file`, and returns the body of a successful response.
    /// Returns a successful response. The node ignores the `Content-Type`.
    fn exchange(
        &self,
        method: Method,
        path: &str,
        headers: &[(&str, String)],
        body: impl AsSendBody,
        timeout: Option<Duration>,
    ) -> Result<Response<Body>> {
        let builder = (Request::builder().method(method).uri(format!("http://{}{path}", self.address)))
            .header(header::AUTHORIZATION, format!("Bearer {}", self.token))
            .header(header::CONTENT_TYPE, "application/json");
        let builder =
            self.directory_id.iter().fold(builder, |builder, id| builder.header(DIRECTORY_HEADER_NAME, id));
        let builder = headers.iter().fold(builder, |builder, (name, value)| builder.header(*name, value));
        let request = builder.body(body).map_err(|error| {
            self.build_transport_error(io::Error::new(io::ErrorKind::InvalidInput, error))
        })?;
        let request = self.agent.configure_request(request).timeout_global(timeout).build();
        let response =
            self.agent.run(request).map_err(|error| self.build_transport_error(error.into_io()))?;
        match response.status() {
            status if status.is_success() => Ok(response),
            status => {
                Err(parse_failure(status.as_u16(), &self.read_body(response.into_body().into_reader())?))
            }
        }
    }

    fn build_transport_error(&self, error: io::Error) -> ClientError {
        ClientError::Transport { address: self.address.clone(), error }
    }
}

/// Omits the token.
impl fmt::Debug for Client {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Client").field("address", &self.address).finish_non_exhaustive()
    }
}

/// The events of `GET /v1/changes`.
pub type ChangeStream = EventStream<ChangeEvent>;

/// Server-sent events. Blocks until the next one. Ends when the node stops, or after an error.
pub struct EventStream<T> {
    lines: Option<io::Lines<BufReader<BodyReader<'static>>>>,
    address: String,
    event_type: PhantomData<fn() -> T>,
}

impl<T: DeserializeOwned> Iterator for EventStream<T> {
    type Item = Result<T>;

    fn next(&mut self) -> Option<Result<T>> {
        self.read_event()
    }
}

impl<T> EventStream<T> {
    fn read_event<Event: DeserializeOwned>(&mut self) -> Option<Result<Event>> {
        let mut lines = self.lines.take()?;
        let mut is_error_event = false;
        loop {
            let line = match lines.next()? {
                Ok(line) => line,
                Err(error) => {
                    return Some(Err(ClientError::Transport { address: self.address.clone(), error }));
                }
            };
            match line.split_once(": ") {
                Some(("event", "error")) => is_error_event = true,
                Some(("data", data)) if is_error_event => {
                    let is_expired = parse_failure(410, data.as_bytes()).code() == Some("cursor_expired");
                    return Some(Err(parse_failure(if is_expired { 410 } else { 503 }, data.as_bytes())));
                }
                Some(("data", data)) => {
                    self.lines = Some(lines);
                    return Some(parse_response(data.as_bytes()));
                }
                _ => {}
            }
        }
    }
}

/// Refuses an infinite number or NaN, which JSON would carry as `null`: the removal or the absence of a field.
fn check_finite<'a>(
    get_path: impl FnOnce() -> String,
    fields: impl IntoIterator<Item = (&'a String, impl Into<Option<&'a Value>>)>,
) -> Result<()> {
    for (name, value) in fields {
        if let Some(Value::Float(number)) = value.into()
            && !number.is_finite()
        {
            let message = format!("{}.{name} is {number}: expected a finite number", get_path());
            return Err(ClientError::Api { status: 400, code: "invalid_request".to_owned(), message });
        }
    }
    Ok(())
}

fn encode_body(body: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(body).expect("request types have only string keys")
}

fn encode_query(query: &impl Serialize) -> String {
    serde_urlencoded::to_string(query).expect("query types have only scalar fields")
}

fn parse_response<T: DeserializeOwned>(body: &[u8]) -> Result<T> {
    serde_json::from_slice(body).map_err(|error| ClientError::InvalidResponse(error.to_string()))
}

fn parse_failure(status: u16, body: &[u8]) -> ClientError {
    match serde_json::from_slice(body) {
        Ok(ErrorResponse { error: ErrorDetail { code, message } }) => {
            ClientError::Api { status, code, message }
        }
        Err(_) => ClientError::InvalidResponse(format!("status {status} without a ridgesync error body")),
    }
}
