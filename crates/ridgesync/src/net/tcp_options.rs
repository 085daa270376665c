//! The options and statistics of TCP that only Linux has (journal/decisions/tcp-options.md). A kernel that lacks an option,
//! and any other system, runs without it.

#[cfg(any(target_os = "linux", target_os = "android"))]
pub(crate) use linux::*;
#[cfg(not(any(target_os = "linux", target_os = "android")))]
pub(crate) use other::*;

#[cfg(any(target_os = "linux", target_os = "android"))]
#[expect(unsafe_code, reason = "no safe wrapper has these socket options on both systems")]
mod linux {
    use std::io;
    use std::os::fd::{AsRawFd, RawFd};
    use std::time::Duration;

    use tokio::net::{TcpListener, TcpSocket, TcpStream};

    /// Indexes among the 32-bit words of `struct tcp_info`: that with `tcpi_retransmits` as its third byte,
    const RETRANSMITS_INDEX: usize = 0;
    /// that with `tcpi_options` as its second byte,
    const OPTIONS_INDEX: usize = 1;
    /// `tcpi_last_data_recv` and `tcpi_last_ack_recv`,
    const LAST_RECEIVED_INDEXES: [usize; 2] = [13, 14];
    /// and `tcpi_rtt`.
    const ROUND_TRIP_INDEX: usize = 17;
    const TCPI_OPT_SYN_DATA: u8 = 32;

    /// The connections with data in their SYN that a listener accepts before their TCP handshake is complete. Their
    /// addresses can be forged, so this is a quarter of the limit on handshakes.
    const MAX_FAST_OPEN_COUNT: libc::c_int = 1024;

    /// Reads the statistics of a socket. Its owner must not use it after closing the socket.
    #[derive(Clone, Debug)]
    pub(crate) struct SocketMonitor(RawFd);

    impl SocketMonitor {
        pub(in crate::net) fn new(socket: &TcpStream) -> Self {
            Self(socket.as_raw_fd())
        }

        /// The time since the last segment arrived, also one that is out of order or only acknowledges.
        pub(crate) fn measure_silence_ms(&self) -> Option<u64> {
            let words = self.read_info()?;
            LAST_RECEIVED_INDEXES.iter().map(|index| u64::from(words[*index])).min()
        }

        /// Whether the retransmission timer has fired, and the peer has acknowledged nothing new since.
        pub(crate) fn is_retransmitting(&self) -> bool {
            self.read_info().is_some_and(|words| words[RETRANSMITS_INDEX].to_ne_bytes()[2] > 0)
        }

        /// The round trip of the TCP handshake, unless the peer has taken the data in the SYN.
        pub(in crate::net) fn measure_syn_delay(&self) -> Duration {
            let words = self
                .read_info()
                .filter(|words| words[OPTIONS_INDEX].to_ne_bytes()[1] & TCPI_OPT_SYN_DATA == 0);
            Duration::from_micros(words.map_or(0, |words| words[ROUND_TRIP_INDEX].into()))
        }

        fn read_info(&self) -> Option<[u32; ROUND_TRIP_INDEX + 1]> {
            let mut words = [0; ROUND_TRIP_INDEX + 1];
            let mut length = size_of_val(&words) as libc::socklen_t;
            let pointer = words.as_mut_ptr().cast();
            // SAFETY: the kernel writes at most `length` bytes to `words`, and any bytes are valid there.
            let result =
                unsafe { libc::getsockopt(self.0, libc::IPPROTO_TCP, libc::TCP_INFO, pointer, &mut length) };
            (result == 0 && length as usize == size_of_val(&words)).then_some(words)
        }
    }

    /// Selects BBR, which keeps its rate through random losses.
    pub(in crate::net) fn select_bbr(socket: &TcpStream) {
        set_option(socket, libc::TCP_CONGESTION, b"bbr");
    }

    /// Lets the first bytes travel in the SYN, as far as `net.ipv4.tcp_fastopen` allows. `connect` then returns at once.
    pub(in crate::net) fn enable_fast_open_connect(socket: &TcpSocket) {
        set_option(socket, libc::TCP_FASTOPEN_CONNECT, &libc::c_int::to_ne_bytes(1));
    }

    /// Accepts data in a SYN, as far as `net.ipv4.tcp_fastopen` allows.
    pub(in crate::net) fn enable_fast_open_accept(socket: &TcpListener) {
        set_option(socket, libc::TCP_FASTOPEN, &MAX_FAST_OPEN_COUNT.to_ne_bytes());
    }

    fn set_option(socket: &impl AsRawFd, name: libc::c_int, value: &[u8]) {
        let (pointer, length) = (value.as_ptr().cast(), value.len() as libc::socklen_t);
        // SAFETY: the kernel reads `length` bytes of `value`, which outlives the call.
        if unsafe { libc::setsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, name, pointer, length) } != 0 {
            tracing::debug!(error = %io::Error::last_os_error(), name, "cannot set a TCP option");
        }
    }
}

#[cfg(not(any(target_os = "linux", target_os = "android")))]
mod other {
    use std::time::Duration;

    use tokio::net::{TcpListener, TcpSocket, TcpStream};

    #[derive(Clone, Debug)]
    pub(crate) struct SocketMonitor;

    impl SocketMonitor {
        pub(in crate::net) fn new(_: &TcpStream) -> Self {
            Self
        }

        pub(crate) fn measure_silence_ms(&self) -> Option<u64> {
            None
        }

        pub(crate) fn is_retransmitting(&self) -> bool {
            false
        }

        pub(in crate::net) fn measure_syn_delay(&self) -> Duration {
            Duration::ZERO
        }
    }

    pub(in crate::net) fn select_bbr(_: &TcpStream) {}

    pub(in crate::net) fn enable_fast_open_connect(_: &TcpSocket) {}

    pub(in crate::net) fn enable_fast_open_accept(_: &TcpListener) {}
}
