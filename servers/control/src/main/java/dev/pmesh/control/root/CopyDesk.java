package dev.pmesh.control.root;

import com.google.common.base.Ascii;
import com.google.common.base.Throwables;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.pmesh.audit.copies.CopyFinder;
import dev.pmesh.audit.copies.CopyFinder.Found;
import dev.pmesh.audit.copies.Debt;
import dev.pmesh.audit.report.CopiesView;
import dev.pmesh.control.ledger.History;
import dev.pmesh.control.ledger.Ledger;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.internal.review.Growth;
import dev.pmesh.protocol.wire.EarlierCopies;
import dev.pmesh.protocol.wire.NewVersion;
import dev.pmesh.protocol.wire.ObservedReport;
import dev.pmesh.protocol.wire.ObservedRequest;
import dev.pmesh.protocol.wire.Waiver;
import io.grpc.Status;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;

/**
 * Sees that earlier copies are labelled or waived when a source gains a category: once before the
 * commit, and again after the fence, since copies are made until then. A version that fails the
 * second look stays unsettled, and no later one is acknowledged while its copies are open. Copies
 * in memory are labelled by the commit itself, for the processes that run by then.
 */
final class CopyDesk implements Closeable {
  /** These two end before the caller gives up on this root. It asks again, and finds the search. */
  private static final Duration IN_COMMIT = Duration.ofSeconds(4);

  private static final Duration IN_FENCE = Duration.ofSeconds(1);
  private static final Duration IN_PREVIEW = Duration.ofMinutes(2);
  private static final int MAX_LIST_CHARS = 1_500;
  private static final String CURE =
      "Give each store the category in the policy's sources, or have its owner run 'pmesh policy"
          + " waive'. 'pmesh policy diff' lists them all.";

  private final Consensus consensus;
  private final RollCall rollCall;
  private final Cache<String, Future<Found>> searches =
      CacheBuilder.newBuilder().expireAfterWrite(Duration.ofMinutes(5)).maximumSize(16).build();

  /** One at a time, as each holds all flows in the heap that leases share. */
  private final ExecutorService searcher =
      Executors.newSingleThreadExecutor(
          new ThreadFactoryBuilder().setDaemon(true).setNameFormat("pmesh-copies").build());

  CopyDesk(Consensus consensus, RollCall rollCall) {
    this.consensus = consensus;
    this.rollCall = rollCall;
  }

  /** The copies of a change's sources, and of those that earlier changes left unsettled. */
  EarlierCopies preview(Ledger ledger, Proposal proposal) throws IOException {
    if (!proposal.growsSources() && ledger.unsettled(proposal.current().version()).isEmpty()) {
      return EarlierCopies.getDefaultInstance();
    }
    return await(searcher.submit(() -> find(ledger, proposal)), IN_PREVIEW)
        .orElseThrow(CopyDesk::unfinished)
        .copies();
  }

  /**
   * Rejects a change that leaves a copy open, and otherwise gives the services whose memory it must
   * label. Of the changes that add to no source, only one that changes no rule waits for a search:
   * that is how an unsettled version is applied again.
   */
  Map<Label, List<String>> admit(long requestId, Ledger ledger, Proposal proposal)
      throws IOException {
    boolean grows = proposal.growsSources();
    if (!grows
        && (ledger.unsettled(proposal.current().version()).isEmpty() || proposal.changesRules())) {
      return Map.of();
    }
    Found found =
        search(requestId + proposal.digest(), IN_COMMIT, () -> find(ledger, proposal))
            .orElseThrow(CopyDesk::unfinished);
    if (grows) {
      requireNoneOpen(
          found.copies(), "a source gains a category, and earlier copies would not have it");
    }
    return found.outdated();
  }

  /** It reads all flows of a span too, and so takes its turn with the searches. */
  ObservedReport observed(ObservedRequest span) throws IOException {
    return await(searcher.submit(() -> rollCall.observed(span)), IN_PREVIEW)
        .orElseThrow(
            Status.OUT_OF_RANGE.withDescription(
                    "the audit of that time takes too long to read; ask for a shorter one")
                ::asRuntimeException);
  }

  /** Tells the admin what labelling their memory does to those services. */
  static List<String> notes(Policy next, Map<Label, List<String>> outdated) {
    return outdated.entrySet().stream()
        .map(
            some ->
                "Restart these services. Until then, all that their processes send carries %s: %s"
                    .formatted(
                        CopyFinder.category(next, some.getKey()),
                        listed(some.getValue().stream().distinct().sorted().toList())))
        .toList();
  }

