package dev.pmesh.control.ledger;

import dev.pmesh.policy.Policy;
import dev.pmesh.policy.internal.review.Gist;
import dev.pmesh.protocol.Format;
import dev.pmesh.protocol.internal.lease.FormatsInUse;
import dev.pmesh.protocol.wire.Approval;
import dev.pmesh.protocol.wire.Directory;
import dev.pmesh.protocol.wire.Waiver;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The approvals and waivers that no version has used yet. Each holds for its exact change to the
 * current version. An approval with a {@link Gist} also holds for any change with that gist, for a
 * week or until a version edits one of its rules.
 */
public final class PendingApprovals {
  /** The version of the format {@code approvals} that has gists and withdrawals. */
  private static final int LASTING = 2;

  private static final long LIFE_MILLIS = Duration.ofDays(7).toMillis();
  private static final int KEPT = 1_000;

  private final Set<Approval> all;

  PendingApprovals(List<Approval> stored) {
    all = new LinkedHashSet<>(stored);
  }

  /** Whether all roots know gists and withdrawals. */
  public static boolean mayLast(Directory directory) {
    return FormatsInUse.mayWrite(directory.getFormats(), Format.APPROVALS, LASTING);
  }

  List<Approval> all() {
    return List.copyOf(all);
  }

  /** An empty gist matches nothing. */
  List<String> approvers(String digest, String gist, long nowMillis) {
    return all.stream()
        .filter(approval -> !approval.hasWaiver())
        .filter(
            approval ->
                approval.getDigest().equals(digest)
                    || (approval.getGist().equals(gist) && lasts(approval, nowMillis)))
        .map(Approval::getOwner)
        .distinct()
        .sorted()
        .toList();
  }

  List<Waiver> waivers(String digest) {
    return all.stream()
        .filter(approval -> approval.getDigest().equals(digest) && approval.hasWaiver())
        .map(Approval::getWaiver)
        .toList();
  }

  void add(Approval approval) {
    all.add(approval);
    if (all.size() > KEPT) {
      all.remove(all.iterator().next());
    }
  }

  void withdraw(String owner) {
    all.removeIf(approval -> !approval.hasWaiver() && approval.getOwner().equals(owner));
  }

  /** Keeps those that outlive a commit. Their digests name a change to the version before. */
  void pass(Policy before, Policy after, long nowMillis) {
    List<Approval> kept =
        all.stream()
            .filter(approval -> lasts(approval, nowMillis))
            .filter(approval -> !Gist.anyEdited(approval.getRulesList(), before, after))
            .map(approval -> approval.toBuilder().clearDigest().build())
            .toList();
    all.clear();
    all.addAll(kept);
  }

  void clear() {
    all.clear();
  }

  private static boolean lasts(Approval approval, long nowMillis) {
    return !approval.getGist().isEmpty()
        && Math.abs(nowMillis - approval.getGivenMillis()) < LIFE_MILLIS;
  }
}
