package dev.pmesh.weaver.heap;

import com.google.common.collect.MapMaker;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Sealed;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A call of a thread local. No other thread sees the slot, so it has the label of its last writer
 * alone.
 */
final class ThreadSlot {
  /** For each thread local, another with the stamps. It is inherited if the values are. */
  private static final Map<Object, ThreadLocal<@Nullable Content>> SHADOWS =
      new MapMaker().weakKeys().makeMap();

  /**
   * What is known of one thread's value.
   *
   * @param neutral a flag or number that was there with no label, to which code may reset it
   * @param finder the last request that read or replaced that value, and so can put it back
   */
  private record Content(@Nullable Stamp stamp, @Nullable Object neutral, long finder) {}

  private ThreadSlot() {}

  static @Nullable Effect effectOf(Call call) {
    return switch (call.name()) {
      case "get", "getIfExists" -> (local, first, last) -> read(local, call);
      case "set", "remove" ->
          (local, first, value) -> {
            write(local, value, Actor.stamp(call), call.givesAConstant);
            return null;
          };
      default -> null;
    };
  }

  private static ThreadLocal<@Nullable Content> shadow(Object local) {
    return SHADOWS.computeIfAbsent(
        local,
        first ->
            first instanceof InheritableThreadLocal
                ? new InheritableThreadLocal<>()
                : new ThreadLocal<>());
  }

  private static @Nullable Effect read(Object local, Call call) {
    Content known = shadow(local).get();
    if (known == null) {
      return new FirstValue(call, Custody.reads());
    }
    if (known.stamp == null && known.neutral != null && known.finder != request()) {
      shadow(local).set(new Content(null, known.neutral, request()));
    }
    Actor.take(known.stamp);
    return null;
  }

  private static long request() {
    return Actor.request(Custody.peekZone());
  }

  /**
   * A value that happens to equal the neutral one is no reset, and has its writer's label. To set a
   * flag as it is changes nothing.
   */
  private static void write(
      Object local, @Nullable Object value, @Nullable Stamp stamp, boolean constant) {
    ThreadLocal<@Nullable Content> shadow = shadow(local);
    Content before = shadow.get();
    Object neutral = before == null ? null : before.neutral;
    boolean untouched = before != null && before.stamp == null;
    long finder = before == null ? Stamp.SEVERAL : before.finder;
    boolean mayReset =
        constant
            || (finder != Stamp.SEVERAL && finder == request())
            || (untouched && (value instanceof Boolean || value instanceof Enum));
    if (value == null) {
      shadow.set(null);
    } else if (isScalar(value) && (stamp == null || (mayReset && value.equals(neutral)))) {
      shadow.set(new Content(null, value, request()));
    } else {
      Legends.stored(value);
      shadow.set(
          new Content(
              value instanceof Sealed ? null : stamp, neutral, untouched ? request() : finder));
    }
  }

  static boolean isScalar(Object value) {
    return value instanceof Boolean
        || value instanceof Integer
        || value instanceof Long
        || value instanceof String
        || value instanceof Enum;
  }

  /** A first value that was made without reading anything, such as a formatter, has no label. */
  private record FirstValue(Call call, long readsBefore) implements Effect {
    @Override
    public Effect before(Object local, @Nullable Object first, @Nullable Object last) {
      return this;
    }

    @Override
    public void after(Object local, @Nullable Object first, @Nullable Object value) {
      if (value != null) {
        HeaderStamps.share(value);
        write(local, value, Custody.reads() == readsBefore ? null : Actor.stamp(call), false);
      }
    }
  }
}
