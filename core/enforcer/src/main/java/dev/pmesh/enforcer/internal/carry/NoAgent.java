package dev.pmesh.enforcer.internal.carry;

import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.exits.Outlet;
import dev.pmesh.policy.Label;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;

/** See {@link JavaAgent#doWithout}. */
final class NoAgent extends JavaAgent {
  @Override
  public void start(@Nullable Class<?> application) {}

  @Override
  public Runnable guard(Gate gate) {
    return () -> {};
  }

  @Override
  public boolean isGuarding() {
    return false;
  }

  @Override
  public void entered(Zone zone) {}

  @Override
  public void ownSocket(Object channel) {}

  @Override
  public Runnable ownSocketsUntilRun() {
    return () -> {};
  }

  @Override
  public void watch(Object channel, Outlet outlet) {}

  @Override
  public boolean tracesArrivals() {
    return false;
  }

  @Override
  public void labelArrival(@Nullable Label label) {}

  @Override
  public void serveArrivalIn(@Nullable Zone zone) {}

  @Override
  public <T> CompletableFuture<T> adopt(CompletionStage<T> stage, Custody owner) {
    throw new IllegalStateException("a future carries a label only under the agent");
  }
}
