package dev.pmesh.tidewell.peer;

import com.google.errorprone.annotations.MustBeClosed;
import dev.pmesh.checker.Provenance;
import dev.pmesh.tidewell.platform.Unit;
import io.opentelemetry.context.Context;
import io.opentelemetry.context.ContextKey;
import io.opentelemetry.context.Scope;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A unit of work in an OpenTelemetry context. Baggage never changes, so the context holds this,
 * whose label rises with each reply and row.
 */
final class PeerUnit implements Unit {
  private static final ContextKey<PeerUnit> KEY = ContextKey.named("unit");

  private final Checks checks;
  private final Function<Label, Provenance> beliefs;
  private final Context context = Context.root().with(KEY, this);
  private volatile Label label;

  /** Takes the way from a label to the checker's terms. */
  PeerUnit(Checks checks, Function<Label, Provenance> beliefs, Label label) {
    this.checks = checks;
    this.beliefs = beliefs;
    this.label = label;
  }

  static PeerUnit current() {
    return Objects.requireNonNull(Context.current().get(KEY), "no unit of work is current");
  }

  @MustBeClosed
  Scope makeCurrent() {
    return context.makeCurrent();
  }

  Label held() {
    return label;
  }

  /** Takes on the label of data that arrives. Null if it may, and otherwise the block. */
  @Nullable CompletableFuture<RuntimeException> receive(Label arriving) {
    CompletableFuture<RuntimeException> block = checks.checkArrival(arriving);
    if (block == null) {
      synchronized (this) {
        label = label.join(arriving);
      }
    }
    return block;
  }

  @Override
  public <T> T call(Callable<T> code) throws Exception {
    try (Scope scope = makeCurrent()) {
      return code.call();
    }
  }

  @Override
  public void callAdding(List<String> added, Callable<?> code) throws Exception {
    (added.isEmpty() ? this : with(label.join(Label.of(added)))).call(code);
  }

  @Override
  public @Nullable CompletionStage<RuntimeException> tryAdmit(List<String> added, String route) {
    return receive(Label.of(added));
  }

  @Override
  public CompletableFuture<Unit> declassify(String declassifier) {
    return checks.declassify(label, declassifier).thenApply(this::with);
  }

  private PeerUnit with(Label other) {
    return new PeerUnit(checks, beliefs, other);
  }

  @Override
  public String id() {
    return "";
  }

  @Override
  public boolean isPlain() {
    return false;
  }

  @Override
  public Provenance label() {
    return beliefs.apply(label);
  }
}
