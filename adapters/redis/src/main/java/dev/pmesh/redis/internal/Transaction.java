package dev.pmesh.redis.internal;

import static java.util.Objects.requireNonNull;

import dev.pmesh.enforcer.Zone;
import dev.pmesh.redis.internal.Command.Way;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The commands between MULTI and EXEC, which one script runs. Whether any of them takes effect
 * depends on the zone that gives EXEC and on the watched keys, so each write has those labels.
 */
final class Transaction extends Call {
  /** A read of the watched keys, if there are any. */
  final @Nullable KeyCall watched;

  /** That, and then the application's. */
  final List<KeyCall> calls = new ArrayList<>();

  private final Zone origin;

  Transaction(Zone zone, @Nullable KeyCall watched, List<KeyCall> queued) {
    super(zone, null);
    this.watched = watched;
    if (watched != null) {
      calls.add(watched);
    }
    calls.addAll(queued);
    Set<ByteBuffer> replaced = new HashSet<>();
    for (KeyCall call : queued) {
      if (call.way == Way.SET || call.way == Way.DELETE) {
        call.keys.forEach(key -> replaced.add(call.nameOf(key)));
      } else if (call.keys.size() == 1) {
        call.keys.get(0).renewed = replaced.contains(call.nameOf(call.keys.get(0)));
      }
    }
    // EXEC's reply has the outcome of each command, whoever gave it.
    calls.forEach(call -> zone.join(requireNonNull(call.zone).label(), "a Redis transaction"));
    this.origin = KeyCall.snapshot(zone);
  }

  /** Checks all the commands, with the states that the script has found so far. */
  void plan() {
    Zone base = origin.subZone();
    if (watched != null) {
      watched.planIn(base);
    }
    // With a command that takes data from key to key, any may reach any later one.
    boolean shared = calls.stream().anyMatch(KeyCall::crossesKeys);
    calls.forEach(call -> call.planIn(shared ? base : base.subZone()));
  }

  /** Takes the commands' replies, or nil if the transaction did not run. */
  @Override
  Object check(Object reply) {
    Zone own = requireNonNull(zone);
    if (reply instanceof List<?> replies) {
      List<Object> checked = new ArrayList<>();
      for (int i = 0; i < calls.size(); i++) {
        checked.add(calls.get(i).checkIn(own, replies.get(i)));
      }
      raiseTheOthers(own);
      return watched == null ? checked : checked.subList(1, checked.size());
    }
    if (reply == Reply.Nil.ARRAY) {
      calls.stream()
          .flatMap(call -> call.keys.stream())
          .filter(key -> key.use != Key.Use.REPLACED)
          .forEach(key -> key.readState(own));
      calls.stream()
          .filter(call -> call.way == Way.DELETE)
          .forEach(call -> call.checkIn(own, reply));
      raiseTheOthers(own);
    }
    return reply;
  }

  private void raiseTheOthers(Zone own) {
    calls.forEach(call -> requireNonNull(call.zone).join(own.label(), "a Redis transaction"));
  }
}
