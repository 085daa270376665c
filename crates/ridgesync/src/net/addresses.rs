//! The addresses at which peers can reach a listener.

use std::net::SocketAddr;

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
