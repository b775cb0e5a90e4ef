package dev.pmesh.protocol.internal.lease;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.pmesh.protocol.wire.LeaseNotice;
import dev.pmesh.protocol.wire.SignedNotice;
import dev.pmesh.protocol.wire.SliceRequest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The signed directory and the last signed updates that an enforcer has had, to hand over. */
final class KeptNotices {
  static final int MOST_BYTES = 1 << 20;
  private static final int MOST_UPDATES = 128;

  /** Two wardens may reach an edition by different steps. */
  private record Step(long edition, long base) {}

  private final NavigableMap<Step, SignedNotice> updates =
      new TreeMap<>(Comparator.comparingLong(Step::edition).thenComparingLong(Step::base));
  private int bytes;
  private @Nullable SignedNotice directory;
  private long revision;
  private long stretch;

  /** What it says, whoever has signed it. Nothing, if it is malformed. */
  static LeaseNotice open(SignedNotice signed) {
    try {
      return LeaseNotice.parseFrom(signed.getNotice());
    } catch (InvalidProtocolBufferException e) {
      return LeaseNotice.getDefaultInstance();
    }
  }

  void keep(SignedNotice signed, LeaseNotice notice) {
    if (notice.getDirectory().getRevision() > revision) {
      directory = signed;
      revision = notice.getDirectory().getRevision();
      stretch = notice.getDirectory().getStretches().getCurrent();
    }
    Step step = new Step(notice.getUpdate().getVersion(), notice.getUpdate().getBase());
    if (notice.hasUpdate() && !updates.containsKey(step)) {
      updates.put(step, signed);
      bytes += signed.getSerializedSize();
      while (bytes > MOST_BYTES || updates.size() > MOST_UPDATES) {
        bytes -= updates.pollFirstEntry().getValue().getSerializedSize();
      }
    }
  }

  /** Whether it has an update that leads to this edition. A hint leads nowhere. */
  boolean leadsTo(long edition) {
    return !updates.subMap(new Step(edition, 0), new Step(edition, edition)).isEmpty();
  }

  /** What brings the asker up to date. As from a warden, no edition goes ahead of its directory. */
  List<SignedNotice> lackedBy(SliceRequest asker) {
    List<SignedNotice> lacked =
        new ArrayList<>(updates.tailMap(new Step(asker.getHeld(), Long.MAX_VALUE)).values());
    // Otherwise it would bring at most an announcement, which ends the asker's copies.
    boolean needsDirectory = !lacked.isEmpty() || asker.getStretch() != stretch;
    if (needsDirectory && directory != null && revision > asker.getRevision()) {
      lacked.add(0, directory);
    }
    return lacked;
  }
}
