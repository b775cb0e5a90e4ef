package dev.pmesh.control.root;

import com.google.common.base.Ascii;
import com.google.common.collect.Streams;
import com.google.common.hash.Hashing;
import dev.pmesh.control.ledger.History;
import dev.pmesh.control.ledger.Seeds;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.PolicyCompiler;
import dev.pmesh.policy.PolicyException;
import dev.pmesh.policy.Section;
import dev.pmesh.policy.internal.review.Approvals;
import dev.pmesh.policy.internal.review.Growth;
import dev.pmesh.policy.internal.review.StraySources;
import dev.pmesh.policy.internal.review.Warning;
import dev.pmesh.protocol.internal.link.Inventory;
import dev.pmesh.protocol.wire.Change;
import dev.pmesh.protocol.wire.Directory;
import io.grpc.Status;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** A valid change: the current policy, and the one that a text would turn it into. */
record Proposal(Policy current, Policy next, String yaml) {
  /** A status's description travels in a header. */
  private static final int MAX_REASON_CHARS = 2_000;

  private static final int LOST_CATEGORIES = 256;
  private static final int LOST_PURPOSES = 64;

  static Proposal of(Change change, Policy current, History history, PolicyCompiler compiler) {
    try {
      if (!change.hasRollbackTo()) {
        return new Proposal(current, compiler.next(current, change.getYaml()), change.getYaml());
      }
      String whole = compiler.rollBackText(current, textOf(change, history));
      return new Proposal(current, compiler.rollBack(current, whole), whole);
    } catch (PolicyException e) {
      throw Status.INVALID_ARGUMENT.withDescription(e.getMessage()).asRuntimeException();
    }
  }

  /** The text that a change gives, or that of the version which it goes back to. */
  static String textOf(Change change, History history) {
    if (!change.hasRollbackTo()) {
      return change.getYaml();
    }
    long target = change.getRollbackTo();
    return history
        .yaml(history.version(target))
        .orElseThrow(
            Status.NOT_FOUND.withDescription("the text of version " + target + " is gone")
                ::asRuntimeException);
  }

  /** Names exactly this change to exactly this version. */
  String digest() {
    return Hashing.sha256().hashBytes(next.deltaFrom(current)).toString();
  }

  /** The owners who must approve, with what each would agree to. */
  Map<String, List<String>> required() {
    return Approvals.required(current, next);
  }

  static void requireApproval(Map<String, List<String>> required, List<String> approvers) {
    List<String> missing =
        required.entrySet().stream()
            .filter(owner -> !approvers.contains(owner.getKey()))
            .map(owner -> "\n  " + owner.getKey() + ": " + String.join("; ", owner.getValue()))
            .toList();
    if (!missing.isEmpty()) {
      throw Status.PERMISSION_DENIED
          .withDescription(
              "this change loosens the policy, and these owners have not approved it:"
                  + Ascii.truncate(String.join("", missing), MAX_REASON_CHARS, " ..."))
          .asRuntimeException();
    }
  }

  /**
   * The next policy after a restore. Enforcers may hold lost versions, and stored labels may use
   * ids that those gave out, so neither the numbers nor the ids may be used again.
   */
  Policy pastLostVersions(Directory recalled) {
    long version = Seeds.pastAllLost(next.version());
    int categories = recalled.getResumedCategories() - current.rules().categories().names().size();
    int purposes = recalled.getResumedPurposes() - current.rules().purposes().names().size();
    return current
        .skip(
            version,
            Math.max(0, categories) + LOST_CATEGORIES,
            Math.max(0, purposes) + LOST_PURPOSES)
        .rollBack(yaml);
  }

  /** Rejects a new source that names nothing of what the registry lists. */
  void requireSourcesExist(Inventory inventory) {
    List<Warning> stray =
        StraySources.ofChange(current, next, inventory.stocks(), inventory.kinds());
    if (!stray.isEmpty()) {
      String all =
          stray.stream()
              .map(one -> "line " + one.line() + ": " + one.text())
              .collect(Collectors.joining("\n"));
      throw Status.INVALID_ARGUMENT
          .withDescription(Ascii.truncate(all, MAX_REASON_CHARS, " ...") + "\n" + StraySources.CURE)
          .asRuntimeException();
    }
  }

  boolean changesRules() {
    return !Streams.zip(
            current.rules().byKey().values().stream(),
            next.rules().byKey().values().stream(),
            Section::saysTheSameAs)
        .allMatch(same -> same);
  }

  Growth growth() {
    return Growth.between(current, next);
  }

  boolean growsSources() {
    return !growth().sources().isEmpty();
  }
}
