package dev.pmesh.promisecheck.run;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.pmesh.promisecheck.history.Event;
import dev.pmesh.promisecheck.history.Event.Hop;
import dev.pmesh.promisecheck.history.Event.Kind;
import dev.pmesh.promisecheck.history.Payload;
import dev.pmesh.promisecheck.history.Recorder;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Watches a sink's file from outside its writer, so it knows when the system got each line. */
record SinkWatcher(Hop hop, String destination, Recorder recorder) {
  private static final Pattern PAYLOAD = Pattern.compile("\\d+:\\d+:\\d{16}");
  private static final Pattern AUDIT_ID = Pattern.compile("pmesh why ([^']+)'");

  void watch(Path file) throws IOException, InterruptedException {
    try (RandomAccessFile sink = new RandomAccessFile(file.toFile(), "rw");
        RandomAccessFile mark = new RandomAccessFile(file + ".offset", "rw")) {
      long offset = mark.length() == 0 ? 0 : mark.readLong();
      long absentAt = 0;
      while (true) {
        long looked = Event.now();
        byte[] fresh = new byte[(int) (sink.length() - offset)];
        sink.seek(offset);
        sink.readFully(fresh);
        String text = new String(fresh, US_ASCII);
        int whole = text.lastIndexOf('\n') + 1;
        read(text.substring(0, whole), absentAt);
        if (whole > 0) {
          offset += whole;
          mark.seek(0);
          mark.writeLong(offset);
        }
        absentAt = whole == fresh.length ? looked : absentAt;
        Thread.sleep(1);
      }
    }
  }

  private void read(String lines, long absentAt) {
    // A file's lines are payloads and nothing else, so a garbled one fails the run.
    Stream<String> payloads =
        hop == Hop.FILE || hop == Hop.EXPORT
            ? lines.lines()
            : PAYLOAD.matcher(lines).results().map(MatchResult::group);
    for (Payload data : payloads.map(Payload::parse).toList()) {
      recorder.add(Kind.DELIVERED, hop, destination, data, Math.max(absentAt, data.sent()), "");
    }
    for (Matcher found = AUDIT_ID.matcher(lines); found.find(); ) {
      // The line says neither what was withheld nor when that was decided.
      recorder.add(Kind.BLOCKED, hop, destination, new Payload(0, 0, 0), absentAt, found.group(1));
    }
  }
}
