package dev.pmesh.weaver.logs;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A copy of a failure with its classes and stack traces, and without the messages that hold data.
 */
public final class Withheld extends Throwable {
  public static final String MESSAGE = "(message withheld)";

  private Withheld(String text) {
    super(text);
  }

  /** Copies a failure. A message is kept only if {@code open} says so of its exception. */
  static Throwable of(Throwable failure, Predicate<Throwable> open) {
    List<Throwable> chain = Marks.chain(failure);
    IdentityHashMap<Throwable, Throwable> copies = new IdentityHashMap<>();
    for (Throwable link : chain) {
      copies.put(link, new Withheld(open.test(link) ? link.toString() : summary(link)));
    }
    copies.forEach(
        (link, copy) -> {
          copy.setStackTrace(link.getStackTrace());
          copy.initCause(copies.get(link.getCause()));
          Arrays.stream(link.getSuppressed()).map(copies::get).forEach(copy::addSuppressed);
        });
    return requireNonNull(copies.get(failure));
  }

  /** The failure as code in no zone may see it. */
  public static @Nullable Throwable outsideZones(@Nullable Throwable failure) {
    return failure == null || Marks.chain(failure).stream().allMatch(link -> Marks.of(link) == null)
        ? failure
        : of(failure, link -> Marks.of(link) == null);
  }

  static String summary(Throwable failure) {
    return failure.getClass().getName() + ": " + MESSAGE;
  }

  @Override
  @SuppressWarnings("OverrideThrowableToString") // The message starts with the original's class.
  public String toString() {
    return String.valueOf(getMessage());
  }
}
