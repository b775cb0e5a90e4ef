package dev.pmesh.audit.query;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import dev.pmesh.protocol.Member;
import dev.pmesh.protocol.admin.KnownCells;
import dev.pmesh.protocol.audit.WardenChannels;
import dev.pmesh.protocol.audit.wire.AuditGrpc;
import dev.pmesh.protocol.audit.wire.AuditGrpc.AuditBlockingStub;
import dev.pmesh.protocol.tls.Credentials;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.MetadataUtils;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Puts a question to every warden of every cell, and notes which gave no answer. */
final class Wardens implements AutoCloseable {
  private static final String ROOTS = "a majority of the roots";
  private static final Completeness UNCONFIRMED =
      new Completeness(Map.of(ROOTS, "a new cell may be missing, or one that a restore has lost"));

  private final WardenChannels channels;
  private final Supplier<KnownCells> cells;
  private volatile Completeness spared = Completeness.FULL;
  private volatile List<String> behind = List.of();
  private final ExecutorService threads =
      Executors.newCachedThreadPool(
          new ThreadFactoryBuilder().setDaemon(true).setNameFormat("pmesh-audit-ask-%d").build());

  Wardens(Credentials credentials, Supplier<KnownCells> cells) {
    this.channels = new WardenChannels(credentials);
    this.cells = cells;
  }

  Completeness askAtOnce(Consumer<AuditBlockingStub> question) {
    return askAtOnce(question, Completeness.FULL);
  }

  /**
   * Does not wait again for the one warden that an earlier answer lacked, as the other two hold all
   * its confirmed records. If several were missing, all are asked.
   */
  Completeness askAtOnce(Consumer<AuditBlockingStub> question, Completeness earlier) {
    return ask(
        known(), question, threads, earlier.unreached().size() == 1 ? earlier : Completeness.FULL);
  }

  /** Asks no more of those who fail this question, if the others hold every confirmed record. */
  void spareThoseWhoFail(Consumer<AuditBlockingStub> question) {
    Completeness answer = askAtOnce(question);
    if (answer.hasAllOf(known().cells())) {
      spared = answer;
    }
  }

  /** Asks no more of those among them who fail this question. */
  void takeAsTheyAre(List<String> names, Consumer<AuditBlockingStub> question) {
    behind = names;
    Map<String, String> unreached = new ConcurrentHashMap<>();
    CompletableFuture.allOf(
            known().cells().stream()
                .flatMap(cell -> cell.wardens().stream())
                .filter(warden -> names.contains(warden.name()))
                .map(w -> CompletableFuture.runAsync(() -> askOne(w, question, unreached), threads))
                .toArray(CompletableFuture<?>[]::new))
        .join();
    spared = spared.and(new Completeness(unreached));
  }

  KnownCells known() {
    return cells.get();
  }

  Completeness askInTurn(KnownCells known, Consumer<AuditBlockingStub> question) {
    return ask(known, question, Runnable::run, Completeness.FULL);
  }

  private Completeness ask(
      KnownCells known,
      Consumer<AuditBlockingStub> question,
      Executor executor,
      Completeness earlier) {
    Completeness skipped = earlier.and(spared);
    List<Member> all = known.cells().stream().flatMap(cell -> cell.wardens().stream()).toList();
    Map<String, String> unreached = new ConcurrentHashMap<>(skipped.unreached());
    CompletableFuture<?>[] calls =
        all.stream()
            .filter(w -> !skipped.unreached().containsKey(w.name()))
            .map(w -> CompletableFuture.runAsync(() -> askOne(w, question, unreached), executor))
            .toArray(CompletableFuture<?>[]::new);
    try {
      CompletableFuture.allOf(calls).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
    Completeness completeness = new Completeness(unreached);
    if (all.stream().allMatch(warden -> unreached.containsKey(warden.name()))) {
      throw Status.UNAVAILABLE
          .withDescription(all.isEmpty() ? "no cell is known" : "the audit is " + completeness)
          .asRuntimeException();
    }
    return known.confirmed() ? completeness : completeness.and(UNCONFIRMED);
  }

  private void askOne(
      Member warden, Consumer<AuditBlockingStub> question, Map<String, String> unreached) {
    try {
      AuditBlockingStub stub = AuditGrpc.newBlockingStub(channels.to(warden));
      if (behind.contains(warden.name())) {
        Metadata headers = new Metadata();
        headers.put(AuditReader.AS_IT_IS, "yes");
        stub = stub.withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers));
      }
      question.accept(stub);
    } catch (StatusRuntimeException e) {
      Status status = e.getStatus();
      String cause =
          switch (status.getCode()) {
            case PERMISSION_DENIED, INVALID_ARGUMENT -> throw e;
            case DEADLINE_EXCEEDED -> "timed out";
            default ->
                status.getCause() != null
                    ? "cannot connect"
                    : Objects.requireNonNullElse(status.getDescription(), status.getCode().name());
          };
      unreached.put(warden.name(), cause);
    }
  }

  @Override
  public void close() {
    threads.shutdown();
    channels.close();
  }
}
