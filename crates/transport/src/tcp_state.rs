//! The kernel's view of one TCP connection, from `TCP_INFO`.

use std::{io, mem::MaybeUninit, os::fd::RawFd, sync::Arc, time::Duration};

/// What a lost last segment costs beyond a round trip, instead of the kernel's 200 ms. It exceeds the
/// 40 ms by which a peer may delay an acknowledgement.
pub(crate) const MIN_RTO: Duration = Duration::from_millis(50);
/// Allows at least three retransmissions. A new connection then replaces TCP's backoff.
pub(crate) const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_millis(1500);
const TCP_CA_OPEN: u8 = 0;
const INITIAL_WINDOW_COUNT: u32 = 10;

/// [`TcpState::read`], or a test's model of a network.
pub(crate) type TcpStateReader = Arc<dyn Fn(RawFd) -> io::Result<TcpState> + Send + Sync>;

/// The data segments that were sent to one peer on one channel, and the lost ones among them.
pub(crate) type SegmentCounts = Arc<parking_lot::Mutex<(u64, u64)>>;

/// The congestion state of a connection's sending direction. Lengths are in bytes.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct TcpState {
    /// Smoothed. It includes the peer's delayed acknowledgements.
    pub(crate) rtt: Duration,
    /// The minimum of the last five minutes. A busy CPU does not raise it, and nor does a longer route.
    pub(crate) min_rtt: Duration,
    /// The congestion window.
    pub(crate) window_length: usize,
    /// The window that slow start reaches without a further loss.
    pub(crate) reachable_window_length: usize,
    /// In flight or unsent.
    pub(crate) pending_length: usize,
    /// Whether a segment is missing at the receiver, so that new data would wait behind it.
    pub(crate) is_recovering: bool,
    /// The retransmission timeouts since the last new acknowledgement.
    pub(crate) timeout_count: u8,
    /// Since data last passed in either direction.
    pub(crate) idle_duration: Duration,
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
        let idle_ms = info.tcpi_last_data_sent.min(info.tcpi_last_data_recv);
        let mut window_count = info.tcpi_snd_cwnd;
        if info.tcpi_unacked == 0 {
            // Linux halves the window for each RTO without data, but only at the next write.
            let halving_count = info.tcpi_last_data_sent / (info.tcpi_rto / 1000).max(1);
            window_count =
                (window_count >> halving_count.min(31)).max(window_count.min(INITIAL_WINDOW_COUNT));
        }
        Ok(Self {
            rtt: Duration::from_micros(info.tcpi_rtt.into()),
            min_rtt: Duration::from_micros(info.tcpi_min_rtt.into()),
            window_length: get_length(window_count),
            reachable_window_length: get_length(info.tcpi_snd_cwnd.max(info.tcpi_snd_ssthresh)),
            pending_length: get_length(in_flight_count) + info.tcpi_notsent_bytes as usize,
            is_recovering: info.tcpi_ca_state != TCP_CA_OPEN,
            timeout_count: info.tcpi_retransmits,
            idle_duration: Duration::from_millis(idle_ms.into()),
            sent_segment_count: info.tcpi_data_segs_out,
            lost_segment_count: (info.tcpi_total_retrans).saturating_sub(info.tcpi_dsack_dups),
        })
    }

    /// Returns how many bytes can leave within `duration`: one window now, and one per round trip.
    pub(crate) fn get_capacity(&self, duration: Duration) -> usize {
        self.window_length * (1 + (duration.as_micros() / self.rtt.as_micros().max(1)) as usize)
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

/// Sets the least time that TCP adds to the round trip before it retransmits. A kernel before
/// Linux 6.15 lacks the option, and keeps the value of the route.
#[allow(
    unsafe_code,
    reason = "neither socket2 nor rustix wraps TCP_RTO_MIN_US"
)]
pub(crate) fn set_min_rto(socket: RawFd, min_rto: Duration) {
    const TCP_RTO_MIN_US: libc::c_int = 45;
    let value = min_rto.as_micros() as libc::c_int;
    let (pointer, length) = (
        (&raw const value).cast(),
        size_of_val(&value) as libc::socklen_t,
    );
    // SAFETY: the kernel reads `length` bytes of `value`.
    unsafe { libc::setsockopt(socket, libc::IPPROTO_TCP, TCP_RTO_MIN_US, pointer, length) };
}
