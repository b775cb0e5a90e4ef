package dev.pmesh.protocol.admin;

import com.google.protobuf.Empty;
import dev.pmesh.policy.Choice;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.internal.lease.PolicyShelf;
import dev.pmesh.protocol.internal.link.Failover;
import dev.pmesh.protocol.internal.link.FenceTurns;
import dev.pmesh.protocol.internal.link.StampedChoices;
import dev.pmesh.protocol.wire.ChoiceBatch;
import dev.pmesh.protocol.wire.ConsentsGrpc;
import dev.pmesh.protocol.wire.Edition;
import dev.pmesh.protocol.wire.FenceProgress;
import dev.pmesh.protocol.wire.MemberQuery;
import dev.pmesh.protocol.wire.MemberReport;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Changes and shows members' choices. Any number of threads may use it, and their changes share
 * commits and fences. It fails as an {@link AdminClient} does.
 */
public final class ConsentClient {
  private static final Duration QUICK = Duration.ofMillis(2_500);
  private static final Duration COMMIT = Duration.ofSeconds(10);
  private static final Duration WHOLE_AUDIT = Duration.ofMinutes(2);

  private final Failover roots;
  private final Duration patience;
  private final Duration forFences;
  private final FenceTurns turns = new FenceTurns();

  /** For an enforcer's link. Others call {@link AdminClient#consent}. */
  public ConsentClient(Failover roots, Duration patience, Duration forFences) {
    this.roots = roots;
    this.patience = patience;
    this.forFences = forFences;
  }

  /** Commits choices in their order, and returns once every enforcer obeys them. */
  public void apply(List<Choice> choices) {
    fence(commit(choices), progress -> {});
  }

  /**
   * Makes choices durable, and gives the edition to {@link #fence}. After a failure some may stand,
   * and it is safe to commit all again.
   */
  public long commit(List<Choice> choices) {
    long edition = 0;
    Map<List<?>, Choice> together = new LinkedHashMap<>();
    Set<Long> erased = new HashSet<>();
    for (Choice choice : choices) {
      // Under one stamp, an erasure would outrank the grant that follows it.
      if (together.size() == StampedChoices.LARGEST_BATCH
          || (choice.action() == Choice.Action.GRANT && erased.contains(choice.member()))) {
        edition = commitTogether(new ArrayList<>(together.values()));
        together.clear();
        erased.clear();
      }
      together.put(List.of(choice.member(), choice.purpose()), choice);
      if (choice.action() == Choice.Action.ERASE) {
        erased.add(choice.member());
      }
    }
    return together.isEmpty() ? edition : commitTogether(new ArrayList<>(together.values()));
  }

  private long commitTogether(List<Choice> choices) {
    long end = System.nanoTime() + patience.toNanos();
    while (true) {
      // Hedged, which also turns the calls that follow away from a frozen root.
      long stamp =
          roots
              .callAny(
                  QUICK,
                  patience,
                  (root, deadline) ->
                      ConsentsGrpc.newFutureStub(root)
                          .withDeadline(deadline)
                          .stamp(Empty.getDefaultInstance()))
              .getNumber();
      ChoiceBatch.Builder batch = ChoiceBatch.newBuilder();
      choices.forEach(choice -> batch.addChoices(StampedChoices.of(choice, stamp)));
      try {
        return call(COMMIT, root -> root.change(batch.build())).getNumber();
      } catch (StatusRuntimeException e) {
        if (e.getStatus().getCode() != Status.Code.ABORTED || System.nanoTime() - end > 0) {
          throw e;
        }
      }
    }
  }

  /** Returns once no enforcer can go by older choices, telling meanwhile whom it waits for. */
  public void fence(long edition, Consumer<FenceProgress> progress) {
    long end = System.nanoTime() + forFences.toNanos();
    do {
      if (turns.await(edition, oldest -> watch(oldest, progress))) {
        return;
      }
    } while (System.nanoTime() - end < 0);
    throw Status.DEADLINE_EXCEEDED
        .withDescription("the change is committed, but not yet fenced")
        .asRuntimeException();
  }

  private long watch(long edition, Consumer<FenceProgress> progress) {
    Edition wanted = Edition.newBuilder().setNumber(edition).build();
    FenceProgress step = call(QUICK, root -> root.fence(wanted));
    progress.accept(step);
    return step.getFenced() ? edition : 0;
  }

  /** A member's choices and their history, and if asked also where the member's data may be. */
  public MemberReport show(long member, boolean destinations) {
    var query = MemberQuery.newBuilder().setMember(member).setDestinations(destinations).build();
    return call(WHOLE_AUDIT, root -> root.show(query));
  }

  /** The current policy with all members' choices. */
  public Policy inForce() {
    return PolicyShelf.unpack(call(COMMIT, root -> root.inForce(Empty.getDefaultInstance())));
  }

  private <T> T call(Duration each, Function<ConsentsGrpc.ConsentsBlockingStub, T> call) {
    return roots.call(
        each,
        patience,
        (root, deadline) -> call.apply(ConsentsGrpc.newBlockingStub(root).withDeadline(deadline)));
  }
}
