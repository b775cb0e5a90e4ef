package dev.pmesh.control.raft;

import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The entries that can be read from an earlier incarnation's segments. On disk an entry is a
 * length, that many bytes and a checksum, and zeros follow the last.
 *
 * @param reached the index up to which the log is known to have gone, whether that can be read or
 *     not; the largest number if damage hides its end
 */
record OldLog(List<LogEntryProto> entries, long reached) {
  private static final Logger LOG = LoggerFactory.getLogger(OldLog.class);

  /** An entry begins with its term and then its index, which are protobuf's first two fields. */
  private static final int TERM_TAG = 0x08;

  private static final int INDEX_TAG = 0x10;

  static OldLog read(Path folder) throws IOException {
    List<LogSegmentPath> segments =
        RootDisk.list(folder).stream()
            .map(LogSegmentPath::matchLogSegment)
            .filter(Objects::nonNull)
            .sorted(Comparator.comparing(LogSegmentPath::getStartEnd))
            .toList();
    List<LogEntryProto> entries = new ArrayList<>();
    long reached = 0;
    for (LogSegmentPath segment : segments) {
      List<LogEntryProto> read = readable(segment);
      entries.addAll(read);
      // The name is log_FIRST-LAST, or log_inprogress_FIRST. Ratis keeps the numbers to itself.
      String name = segment.getPath().toFile().getName();
      int dash = name.indexOf('-');
      if (dash >= 0) {
        reached = Math.max(reached, Long.parseLong(name.substring(dash + 1)));
      } else if (hidesEntries(Files.readAllBytes(segment.getPath()), read)) {
        reached = Long.MAX_VALUE;
      } else {
        long first = Long.parseLong(name.substring(name.lastIndexOf('_') + 1));
        reached = Math.max(reached, first + read.size() - 1);
      }
    }
    return new OldLog(entries, reached);
  }

  private static List<LogEntryProto> readable(LogSegmentPath segment) {
    List<LogEntryProto> read = new ArrayList<>();
    try {
      LogSegment.readSegmentFile(
          segment.getPath().toFile(),
          segment.getStartEnd(),
          Replica.MAX_ENTRY,
          CorruptionPolicy.EXCEPTION,
          null,
          read::add);
    } catch (IOException | IllegalStateException e) {
      LOG.warn("{} cannot be read to its end: {}", segment.getPath(), e.toString());
    }
    return read;
  }

  /**
   * Whether more follows what was read than one write that a crash has torn. Ratis cannot tell: it
   * takes a damaged length that points past the end of the file for a torn write.
   */
  private static boolean hidesEntries(byte[] bytes, List<LogEntryProto> read) {
    int stop = SegmentedRaftLogFormat.getHeaderLength();
    for (LogEntryProto entry : read) {
      stop += CodedOutputStream.computeMessageSizeNoTag(entry) + Integer.BYTES;
    }
    return IntStream.range(endOfEntry(bytes, stop), bytes.length).anyMatch(i -> bytes[i] != 0)
        || IntStream.range(stop, bytes.length).anyMatch(i -> isWholeEntry(bytes, i));
  }

  /** By its own length, or else where the file ends. */
  private static int endOfEntry(byte[] bytes, int start) {
    if (start >= bytes.length) {
      return bytes.length;
    }
    CodedInputStream in = CodedInputStream.newInstance(bytes, start, bytes.length - start);
    try {
      in.skipRawBytes(in.readRawVarint32());
      in.skipRawBytes(Integer.BYTES);
      return start + in.getTotalBytesRead();
    } catch (IOException cutShort) {
      return bytes.length;
    }
  }

  private static boolean isWholeEntry(byte[] bytes, int start) {
    if (bytes[start] == 0) {
      return false;
    }
    CodedInputStream in = CodedInputStream.newInstance(bytes, start, bytes.length - start);
    try {
      int length = in.readRawVarint32();
      long checksum = (long) start + in.getTotalBytesRead() + length;
      if (length <= 0 || checksum + Integer.BYTES > bytes.length || in.readRawByte() != TERM_TAG) {
        return false;
      }
      in.readRawVarint64();
      if (in.readRawByte() != INDEX_TAG) {
        return false;
      }
      CRC32C sum = new CRC32C();
      sum.update(bytes, start, (int) checksum - start);
      return (int) sum.getValue() == ByteBuffer.wrap(bytes).getInt((int) checksum);
    } catch (IOException noEntry) {
      return false;
    }
  }
}
