//! Socket I/O during a handshake.
//!
//! No read crosses a record boundary, so messages that follow the handshake stay in the socket
//! until the lane reads them.

use std::io::{self, ErrorKind, Read};

use mio::net::TcpStream;

use crate::record::{HEADER_BYTES, decode_record_length};
use crate::socket::{CountingStream, check_ready};
use crate::statistics::LaneCounters;

pub(super) struct HandshakeStream {
    pub socket: TcpStream,
    /// Added to the lane's counters at the end, since the lane is unknown at first.
    pub counters: LaneCounters,
    /// Unread bytes of the current record.
    remaining_bytes: usize,
}

impl HandshakeStream {
    pub fn new(socket: TcpStream) -> Self {
        Self {
            socket,
            counters: LaneCounters::default(),
            remaining_bytes: 0,
        }
    }

    fn get_counting_stream(&self) -> CountingStream<'_> {
        CountingStream {
            stream: &self.socket,
            counters: &self.counters,
        }
    }

    /// Lets `read` consume bytes of the current record, and returns whether there were any. The end
    /// of the stream is an error.
    pub fn read_record(
        &mut self,
        read: impl FnOnce(&mut dyn Read) -> io::Result<usize>,
    ) -> io::Result<bool> {
        if self.remaining_bytes == 0 {
            let mut header = [0; HEADER_BYTES];
            match check_ready(self.socket.peek(&mut header))? {
                Some(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Some(HEADER_BYTES) => self.remaining_bytes = decode_record_length(&header),
                _ => return Ok(false),
            }
        }
        match check_ready(read(
            &mut self.get_counting_stream().take(self.remaining_bytes as u64),
        ))? {
            None => Ok(false),
            Some(0) => Err(ErrorKind::UnexpectedEof.into()),
            Some(count) => {
                self.remaining_bytes -= count;
                Ok(true)
            }
        }
    }

    /// Writes the records that `tls` has buffered, and returns whether the socket took them all.
    pub fn flush_records(&self, tls: &mut rustls::Connection) -> io::Result<bool> {
        while tls.wants_write() {
            match check_ready(tls.write_tls(&mut self.get_counting_stream()))? {
                None => return Ok(false),
                Some(0) => return Err(ErrorKind::WriteZero.into()),
                Some(_) => {}
            }
        }
        Ok(true)
    }
}
