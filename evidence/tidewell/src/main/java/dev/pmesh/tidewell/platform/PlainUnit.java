package dev.pmesh.tidewell.platform;

import dev.pmesh.checker.Provenance;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;

/** A unit of work with no label. */
enum PlainUnit implements Unit {
  INSTANCE;

  @Override
  public <T> T call(Callable<T> code) throws Exception {
    return code.call();
  }

  @Override
  public void callAdding(List<String> categories, Callable<?> code) throws Exception {
    code.call();
  }

  @Override
  public @Nullable CompletionStage<Throwable> tryAdmit(List<String> categories, String route) {
    return null;
  }

  @Override
  public CompletableFuture<Unit> declassify(String declassifier) {
    return CompletableFuture.completedFuture(this);
  }

  @Override
  public String id() {
    return "";
  }

  @Override
  public boolean isPlain() {
    return true;
  }

  @Override
  public Provenance label() {
    return Provenance.NONE;
  }
}
