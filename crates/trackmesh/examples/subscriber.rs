//! Prints the frames of one match: `cargo run --example subscriber`.

use trackmesh::{ClientOptions, Event, Subscriber};

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut subscriber = Subscriber::connect(["127.0.0.1:4443"], ClientOptions::default()).await?;
    subscriber.add_prefix("/league/match-17".parse()?);
    loop {
        match subscriber.receive_event().await? {
            Event::Frame(frame) => println!("{}: {} bytes", frame.track, frame.payload.len()),
            event => println!("{event:?}"),
        }
    }
}
