package dev.pmesh.protocol.internal.lease;

import com.google.protobuf.ByteString;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.protocol.wire.Directory;
import dev.pmesh.protocol.wire.Grant;
import dev.pmesh.protocol.wire.LeaseNotice;
import dev.pmesh.protocol.wire.LeaseRequest;
import dev.pmesh.protocol.wire.Position;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/** A root as the grantor to wardens. It grants only between {@link #serve} and {@link #stop}. */
public final class Root extends Grantor {
  private final LongSupplier clock;
  private final LongConsumer onClear;
  private boolean serving;
  private long incarnation;
  private long lineage;
  private long stretch;
  private ByteString sealKey = ByteString.EMPTY;
  private long quietUntil;
  private long announced;
  private long reservesClear = Long.MAX_VALUE;

  /** {@code onClear} hears of each change of {@link #clear}. */
  public Root(LongSupplier clock, LongConsumer onClear) {
    super(clock);
    this.clock = clock;
    this.onClear = onClear;
  }

  /**
   * Rule 8: no reserve allows anything older than this version. Call it before {@link #applied}.
   */
  public void reservesClear(long version) {
    reservesClear = version;
    progress();
  }

  /** Call it before {@link #applied} and {@link #suspend}. */
  public void sealWith(ByteString key) {
    sealKey = key;
  }

  /** Takes in what Raft has applied. */
  public void applied(long lineage, Policy policy, Directory directory) {
    this.lineage = lineage;
    announce(directory);
    if (policy.edition() > version()) {
      stretch = directory.getStretches().getCurrent();
    }
    install(policy);
    topUp();
    progress();
  }

  /** Stops granting, and tells holders only where the nodes are: the policy may be an old one. */
  public void suspend(long lineage, Directory directory) {
    this.lineage = lineage;
    stop();
    announce(directory);
  }

  /**
   * Starts granting, once {@link Membership} says so and {@link #applied} is up to date.
   *
   * @param earlierTermNanos the longest term that an earlier incarnation can have granted
   */
  public void serve(long incarnation, long earlierTermNanos) {
    this.incarnation = incarnation;
    serving = true;
    quietUntil = clock.getAsLong() + Drift.lengthen(earlierTermNanos);
    topUp();
    progress();
  }

  public void stop() {
    serving = false;
    progress();
  }

  @Override
  public long clear() {
    long onRecord = Math.min(super.clear(), reservesClear);
    // Rule 7: the grants of earlier incarnations are on no record, so they have to run out first.
    return serving && clock.getAsLong() - quietUntil >= 0 ? onRecord : 0;
  }

  @Override
  Grant.Builder offer() {
    long term = TimeUnit.MILLISECONDS.toNanos(directory().getTermMillis());
    return Grant.newBuilder()
        .setGrantor(incarnation)
        .setRoster(directory().getRoster())
        .setDurationNanos(serving && version() > 0 ? term : 0);
  }

  /** Its holders are control nodes. */
  @Override
  boolean isProved(Position position, long seal) {
    return true;
  }

  @Override
  Position below(LeaseRequest request) {
    return request.getStray();
  }

  @Override
  LeaseNotice.Builder withSeal(LeaseNotice.Builder notice) {
    return notice.hasDirectory() ? notice.setSealKey(sealKey) : notice;
  }

  @Override
  Role holders() {
    return Role.CONTROL;
  }

  @Override
  long lineage() {
    return lineage;
  }

  @Override
  long stretch() {
    return stretch;
  }

  @Override
  void progress() {
    long clear = clear();
    if (clear != announced) {
      announced = clear;
      onClear.accept(clear);
    }
  }
}
