//! Nodes with API servers, and untyped requests.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use ridgesync::core::{BoardId, Dot};
use ridgesync::http::ApiServer;
use ridgesync::http::client::Client;
use ridgesync::http::types::Operation;
use ridgesync::{Node, NodeConfig};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::runtime::Runtime;

pub const WAIT_TIMEOUT: Duration = Duration::from_secs(60);

pub struct Fleet {
    directory: TempDir,
}

pub struct Device {
    pub client: Client,
    pub node: Node,
    pub token: String,
    server: Option<ApiServer>,
    pub runtime: Runtime,
}

pub struct Response {
    pub status: u16,
    pub headers: ureq::http::HeaderMap,
    pub text: String,
}

impl Fleet {
    pub fn new() -> Self {
        let fleet = Self { directory: TempDir::new().unwrap() };
        ridgesync::init_fleet(&fleet.fleet_directory()).unwrap();
        fleet
    }

    pub fn fleet_directory(&self) -> PathBuf {
        self.directory.path().join("fleet")
    }

    /// The device called "archive" is one.
    pub fn start_device(&self, name: &str) -> Device {
        let data_directory = self.directory.path().join(name);
        ridgesync::enroll_device(&self.fleet_directory(), &data_directory, name, name == "archive").unwrap();
        let mut config = NodeConfig::new(&data_directory);
        config.listen_address = "127.0.0.1:0".parse().unwrap();
        config.is_discovery_enabled = false;
        let runtime = ridgesync::build_runtime().unwrap();
        let node = runtime.block_on(Node::start(config)).unwrap();
        let server =
            runtime.block_on(ApiServer::start(node.clone(), "127.0.0.1:0".parse().unwrap())).unwrap();
        let client = Client::from_data_directory(&data_directory).unwrap().with_timeout(WAIT_TIMEOUT);
        let token = ridgesync::read_api_token(&data_directory).unwrap();
        Device { client, node, token, server: Some(server), runtime }
    }
}

impl Device {
    /// Creates a board with the task `line` and the supply `hose`, whose count is 10.
    pub fn create_sample_board(&self) -> BoardId {
        let board = self.client.create_board("Division A").unwrap();
        self.commit(json!([
            {"op": "create", "board": board, "item": "line", "fields": {"title": "Cut line"}},
            {"op": "create", "board": board, "item": "hose", "counters": {"count": 10}},
        ]));
        board
    }

    pub fn commit(&self, ops: Value) -> Dot {
        self.client.commit(&serde_json::from_value::<Vec<Operation>>(ops).unwrap(), None).unwrap()
    }

    pub fn draw_hose(&self, board: BoardId, amount: i64) -> Dot {
        self.commit(
            json!([{"op": "add", "board": board, "item": "hose", "counter": "count", "delta": -amount}]),
        )
    }

    pub fn get_listen_address(&self) -> String {
        self.node.listen_address().to_string()
    }

    pub fn sync_with(&self, peer: &Device, join: &[BoardId]) {
        self.client.change_replica_set(join, &[]).unwrap();
        assert!(self.client.sync(&peer.get_listen_address(), true).unwrap().complete);
    }

    /// Sends `request_line`, such as `GET /v1/status`, with the token.
    pub fn send(&self, request_line: &str, body: impl ToString) -> Response {
        let authorization = format!("Bearer {}", self.token);
        self.send_with_headers(request_line, &[("Authorization", &authorization)], &body.to_string())
    }

    pub fn send_with_headers(&self, request_line: &str, headers: &[(&str, &str)], body: &str) -> Response {
        let (method, path) = request_line.split_once(' ').unwrap();
        let builder = ureq::http::Request::builder()
            .method(method)
            .uri(format!("http://{}{path}", self.client.address()));
        let request = headers.iter().fold(builder, |builder, (name, value)| builder.header(*name, *value));
        let agent =
            ureq::Agent::from(ureq::Agent::config_builder().proxy(None).http_status_as_error(false).build());
        let (parts, mut body) = agent.run(request.body(body).unwrap()).unwrap().into_parts();
        Response {
            status: parts.status.as_u16(),
            headers: parts.headers,
            text: body.read_to_string().unwrap(),
        }
    }

    pub fn stop_server(&mut self) {
        if let Some(server) = self.server.take() {
            self.runtime.block_on(server.stop());
        }
    }
}

impl Drop for Device {
    fn drop(&mut self) {
        self.stop_server();
        self.runtime.block_on(self.node.shutdown()).ok();
    }
}

impl Response {
    pub fn parse_json(&self) -> Value {
        assert_eq!(self.headers["content-type"], "application/json", "{}", self.text);
        serde_json::from_str(&self.text).unwrap()
    }

    #[track_caller]
    pub fn assert_error(&self, status: u16, code: &str, message_part: &str) {
        let error = &self.parse_json()["error"];
        assert_eq!((self.status, error["code"].as_str()), (status, Some(code)), "{}", self.text);
        assert!(
            error["message"].as_str().unwrap().contains(message_part),
            "{message_part:?} is not in {error}"
        );
    }
}

#[track_caller]
pub fn wait_until(mut predicate: impl FnMut() -> bool) {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    while !predicate() {
        assert!(Instant::now() < deadline, "the condition did not hold within {WAIT_TIMEOUT:?}");
        std::thread::sleep(Duration::from_millis(10));
    }
}
