//! The embeddable ridgesync node: storage, TLS sessions, discovery and the HTTP API.
