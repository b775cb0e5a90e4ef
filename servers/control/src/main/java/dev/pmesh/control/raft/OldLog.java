package dev.pmesh.control.raft;

import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.exceptions.ChecksumException;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The entries that can be read from an earlier incarnation's segments.
 *
 * @param sound false if damage may hide entries at the end, which may have been confirmed
 */
record OldLog(List<LogEntryProto> entries, boolean sound) {
  private static final Logger LOG = LoggerFactory.getLogger(OldLog.class);

  static OldLog read(Path folder) throws IOException {
    List<LogSegmentPath> segments =
        RootDisk.list(folder).stream()
            .map(LogSegmentPath::matchLogSegment)
            .filter(Objects::nonNull)
            .sorted(Comparator.comparing(LogSegmentPath::getStartEnd))
            .toList();
    List<LogEntryProto> entries = new ArrayList<>();
    boolean sound = true;
    for (LogSegmentPath segment : segments) {
      try {
        LogSegment.readSegmentFile(
            segment.getPath().toFile(),
            segment.getStartEnd(),
            Replica.MAX_ENTRY,
            CorruptionPolicy.EXCEPTION,
            null,
            entries::add);
        // Damage in an earlier segment shows as a gap, if it matters at all.
        sound = true;
      } catch (IOException e) {
        LOG.warn("{} cannot be read to its end: {}", segment.getPath(), e.toString());
        sound = e instanceof ChecksumException bad && isLast(segment.getPath(), bad.getPos());
      }
    }
    return new OldLog(entries, sound);
  }

  /**
   * Whether only padding follows an entry, as it does a write that a crash has torn. An entry is a
   * length, that many bytes and a checksum.
   */
  private static boolean isLast(Path segment, long entry) throws IOException {
    byte[] bytes = Files.readAllBytes(segment);
    CodedInputStream in = CodedInputStream.newInstance(bytes);
    in.skipRawBytes(Math.toIntExact(entry));
    in.skipRawBytes(in.readRawVarint32() + Integer.BYTES);
    return IntStream.range(in.getTotalBytesRead(), bytes.length).allMatch(i -> bytes[i] == 0);
  }
}
