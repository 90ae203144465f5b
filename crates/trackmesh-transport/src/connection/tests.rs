//! A connection's handling of a full socket, and the size of its batches.

use std::io::Read;
use std::net::{TcpListener, TcpStream};
use std::time::Duration;

use super::Connection;
use super::batch_size::BatchSize;

#[test]
fn batches_that_the_socket_refuses_in_part_arrive_intact() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    socket.set_nonblocking(true).unwrap();
    let (mut connection, mut peer) = (Connection::new(socket, None), listener.accept().unwrap().0);
    let output: Vec<u8> = (0..4_000_000_u32).flat_map(u32::to_le_bytes).collect();

    output.chunks(15_000_000).for_each(|batch| connection.write(batch));
    assert!(connection.is_blocked());
    let reader = std::thread::spawn(move || {
        let mut received = Vec::new();
        peer.read_to_end(&mut received).map(|_| received)
    });
    while connection.is_blocked() {
        connection.write(&[]);
        std::thread::yield_now();
    }
    drop(connection);

    assert!(reader.join().unwrap().unwrap() == output);
}

#[test]
fn batch_size_follows_the_link_rate() {
    let mut size = BatchSize::INITIAL;
    // The rate in Mbit/s, and the expected batch size and unsent limit in KiB.
    for (rate, expected) in [(1_000, (128, 256)), (100, (64, 16)), (1, (4, 16)), (10_000, (128, 256))] {
        for _ in 0..100 {
            size.handle_write(size.get_bytes(), Duration::from_micros(size.get_bytes() as u64 * 8 / rate));
        }
        assert_eq!((size.get_bytes() / 1024, size.get_max_unsent_bytes() / 1024), expected, "{rate} Mbit/s");
    }
}
