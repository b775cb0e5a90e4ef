package dev.pmesh.tidewell.platform;

import dev.pmesh.checker.Provenance;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;

/** The mesh's view of one unit of work: a zone, or in the baseline nothing. */
public interface Unit {
  /** Runs code as part of this work, on the calling thread. */
  <T> T call(Callable<T> code) throws Exception;

  /** As {@link #call}, with more categories that the work itself does not take on. */
  void callAdding(List<String> categories, Callable<?> code) throws Exception;

  /**
   * Labels a member's request as it enters, and checks it against the service.
   *
   * @return null if it may enter, and otherwise the block or refusal, once that may be known
   */
  @Nullable CompletionStage<? extends Throwable> tryAdmit(List<String> categories, String route);

  /** Says whose request it is. Call it before {@link #tryAdmit}. */
  default void belongTo(int member) {}

  CompletableFuture<Unit> declassify(String declassifier);

  /** The enforcer's incarnation and the zone's id, by which the audit knows this work. */
  String id();

  /** Whether this is the baseline, which has no labels. */
  boolean isPlain();

  /** The categories that the mesh believes the work holds, for the checker to compare. */
  Provenance label();
}
