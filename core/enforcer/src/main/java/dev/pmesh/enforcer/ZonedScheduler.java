package dev.pmesh.enforcer;

import dev.pmesh.enforcer.internal.carry.Errand;
import java.util.concurrent.Callable;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;

/** A scheduler whose tasks run, each time, in the zone that scheduled them. */
final class ZonedScheduler extends ZonedExecutorService implements ScheduledExecutorService {
  private final ScheduledExecutorService scheduler;

  ZonedScheduler(ScheduledExecutorService scheduler) {
    super(scheduler);
    this.scheduler = scheduler;
  }

  @Override
  public ScheduledFuture<?> schedule(Runnable task, long delay, TimeUnit unit) {
    Zone zone = Scope.boundZone();
    Errand errand = Errand.begin(zone, task);
    return Errand.handIn(
        errand, () -> scheduler.schedule(Zones.bind(zone, task, errand), delay, unit));
  }

  @Override
  public <V> ScheduledFuture<V> schedule(Callable<V> task, long delay, TimeUnit unit) {
    Zone zone = Scope.boundZone();
    Errand errand = Errand.begin(zone, task);
    return Errand.handIn(
        errand, () -> scheduler.schedule(Zones.bind(zone, task, errand), delay, unit));
  }

  @Override
  public ScheduledFuture<?> scheduleAtFixedRate(
      Runnable task, long delay, long period, TimeUnit unit) {
    return scheduler.scheduleAtFixedRate(
        Zones.bind(Scope.boundZone(), task, null), delay, period, unit);
  }

  @Override
  public ScheduledFuture<?> scheduleWithFixedDelay(
      Runnable task, long delay, long gap, TimeUnit unit) {
    return scheduler.scheduleWithFixedDelay(
        Zones.bind(Scope.boundZone(), task, null), delay, gap, unit);
  }
}
