package dev.pmesh.weaver.heap;

import dev.pmesh.policy.Label;
import java.util.PriorityQueue;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A write that runs other code on the way, such as a comparator or a lazy view's function. If that
 * raises the zone, what was written has the higher label.
 *
 * @param rest what the write itself has left to do
 * @param label the writer's when the call began
 */
record RisingWrite(Access write, @Nullable Effect rest, @Nullable Label label) implements Effect {
  private static final Pattern TAKES_CONTENTS =
      Pattern.compile("\\([^)]*Ljava/(util/(Collection|Map)|lang/Iterable);.*");

  static boolean takesContents(Call call) {
    return TAKES_CONTENTS.matcher(call.descriptor()).matches();
  }

  static boolean mayBe(Access write, Class<?> receiver) {
    boolean sorts =
        SortedMap.class.isAssignableFrom(receiver)
            || SortedSet.class.isAssignableFrom(receiver)
            || PriorityQueue.class.isAssignableFrom(receiver);
    return write.write() == Access.Write.BEFORE
        && !write.call().takesAFunction()
        && write.backing().isContainer()
        && (sorts || takesContents(write.call()));
  }

  @Override
  public Effect before(Object receiver, @Nullable Object first, @Nullable Object last) {
    Effect left = write.before(receiver, first, last);
    return new RisingWrite(write, left, Actor.labelOfWrites());
  }

  /** With no label of the start to compare, the rest stamps again whatever the label is. */
  @Override
  public @Nullable Shortcut shortcut() {
    Shortcut plain = write.shortcut();
    return plain == null
        ? null
        : new Shortcut(
            plain.start(), plain.backing(), new RisingWrite(write, plain.rest(), null), false);
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // A label that has not risen is the same object.
  public void after(Object receiver, @Nullable Object first, @Nullable Object result) {
    if (!Memory.LINKED.needsNoWrite(receiver) && Actor.labelOfWrites() != label) {
      write.backing().write(receiver, write.call());
    }
    if (rest != null) {
      rest.after(receiver, first, result);
    }
  }
}
