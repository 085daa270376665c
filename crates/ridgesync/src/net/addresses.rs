//! The socket addresses of a peer, and those at which peers can reach a listener.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs, UdpSocket};

use tokio::sync::oneshot;

/// Resolves `address`, which is `HOST:PORT`.
///
/// The system's lookup cannot be cancelled, and a runtime that is dropped waits for its blocking tasks. So the lookup
/// has a detached thread, and a silent name server delays no shutdown.
pub(super) async fn resolve_address(address: &str) -> io::Result<Vec<SocketAddr>> {
    if let Ok(socket_address) = address.parse() {
        return Ok(vec![socket_address]);
    }
    let ((sender, receiver), address) = (oneshot::channel(), address.to_owned());
    let send_result = move || drop(sender.send(address.to_socket_addrs().map(Vec::from_iter)));
    std::thread::Builder::new().name("ridgesync-lookup".into()).spawn(send_result)?;
    receiver.await.map_err(io::Error::other)?
}

/// Expands an unspecified `listen_address` to the addresses of the interfaces that are up, except loopback ones and
/// the link-local IPv6 ones, which a peer cannot dial without a scope.
pub(crate) fn list_peer_addresses(listen_address: SocketAddr) -> Vec<SocketAddr> {
    if !listen_address.ip().is_unspecified() {
        return vec![listen_address];
    }
    let interfaces = if_addrs::get_if_addrs().unwrap_or_default().into_iter();
    interfaces
        .filter(|interface| interface.is_oper_up() && !interface.is_loopback())
        .filter(|interface| {
            interface.ip().is_ipv4() || (listen_address.is_ipv6() && !interface.is_link_local())
        })
        .map(|interface| SocketAddr::new(interface.ip(), listen_address.port()))
        .collect()
}

/// Whether the system says that it no longer has the IP address of `local_address`. Binding needs no permission to list
/// the interfaces, and also recognizes an address that only a route makes local.
pub(crate) fn is_address_lost(mut local_address: SocketAddr) -> bool {
    local_address.set_ip(local_address.ip().to_canonical());
    local_address.set_port(0);
    UdpSocket::bind(local_address).is_err_and(|error| error.kind() == io::ErrorKind::AddrNotAvailable)
}
