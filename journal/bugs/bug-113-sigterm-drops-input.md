# 113: SIGTERM dropped lines that were already written

- **Found by** an independent model tester (clients and gateway).
- **Symptom.** A producer wrote its lines, closed the pipe and sent SIGTERM. 13 of 20 `pub --json` processes lost up to 853 lines, with status 0 and `finished`.
- **Cause.** The signal ended the tracks while the pipe and the reader's buffer still held lines.
- **Fix.** The signal now stops the reader, which first reads the bytes that are in the pipe or socket by then. A line that the stop cuts is dropped. The rest of a regular file is not read.
- **Cost.** The tracks end after those bytes have been accepted, which on a slow uplink is later.
- **Test.** `input::signal_publishes_the_whole_lines_that_were_written_before_it`.
  Before, it got 1 of 1,000 frames.
