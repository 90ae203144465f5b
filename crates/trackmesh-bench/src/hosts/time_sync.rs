//! Measures a host's clock offset from the first host, as NTP does, so that all share one trace time.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::Result;
use tokio::net::UdpSocket;
use tokio::time::{sleep, timeout};

/// The exchange with the shortest round trip among these gives the offset.
const EXCHANGE_COUNT: usize = 16;
const REPLY_TIMEOUT: Duration = Duration::from_secs(1);
const EXCHANGE_INTERVAL: Duration = Duration::from_millis(50);

/// The requester's time, then the responder's, in Unix microseconds. A reply is no larger than a request.
type Datagram = [[u8; 8]; 2];

pub(super) async fn answer_time_requests(socket: UdpSocket) {
    let mut datagram = Datagram::default();
    loop {
        if let Ok((byte_count, requester)) = socket.recv_from(datagram.as_flattened_mut()).await
            && byte_count == size_of::<Datagram>()
        {
            datagram[1] = read_unix_micros().to_be_bytes();
            _ = socket.send_to(datagram.as_flattened(), requester).await;
        }
    }
}

/// Returns how many microseconds this clock is ahead of `reference`, or `None` if no reply arrives
/// before `deadline`.
pub(super) async fn measure_clock_offset(reference: SocketAddr, deadline: SystemTime) -> Result<Option<i64>> {
    let socket = match reference {
        SocketAddr::V4(_) => UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)).await?,
        SocketAddr::V6(_) => UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0)).await?,
    };
    socket.connect(reference).await?;
    let mut exchanges = Vec::new();
    while exchanges.len() < EXCHANGE_COUNT && SystemTime::now() < deadline {
        let mut datagram: Datagram = [read_unix_micros(), 0].map(i64::to_be_bytes);
        _ = socket.send(datagram.as_flattened()).await;
        let request_time = datagram[0];
        while let Ok(Ok(_)) = timeout(REPLY_TIMEOUT, socket.recv(datagram.as_flattened_mut())).await {
            if datagram[0] == request_time {
                let ([sent, answered], received) = (datagram.map(i64::from_be_bytes), read_unix_micros());
                exchanges.push((received - sent, sent.midpoint(received).saturating_sub(answered)));
                break;
            }
        }
        sleep(EXCHANGE_INTERVAL).await;
    }
    Ok(exchanges.into_iter().min().map(|(_, offset)| offset))
}

fn read_unix_micros() -> i64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as i64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn measures_a_positive_offset_from_a_reference_that_is_behind() -> Result<()> {
        const HOUR_MICROS: i64 = 3_600_000_000;
        let socket = UdpSocket::bind("127.0.0.1:0").await?;
        let address = socket.local_addr()?;
        tokio::spawn(async move {
            let mut datagram = Datagram::default();
            while let Ok((_, requester)) = socket.recv_from(datagram.as_flattened_mut()).await {
                datagram[1] = (read_unix_micros() - HOUR_MICROS).to_be_bytes();
                _ = socket.send_to(datagram.as_flattened(), requester).await;
            }
        });
        let offset = measure_clock_offset(address, SystemTime::now() + Duration::from_secs(60)).await?;
        assert!(offset.is_some_and(|offset| (offset - HOUR_MICROS).abs() < 1_000_000), "{offset:?}");
        Ok(())
    }
}
