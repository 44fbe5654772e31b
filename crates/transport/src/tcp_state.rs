//! The kernel's view of one TCP connection, from `TCP_INFO`.

use std::{io, mem::MaybeUninit, os::fd::RawFd, sync::Arc, time::Duration};

/// Below this round-trip time one connection is fast enough, and so is the kernel's loss recovery.
const MIN_WAN_RTT: Duration = Duration::from_millis(4);
const TCP_ESTABLISHED: u8 = 1;
const TCP_CA_OPEN: u8 = 0;

/// [`TcpState::read`], or a test's model of a network.
pub(crate) type TcpStateReader = Arc<dyn Fn(RawFd) -> io::Result<TcpState> + Send + Sync>;

/// The congestion state of a connection's sending direction. Lengths are in bytes.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct TcpState {
    pub(crate) is_established: bool,
    /// Smoothed. It includes the peer's delayed acknowledgements.
    pub(crate) rtt: Duration,
    /// The minimum of the last five minutes.
    pub(crate) min_rtt: Duration,
    /// The congestion window, in segments.
    pub(crate) window_segment_count: u32,
    /// How much more the congestion window lets leave at once.
    pub(crate) free_length: usize,
    /// Sent, and not yet acknowledged in order.
    pub(crate) unacknowledged_length: usize,
    pub(crate) unsent_length: usize,
    /// Whether a segment is missing at the receiver, so that new data would wait behind it.
    pub(crate) is_recovering: bool,
    pub(crate) is_in_slow_start: bool,
    /// With data, including retransmissions.
    pub(crate) sent_segment_count: u32,
    /// Retransmissions, without those that the receiver reported as duplicates.
    pub(crate) lost_segment_count: u32,
}

impl TcpState {
    /// Reads the state of `socket`.
    pub(crate) fn read(socket: RawFd) -> io::Result<Self> {
        let info = read_tcp_info(socket)?;
        let get_length = |segment_count: u32| segment_count as usize * info.tcpi_snd_mss as usize;
        let in_flight_count = (info.tcpi_unacked + info.tcpi_retrans)
            .saturating_sub(info.tcpi_sacked + info.tcpi_lost);
        let unsent_length = info.tcpi_notsent_bytes as usize;
        Ok(Self {
            is_established: info.tcpi_state == TCP_ESTABLISHED,
            rtt: Duration::from_micros(info.tcpi_rtt.into()),
            min_rtt: Duration::from_micros(info.tcpi_min_rtt.into()),
            window_segment_count: info.tcpi_snd_cwnd,
            free_length: get_length(info.tcpi_snd_cwnd.saturating_sub(in_flight_count))
                .saturating_sub(unsent_length),
            unacknowledged_length: get_length(info.tcpi_unacked),
            unsent_length,
            is_recovering: info.tcpi_ca_state != TCP_CA_OPEN,
            is_in_slow_start: info.tcpi_snd_cwnd < info.tcpi_snd_ssthresh,
            sent_segment_count: info.tcpi_data_segs_out,
            lost_segment_count: (info.tcpi_total_retrans).saturating_sub(info.tcpi_dsack_dups),
        })
    }

    /// Returns whether the peer is distant. `rtt` alone can be high on a LAN, and `min_rtt` is stale
    /// after a route change, so `rtt` counts once a segment was lost.
    pub(crate) fn is_wan(&self) -> bool {
        self.min_rtt >= MIN_WAN_RTT || (self.rtt >= MIN_WAN_RTT && self.lost_segment_count > 0)
    }
}

#[allow(unsafe_code, reason = "neither socket2 nor rustix wraps TCP_INFO")]
fn read_tcp_info(socket: RawFd) -> io::Result<libc::tcp_info> {
    let mut info = MaybeUninit::<libc::tcp_info>::zeroed();
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: the kernel writes at most `length` bytes to `info`, which holds only integers. The
    // fields that an older kernel lacks stay zero.
    unsafe {
        let pointer = info.as_mut_ptr().cast();
        match libc::getsockopt(
            socket,
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            pointer,
            &mut length,
        ) {
            0 => Ok(info.assume_init()),
            _ => Err(io::Error::last_os_error()),
        }
    }
}
