//! Stdin that another thread can stop, without dropping what the producer has already written.

use std::io::{self, PipeReader, PipeWriter, Read};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{FileType, fstat};
use rustix::io::ioctl_fionread;

pub struct StoppableStdin {
    stop_pipe: PipeReader,
    /// After the stop, how many more bytes are read.
    remaining_bytes: Option<usize>,
}

impl StoppableStdin {
    /// Dropping the returned writer stops the input.
    pub fn open() -> io::Result<(Self, PipeWriter)> {
        let (stop_pipe, writer) = io::pipe()?;
        Ok((Self { stop_pipe, remaining_bytes: None }, writer))
    }
}

/// Returns the bytes that wait in a pipe, socket or terminal. The rest of a file is not lost by a stop.
fn count_buffered_bytes() -> io::Result<usize> {
    let is_file = FileType::from_raw_mode(fstat(io::stdin())?.st_mode) == FileType::RegularFile;
    Ok(if is_file { 0 } else { ioctl_fionread(io::stdin()).unwrap_or(0) as usize })
}

fn is_at_end() -> io::Result<bool> {
    let ready_count = poll(&mut [PollFd::new(&io::stdin(), PollFlags::IN)], Some(&Timespec::default()))?;
    Ok(ready_count > 0 && ioctl_fionread(io::stdin()).unwrap_or(0) == 0)
}

impl Read for StoppableStdin {
    /// Fails with `UnexpectedEof` where a stop cuts the input, because its last line may then be incomplete.
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let stdin = io::stdin();
        if self.remaining_bytes.is_none() {
            let mut descriptors =
                [PollFd::new(&self.stop_pipe, PollFlags::IN), PollFd::new(&stdin, PollFlags::IN)];
            poll(&mut descriptors, None)?;
            if descriptors[0].revents().is_empty() {
                return Ok(rustix::io::read(&stdin, buffer)?);
            }
        }
        let remaining_bytes = self.remaining_bytes.map_or_else(count_buffered_bytes, Ok)?;
        self.remaining_bytes = Some(remaining_bytes);
        if remaining_bytes == 0 {
            return if is_at_end()? { Ok(0) } else { Err(io::ErrorKind::UnexpectedEof.into()) };
        }
        let length = buffer.len().min(remaining_bytes);
        let byte_count = rustix::io::read(&stdin, &mut buffer[..length])?;
        self.remaining_bytes = Some(remaining_bytes - byte_count);
        Ok(byte_count)
    }
}
