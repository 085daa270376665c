//! Bodies of any length, for code that blocks. Memory holds a few chunks at a time.

use std::io::{self, Read, Write};

use axum::body::{Body, Bytes};
use axum::http::header;
use axum::response::{IntoResponse, Response};
use futures_util::{StreamExt, stream};
use tokio::sync::mpsc;

use super::IDLE_TIMEOUT;

const MAX_QUEUED_CHUNK_COUNT: usize = 4;

/// The OpenAPI schema of such a body.
#[derive(utoipa::ToSchema)]
#[schema(value_type = String, format = Binary)]
#[expect(dead_code, reason = "only the schema is used")]
pub(super) struct FileContent(Vec<u8>);

/// A request's body. A read blocks, and fails if the client goes away or stays silent.
pub(super) struct BodyReader {
    chunks: mpsc::Receiver<io::Result<Option<Bytes>>>,
    /// `None` after the end of the body.
    chunk: Option<Bytes>,
}

impl Read for BodyReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.chunk.as_ref().is_some_and(Bytes::is_empty) {
            self.chunk = self.chunks.blocking_recv().ok_or(io::ErrorKind::ConnectionAborted)??;
        }
        let Some(chunk) = &mut self.chunk else { return Ok(0) };
        let bytes = chunk.split_to(buffer.len().min(chunk.len()));
        buffer[..bytes.len()].copy_from_slice(&bytes);
        Ok(bytes.len())
    }
}

/// What the reader leaves of `body` is discarded. Closing the connection would hide the response from a client that is still sending.
pub(super) fn open_body(body: Body) -> BodyReader {
    let (sender, chunks) = mpsc::channel(MAX_QUEUED_CHUNK_COUNT);
    let forward_chunks = async move {
        let mut body = body.into_data_stream();
        loop {
            let next = tokio::time::timeout(IDLE_TIMEOUT, body.next()).await.map_err(io::Error::from);
            let chunk = next.and_then(|next| next.transpose().map_err(io::Error::other));
            let is_last = !matches!(chunk, Ok(Some(_)));
            let _ = sender.send(chunk).await;
            if is_last {
                break;
            }
        }
    };
    tokio::spawn(forward_chunks);
    BodyReader { chunks, chunk: Some(Bytes::new()) }
}

/// Responds with the bytes that `produce` writes on a blocking thread. Its failure breaks the connection.
pub(super) fn build_file_response(
    produce: impl FnOnce(&mut dyn Write) -> io::Result<()> + Send + 'static,
) -> Response {
    let (sender, mut chunks) = mpsc::channel(MAX_QUEUED_CHUNK_COUNT);
    let runtime = tokio::runtime::Handle::current();
    tokio::task::spawn_blocking(move || {
        let mut writer = BodyWriter { sender, runtime };
        let result = produce(&mut writer).map(|()| None);
        let _ = writer.send_chunk(result);
    });
    // Only an explicit end counts as one, so that a timeout or a panic does not look like a complete body.
    let body = stream::poll_fn(move |context| {
        let aborted = Err(io::ErrorKind::ConnectionAborted.into());
        chunks.poll_recv(context).map(|chunk| chunk.unwrap_or(aborted).transpose())
    });
    ([(header::CONTENT_TYPE, "application/octet-stream")], Body::from_stream(body)).into_response()
}

struct BodyWriter {
    sender: mpsc::Sender<io::Result<Option<Vec<u8>>>>,
    runtime: tokio::runtime::Handle,
}

impl BodyWriter {
    fn send_chunk(&self, chunk: io::Result<Option<Vec<u8>>>) -> io::Result<()> {
        let result = self.runtime.block_on(self.sender.send_timeout(chunk, IDLE_TIMEOUT));
        result.map_err(|_| io::ErrorKind::BrokenPipe.into())
    }
}

impl Write for BodyWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.send_chunk(Ok(Some(bytes.to_vec()))).map(|()| bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