  /** Call it once a version is fenced. False means that it is still looking, and throws if open. */
  boolean settle(Ledger ledger, long version) throws IOException {
    if (ledger.unsettled(version).isEmpty()) {
      return true;
    }
    Optional<Found> copies =
        search(
            "fence " + version,
            IN_FENCE,
            () -> {
              Policy policy = ledger.history().policy(version);
              return find(ledger, policy, policy, List.of(), new ArrayList<>());
            });
    if (copies.isEmpty()) {
      return false;
    }
    requireNoneOpen(
        copies.get().copies(),
        "version "
            + version
            + " is in force, but copies that were made before its sources' labels"
            + " took effect do not have them; settle these, and apply again");
    List<String> holders = CopiesView.of(copies.get().copies()).toRestart();
    if (!holders.isEmpty()) {
      throw Status.FAILED_PRECONDITION
          .withDescription(
              "version %d is in force, but these services may still hold data that lacks what its source has gained: %s\nA process began, or got the data, during the change. Apply the same text again."
                  .formatted(version, listed(holders)))
          .asRuntimeException();
    }
    consensus.write(Ledger.command().setSettled(version));
    return true;
  }

  @Override
  public void close() {
    searcher.shutdownNow();
  }

  private Found find(Ledger ledger, Proposal proposal) throws IOException {
    List<Waiver> waivers = ledger.waivers(proposal.digest());
    List<Debt> own = new ArrayList<>(List.of(new Debt(proposal.growth(), waivers)));
    return find(ledger, proposal.current(), proposal.next(), waivers, own);
  }

  /** Adds the debts of the unsettled versions up to {@code current}, and looks for all copies. */
  private Found find(
      Ledger ledger, Policy current, Policy next, List<Waiver> pending, List<Debt> debts)
      throws IOException {
    History history = ledger.history();
    List<NewVersion> unsettled = ledger.unsettled(current.version());
    Policy before = unsettled.isEmpty() ? current : history.policy(unsettled.get(0).getReplaces());
    for (int i = 0; i < unsettled.size(); i++) {
      Policy after = before.applyDelta(unsettled.get(i).getDelta().toByteArray());
      List<Waiver> waivers = new ArrayList<>(pending);
      unsettled.stream().skip(i).forEach(later -> waivers.addAll(later.getInfo().getWaiversList()));
      debts.add(new Debt(Growth.between(before, after), waivers));
      before = after;
    }
    return CopyFinder.find(
        debts, current, next, rollCall.take(), history.policies(current.version()));
  }

  private Optional<Found> search(String key, Duration patience, Callable<Found> work)
      throws IOException {
    Future<Found> search = searches.asMap().computeIfAbsent(key, k -> searcher.submit(work));
    boolean over = true;
    try {
      Optional<Found> copies = await(search, patience);
      over = copies.isPresent();
      return copies;
    } finally {
      if (over) {
        searches.invalidate(key);
      }
    }
  }

  private static <T> Optional<T> await(Future<T> search, Duration patience) throws IOException {
    try {
      return Optional.ofNullable(Uninterruptibles.getUninterruptibly(search, patience));
    } catch (TimeoutException e) {
      return Optional.empty();
    } catch (ExecutionException e) {
      Throwables.throwIfUnchecked(Objects.requireNonNull(e.getCause()));
      throw new IOException(e.getCause().getMessage(), e);
    }
  }

  static String listed(List<String> names) {
    return Ascii.truncate(String.join(", ", names), MAX_LIST_CHARS, " ...");
  }

  private static IOException unfinished() {
    return new IOException("still looking for earlier copies in the recorded flows");
  }

  private static void requireNoneOpen(EarlierCopies copies, String problem) {
    CopiesView view = CopiesView.of(copies);
    if (view.open() > 0) {
      String list =
          view.stores().stream()
              .filter(some -> !some.open().isEmpty())
              .map(
                  some ->
                      "\n  %s%s: %s"
                          .formatted(
                              String.join(", ", some.open()),
                              some.path().isEmpty() ? ", as the recorded flows have gaps" : "",
                              String.join(", ", some.names())))
              .collect(Collectors.joining());
      throw Status.FAILED_PRECONDITION
          .withDescription(
              problem + ":" + Ascii.truncate(list, MAX_LIST_CHARS, " ...") + "\n" + CURE)
          .asRuntimeException();
    }
  }
}
