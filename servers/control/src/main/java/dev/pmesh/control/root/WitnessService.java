package dev.pmesh.control.root;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.pmesh.control.ledger.Ledger;
import dev.pmesh.control.ledger.Suspension;
import dev.pmesh.control.rpc.FormatCheck;
import dev.pmesh.control.rpc.Replies;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.wire.DiskCount;
import dev.pmesh.protocol.wire.RecordedCount;
import dev.pmesh.protocol.wire.RegistryReply;
import dev.pmesh.protocol.wire.RegistryRequest;
import dev.pmesh.protocol.wire.WitnessGrpc;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a count for each store's disk in the registry. A disk that has seen more confirmed than the
 * roots have shows that they went back, and suspends them.
 */
final class WitnessService extends WitnessGrpc.WitnessImplBase {
  static final String DISKS = "disks/";

  private static final Logger LOG = LoggerFactory.getLogger(WitnessService.class);

  private final Consensus consensus;
  private final Credentials credentials;
  private final Duration longestTerm;
  private final BooleanSupplier stalled;

  WitnessService(
      Consensus consensus, Credentials credentials, Duration longestTerm, BooleanSupplier stalled) {
    this.stalled = stalled;
    this.credentials = credentials;
    this.consensus = consensus;
    this.longestTerm = longestTerm;
  }

  @Override
  public void compare(DiskCount disk, StreamObserver<RecordedCount> out) {
    Replies.one(
        out,
        () -> {
          if (stalled.getAsBoolean()) {
            // It could still pass the count on to the leader, and the store would never turn to
            // another.
            throw new IOException("this root's log does not follow, so it may lack revocations");
          }
          RevocationDesk.recall(disk.getRevoked(), consensus, credentials);
          RecordedCount.Builder reply = compare(disk).toBuilder();
          FormatCensus.hearStore(disk.getDisk(), FormatCheck.caller(), consensus);
          RevocationDesk.hear(disk, consensus).ifPresent(reply::setRevoked);
          return reply.build();
        });
  }

  private RecordedCount compare(DiskCount disk) throws IOException {
    Ledger.View local = consensus.local().orElseThrow(Consensus::notMember).view();
    if (disk.hasNext() && !local.suspended() && isOfThisLife(disk, local) && swap(disk)) {
      return reply(local).setCount(disk.getNext()).build();
    }
    Ledger ledger = consensus.read();
    Ledger.View view = ledger.view();
    RegistryReply kept =
        ledger.read(RegistryRequest.newBuilder().setKey(DISKS + disk.getDisk()).build());
    long count = number(kept);
    boolean wentBack =
        isOfThisLife(disk, view)
            ? disk.getConfirmed() > count
            : disk.getLineage() == view.lineage()
                && disk.getRestored() > view.directory().getRestored();
    if (wentBack && !view.suspended()) {
      LOG.error("The disk of {} shows that the roots have lost commits", disk.getDisk());
      consensus.write(
          Suspension.below(ledger.inForce().edition() + 1, disk.getRestored(), longestTerm));
      // A new version may have come first. The disk keeps its proof, and asks again.
      throw new IOException("the roots have gone back in time");
    }
    return reply(view)
        .setCount(count)
        .setOutdated(kept.getMayBeOutdated() || view.suspended())
        .build();
  }

  /** Whether the roots know of no loss since they confirmed the disk's count. */
  private static boolean isOfThisLife(DiskCount disk, Ledger.View view) {
    return disk.getLineage() == view.lineage()
        && disk.getRestored() == view.directory().getRestored();
  }

  private boolean swap(DiskCount disk) throws IOException {
    return consensus
        .registry(swap(DISKS + disk.getDisk(), disk.getConfirmed(), disk.getNext()))
        .getSwapped();
  }

  /** Replaces a number in the registry. Zero stands for none. */
  static RegistryRequest swap(String key, long expected, long next) {
    RegistryRequest.Builder request = RegistryRequest.newBuilder().setKey(key);
    request.getSwapBuilder().setValue(bytes(next));
    if (expected != 0) {
      request.getSwapBuilder().setExpected(bytes(expected));
    }
    return request.build();
  }

  static long number(RegistryReply kept) {
    return kept.hasValue() ? Longs.fromByteArray(kept.getValue().toByteArray()) : 0;
  }

  private static RecordedCount.Builder reply(Ledger.View view) {
    return RecordedCount.newBuilder()
        .setLineage(view.lineage())
        .setRestored(view.directory().getRestored())
        .setSuspended(view.suspended());
  }

  private static ByteString bytes(long count) {
    return ByteString.copyFrom(Longs.toByteArray(count));
  }
}
