package dev.pmesh.weaver;

import com.google.auto.service.AutoService;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.enforcer.exits.Outlet;
import dev.pmesh.enforcer.exits.Sockets;
import dev.pmesh.enforcer.internal.carry.JavaAgent;
import dev.pmesh.policy.Label;
import dev.pmesh.weaver.authors.Author;
import dev.pmesh.weaver.caches.CacheLibrary;
import dev.pmesh.weaver.files.Mappings;
import dev.pmesh.weaver.futures.Stages;
import dev.pmesh.weaver.heap.HeapBarriers;
import dev.pmesh.weaver.heap.OneLabel;
import dev.pmesh.weaver.runtime.Installer;
import dev.pmesh.weaver.tracing.Arrivals;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;

/** The agent as the enforcer sees it. */
@AutoService(JavaAgent.class)
public final class WeavingAgent extends JavaAgent {
  @Override
  public void start(@Nullable Class<?> application) {
    Installer.require();
    OneLabel.noteAnEnforcer();
    if (application == null) {
      Author.recogniseCaller();
    } else {
      Author.recognise(application);
    }
    Exits.forgetClosed();
  }

  @Override
  public Runnable guard(Gate gate) {
    HeapBarriers.follow(gate);
    if (!Exits.everGuarded()) {
      Mappings.requireNone();
    }
    Exits exits = Exits.guard(gate);
    OneLabel.follow(gate);
    return exits::close;
  }

  @Override
  public boolean isGuarding() {
    return Exits.anyOpen();
  }

  @Override
  public void entered(Zone zone) {
    HeapBarriers.follow(zone.gate());
    CacheLibrary.entered(zone);
    Arrivals.serveIn(zone);
  }

  @Override
  public void ownSocket(Object channel) {
    Sockets.own(channel);
  }

  @Override
  public Runnable ownSocketsUntilRun() {
    return Sockets.ownUntilRun();
  }

  @Override
  public void watch(Object channel, Outlet outlet) {
    Sockets.know(channel, (socket, blocking) -> outlet.wakeAll());
  }

  @Override
  public boolean tracesArrivals() {
    return Arrivals.areTraced();
  }

  @Override
  public void labelArrival(@Nullable Label label) {
    Arrivals.label(label);
  }

  @Override
  public void serveArrivalIn(@Nullable Zone zone) {
    Arrivals.serveIn(zone);
  }

  @Override
  public <T> CompletableFuture<T> adopt(CompletionStage<T> stage, Custody owner) {
    return Stages.adopt(stage, owner);
  }
}
