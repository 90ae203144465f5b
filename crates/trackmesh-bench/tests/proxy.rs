//! The fault proxy, between two sockets that the test owns. Times are lower bounds only.

use std::time::{Duration, Instant};

use anyhow::Result;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;
use trackmesh_bench::proxy::{LinkConditions, LinkProxy};

const SILENCE_DURATION: Duration = Duration::from_millis(200);

struct Fixture {
    listener: TcpListener,
    proxy: LinkProxy,
    dialler: TcpStream,
    target: TcpStream,
}

async fn connect_through_proxy(conditions: LinkConditions) -> Result<Fixture> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let proxy = LinkProxy::start(listener.local_addr()?, conditions)?;
    let dialler = TcpStream::connect(proxy.address()).await?;
    let (target, _) = listener.accept().await?;
    Ok(Fixture { listener, proxy, dialler, target })
}

/// Sends `byte_count` bytes and the end of the stream, checks them, and returns the elapsed time.
async fn time_transfer(
    sender: &mut TcpStream,
    receiver: &mut TcpStream,
    byte_count: usize,
) -> Result<Duration> {
    let expected: Vec<u8> = (0..byte_count).map(|index| (index % 251) as u8).collect();
    let mut actual = Vec::new();
    let start_time = Instant::now();
    let send_bytes = async {
        sender.write_all(&expected).await?;
        sender.shutdown().await
    };
    tokio::try_join!(send_bytes, receiver.read_to_end(&mut actual))?;
    assert!(actual == expected, "received {} bytes, sent {byte_count}", actual.len());
    Ok(start_time.elapsed())
}

#[tokio::test]
async fn delays_each_direction_by_half_the_round_trip_time() -> Result<()> {
    let conditions = LinkConditions { round_trip_time: Duration::from_millis(120), bytes_per_second: None };
    let mut link = connect_through_proxy(conditions).await?;
    assert!(time_transfer(&mut link.dialler, &mut link.target, 1).await? >= Duration::from_millis(60));
    assert!(time_transfer(&mut link.target, &mut link.dialler, 1 << 20).await? >= Duration::from_millis(60));
    Ok(())
}

#[tokio::test]
async fn limits_the_rate_of_each_direction() -> Result<()> {
    let conditions = LinkConditions { bytes_per_second: Some(1e6), ..LinkConditions::default() };
    let mut link = connect_through_proxy(conditions).await?;
    assert!(time_transfer(&mut link.dialler, &mut link.target, 300_000).await? >= Duration::from_millis(299));
    assert!(time_transfer(&mut link.target, &mut link.dialler, 300_000).await? >= Duration::from_millis(299));
    Ok(())
}

#[tokio::test]
async fn holds_data_closes_and_new_connections_until_the_link_heals() -> Result<()> {
    let mut link = connect_through_proxy(LinkConditions::default()).await?;
    link.proxy.set_cut(true);
    link.target.write_u8(1).await?;
    link.dialler.shutdown().await?;
    let mut second_dialler = TcpStream::connect(link.proxy.address()).await?;
    second_dialler.write_u8(2).await?;

    assert!(timeout(SILENCE_DURATION, link.dialler.read_u8()).await.is_err());
    assert!(timeout(SILENCE_DURATION, link.target.read_u8()).await.is_err());
    assert!(timeout(SILENCE_DURATION, link.listener.accept()).await.is_err());

    link.proxy.set_cut(false);
    assert_eq!(link.dialler.read_u8().await?, 1);
    assert_eq!(link.target.read(&mut [0]).await?, 0);
    assert_eq!(link.listener.accept().await?.0.read_u8().await?, 2);
    Ok(())
}

#[tokio::test]
async fn closes_connections_when_dropped() -> Result<()> {
    let mut link = connect_through_proxy(LinkConditions::default()).await?;
    drop(link.proxy);
    assert_eq!(link.dialler.read(&mut [0]).await?, 0);
    assert_eq!(link.target.read(&mut [0]).await?, 0);
    Ok(())
}
