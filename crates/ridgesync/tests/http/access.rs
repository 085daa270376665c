//! The token, other origins, idle connections and the address file.

use std::io::{Read, Write};
use std::net::TcpStream;

use ridgesync::http::MAX_UNAUTHENTICATED_CONNECTION_COUNT;
use ridgesync::http::client::{Client, ClientError};

use crate::openapi::list_operations;
use crate::support::{Fleet, WAIT_TIMEOUT};

#[test]
fn every_endpoint_requires_the_token() {
    let fleet = Fleet::new();
    let device = fleet.start_device("tablet");
    let token = &device.token;
    let values = [
        format!("Bearer {token}0"),
        format!("Bearer {}", &token[1..]),
        format!("Basic {token}"),
        "Bearer ".into(),
    ];
    for request_line in
        list_operations().into_iter().chain(["GET /unknown".into(), "DELETE /v1/boards".into()])
    {
        let request_line = request_line.replace(['{', '}'], "");
        device.send_with_headers(&request_line, &[], "").assert_error(401, "unauthorized", "Authorization");
        for value in &values {
            let response = device.send_with_headers(&request_line, &[("Authorization", value)], "");
            response.assert_error(401, "unauthorized", "Authorization");
            assert!(!response.text.contains(&token[1..]));
        }
    }
    assert!(!format!("{:?}", device.client).contains(token));
}

#[test]
fn only_the_own_origin_is_accepted() {
    let fleet = Fleet::new();
    let device = fleet.start_device("tablet");
    let authorization = format!("bearer {}", device.token);
    let send_from = |request_line, origin: &str| {
        device.send_with_headers(
            request_line,
            &[("Authorization", &authorization), ("Origin", origin)],
            r#"{"name":"A"}"#,
        )
    };
    let own_origin = format!("http://{}", device.client.address());
    for origin in ["null", "http://example.org", "http://127.0.0.1", &format!("{own_origin}0")] {
        for request_line in ["POST /v1/boards", "OPTIONS /v1/boards"] {
            let response = send_from(request_line, origin);
            response.assert_error(403, "forbidden_origin", origin);
            assert!(!response.headers.contains_key("access-control-allow-origin"));
        }
    }
    assert_eq!(device.client.list_boards().unwrap(), []);
    assert_eq!(send_from("POST /v1/boards", &own_origin).status, 200);
}

#[test]
fn every_console_file_is_served_without_the_token() {
    let fleet = Fleet::new();
    let device = fleet.start_device("tablet");
    for file in std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/console/assets")).unwrap().flatten() {
        let path = format!("/console/{}", file.file_name().display()).replace("/console/index.html", "/");
        let response = device.send_with_headers(&format!("GET {path}"), &[], "");
        assert_eq!(response.text, std::fs::read_to_string(file.path()).unwrap(), "{path}");
    }
    let page = device.send_with_headers("GET /", &[], "");
    assert!(page.headers["content-security-policy"].to_str().unwrap().starts_with("default-src 'none'"));
}

#[test]
fn stopping_ends_change_streams_and_removes_the_address_file() {
    let fleet = Fleet::new();
    let mut device = fleet.start_device("tablet");
    let mut changes = device.client.open_changes(&Default::default()).unwrap();
    device.stop_server();
    assert!(changes.next().is_none());
    assert!(matches!(
        Client::from_data_directory(device.node.data_directory()),
        Err(ClientError::DataDirectory { .. })
    ));
}

#[test]
fn idle_connections_displace_only_each_other() {
    let fleet = Fleet::new();
    let device = fleet.start_device("tablet");
    let mut changes = device.client.open_changes(&Default::default()).unwrap();
    let connect = |_| TcpStream::connect(device.client.address()).unwrap();
    let mut idle_sockets: Vec<_> = (0..=MAX_UNAUTHENTICATED_CONNECTION_COUNT).map(connect).collect();
    idle_sockets[0].set_read_timeout(Some(WAIT_TIMEOUT)).unwrap();
    assert_eq!(idle_sockets[0].read(&mut [0]).unwrap(), 0);
    device.create_sample_board();
    changes.next().unwrap().unwrap();
}

#[test]
fn each_of_600_simultaneous_connections_gets_its_response() {
    // This process holds both ends of each connection.
    ridgesync::raise_descriptor_limit();
    let fleet = Fleet::new();
    let device = fleet.start_device("tablet");
    let request = format!(
        "POST /v1/boards HTTP/1.1\r\nAuthorization: Bearer {}\r\nConnection: close\r\nContent-Length: 12\r\n\r\n{}",
        device.token, r#"{"name":"A"}"#
    );
    let send_request = |_| {
        let mut socket = TcpStream::connect(device.client.address()).unwrap();
        socket.write_all(request.as_bytes()).unwrap();
        socket
    };
    for mut socket in Vec::from_iter((0..600).map(send_request)) {
        let mut response = String::new();
        socket.read_to_string(&mut response).unwrap();
        assert!(response.starts_with("HTTP/1.1 200"), "{response}");
    }
    assert_eq!(device.client.list_boards().unwrap().len(), 600);
}
