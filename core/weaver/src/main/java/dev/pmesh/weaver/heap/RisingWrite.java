package dev.pmesh.weaver.heap;

import static java.util.Objects.requireNonNull;

import dev.pmesh.policy.Label;
import java.io.Flushable;
import java.util.PriorityQueue;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A write that runs other code on the way, such as a comparator, a lazy view's function, a stream's
 * {@code read} or an entity's {@code toString}. If that raises the zone, what was written has the
 * higher label.
 *
 * @param rest before the call, the write itself. Afterwards, what that has left to do
 * @param label the writer's when the call began
 * @param open what stamps the receiver meanwhile, if other threads may be reading it
 */
record RisingWrite(
    Access write, @Nullable Effect rest, @Nullable Label label, @Nullable OpenWrite open)
    implements Effect {
  private static final Pattern TAKES_CONTENTS =
      Pattern.compile(
          "\\([^)]*(Ljava/(util/(Collection|List|Set|Map|Iterator|stream/\\w+)|lang/(Iterable|Readable))"
              + "|InputStream|Reader|/JsonParser);.*");

  private static final Pattern TAKES_ANYTHING =
      Pattern.compile("\\([^)]*Ljava/lang/(Object|CharSequence);.*");

  /** Whether the call draws on an argument, if its receiver is one of the commonest containers. */
  static boolean takesContents(Call call) {
    return takes(call, TAKES_CONTENTS)
        || (call.owner().equals("java/lang/StringBuilder") && takes(call, TAKES_ANYTHING));
  }

  private static boolean takes(Call call, Pattern parameters) {
    return parameters.matcher(call.descriptor()).matches();
  }

  static boolean mayBe(Access write, Class<?> receiver) {
    boolean sorts =
        SortedMap.class.isAssignableFrom(receiver)
            || SortedSet.class.isAssignableFrom(receiver)
            || PriorityQueue.class.isAssignableFrom(receiver);
    // Most others only keep an object that it is given.
    boolean mayConvert =
        Appendable.class.isAssignableFrom(receiver)
            || Flushable.class.isAssignableFrom(receiver)
            || receiver == StringJoiner.class;
    if (write.call().takesAFunction()) {
      return write.write() == Access.Write.BEFORE
          && !write.call().storesItsFunctionsResult()
          && OpenWrite.mayBeReadMeanwhile(receiver);
    }
    return write.write() == Access.Write.BEFORE
        && (sorts
            || takes(write.call(), TAKES_CONTENTS)
            || (mayConvert && takes(write.call(), TAKES_ANYTHING)));
  }

  @Override
  public Effect before(Object receiver, @Nullable Object first, @Nullable Object last) {
    OpenWrite begun = OpenWrite.begin(receiver, write.call());
    Effect left = requireNonNull(rest).before(receiver, first, last);
    return new RisingWrite(write, left, Actor.labelOfWrites(), begun);
  }

  @Override
  public Object callback(Object function, Object receiver, @Nullable Object first) {
    return rest == null ? function : rest.callback(function, receiver, first);
  }

  /** With no label of the start to compare, the rest stamps again whatever the label is. */
  @Override
  public @Nullable Shortcut shortcut() {
    Shortcut plain = requireNonNull(rest).shortcut();
    return plain == null || OpenWrite.mayBeReadMeanwhile(write.backing().type)
        ? null
        : new Shortcut(
            plain.start(),
            plain.backing(),
            new RisingWrite(write, plain.rest(), null, null),
            false);
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // A label that has not risen is the same object.
  public void after(Object receiver, @Nullable Object first, @Nullable Object result) {
    if (!Memory.LINKED.needsNoWrite(receiver) && Actor.labelOfWrites() != label) {
      write.backing().write(receiver, write.call());
    }
    if (open != null) {
      open.end();
    }
    if (rest != null) {
      rest.after(receiver, first, result);
    }
  }
}
