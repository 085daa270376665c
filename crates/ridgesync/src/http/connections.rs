//! Accepts connections, and bounds those that are idle or have not shown the token.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use super::IDLE_TIMEOUT;
use super::access::check_token;
use super::socket::{SharedSocket, SocketObserver};
use crate::net::{BoundedListener, ConnectionLimits, Listener};

/// The least time that a connection gets to show the token.
const GRACE_PERIOD: Duration = Duration::from_secs(3);

/// What the connections of one server share.
#[derive(Clone)]
pub(super) struct Connections {
    pub router: Router,
    pub token: Arc<str>,
    pub stop: CancellationToken,
    pub tasks: TaskTracker,
}

impl Connections {
    /// Runs until `stop` is cancelled.
    pub(super) async fn accept_connections(self, listener: Listener) {
        let limits = ConnectionLimits::read_from_process();
        let mut listener = BoundedListener::new(listener, limits.unauthenticated_api_count, GRACE_PERIOD);
        while let Some((socket, _)) = self.stop.run_until_cancelled(listener.accept(|| ())).await {
            let _ = socket.set_nodelay(true);
            let (stream, observer) = SharedSocket::new(socket);
            let serve = self.clone().serve_until_authenticated(observer, stream);
            listener.track_authentication(self.tasks.spawn(serve));
        }
    }

    /// Hands the connection to a new task at its first request with the token. `socket` is that of `stream`.
    async fn serve_until_authenticated(
        self,
        socket: SocketObserver,
        stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
    ) {
        let Self { router, token, stop, tasks } = self;
        let (router, authentication) = (TowerToHyperService::new(router), CancellationToken::new());
        let authenticated = authentication.clone().cancelled_owned();
        let service = service_fn(move |mut request: hyper::Request<_>| {
            if check_token(request.headers(), &token).is_ok() {
                authentication.cancel();
            }
            request.extensions_mut().insert(socket.clone());
            router.call(request)
        });
        let mut serving = Box::pin(async move {
            let mut builder = http1::Builder::new();
            builder.timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT).half_close(true);
            let mut connection = std::pin::pin!(builder.serve_connection(TokioIo::new(stream), service));
            if stop.run_until_cancelled(&mut connection).await.is_none() {
                connection.as_mut().graceful_shutdown();
                let _ = connection.await;
            }
        });
        tokio::select! {
            () = &mut serving => {}
            () = authenticated => drop(tasks.spawn(serving)),
        }
    }
}

#[cfg(test)]
mod tests {

    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpStream;
    use tokio::time::{Instant, sleep};

    use super::*;
    use crate::http::cancellation::respond_while_connected;
    use crate::http::error::ApiError;

    /// Returns what the server sends, and the virtual time until it closes the connection.
    async fn send_and_idle(request: &str) -> (String, Duration) {
        let connections = Connections {
            router: Router::new().fallback(async || sleep(2 * IDLE_TIMEOUT).await),
            token: "secret".into(),
            stop: CancellationToken::new(),
            tasks: TaskTracker::new(),
        };
        let ((mut client, server), start, mut response) =
            (tokio::io::duplex(1024), Instant::now(), String::new());
        tokio::spawn(connections.serve_until_authenticated(SocketObserver::default(), server));
        client.write_all(request.as_bytes()).await.unwrap();
        client.read_to_string(&mut response).await.unwrap();
        (response, start.elapsed())
    }

    /// Sends a request whose handler waits for the returned token, and holds a guard of the other one.
    async fn start_pending_request(
        version: &str,
        is_failing: bool,
    ) -> (TcpStream, CancellationToken, CancellationToken) {
        let [started, released, ended] = [(); 3].map(|()| CancellationToken::new());
        let tokens = (started.clone(), released.clone(), ended.clone());
        let router = Router::new().fallback(async move |axum::Extension(socket)| {
            let (started, released, ended) = tokens;
            let work = async move {
                let _guard = ended.drop_guard();
                started.cancel();
                released.cancelled().await;
                if is_failing { Err(ApiError::invalid_request("done".to_owned())) } else { Ok(["done"]) }
            };
            respond_while_connected(socket, work).await
        });
        let connections = Connections {
            router,
            token: "secret".into(),
            stop: CancellationToken::new(),
            tasks: TaskTracker::new(),
        };
        let listener = Listener::bind(([127, 0, 0, 1], 0).into()).unwrap();
        let mut client = TcpStream::connect(listener.address()).await.unwrap();
        tokio::spawn(connections.accept_connections(listener));
        client
            .write_all(format!("GET / HTTP/{version}\r\nAuthorization: Bearer secret\r\n\r\n").as_bytes())
            .await
            .unwrap();
        started.cancelled().await;
        (client, released, ended)
    }

    #[tokio::test]
    async fn a_client_that_half_closes_gets_its_response() {
        for (version, status) in [("1.1", 200), ("1.0", 200), ("1.1", 400), ("1.0", 400)] {
            let (mut client, released, ended) = start_pending_request(version, status != 200).await;
            client.shutdown().await.unwrap();
            let mut response = char::from(client.read_u8().await.unwrap()).to_string();
            sleep(Duration::from_secs(1)).await;
            assert!(!ended.is_cancelled());
            released.cancel();
            client.read_to_string(&mut response).await.unwrap();
            assert!(response.starts_with(&format!("HTTP/{version} {status}")), "{response}");
            assert!(response.contains(if status == 200 { r#"["done"]"# } else { r#""done""# }), "{response}");
        }
    }

    #[tokio::test]
    async fn a_client_that_closes_cancels_its_request() {
        for version in ["1.1", "1.0"] {
            let (client, _, ended) = start_pending_request(version, false).await;
            drop(client);
            assert!(tokio::time::timeout(IDLE_TIMEOUT, ended.cancelled()).await.is_ok());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_connection_without_a_whole_request_is_closed() {
        for request in ["", "GET / HTTP/1.1\r\nHost:"] {
            assert_eq!(send_and_idle(request).await, (String::new(), IDLE_TIMEOUT));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_idle_timeout_starts_after_a_slow_response() {
        let (response, duration) =
            send_and_idle("GET / HTTP/1.1\r\nAuthorization: Bearer secret\r\n\r\n").await;
        assert!(response.starts_with("HTTP/1.1 200"), "{response}");
        assert_eq!(duration, 3 * IDLE_TIMEOUT);
    }
}
