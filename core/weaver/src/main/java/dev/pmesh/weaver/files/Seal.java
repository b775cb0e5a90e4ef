package dev.pmesh.weaver.files;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Says which changes of a file were a service's, so that its label answers for them. A file that
 * has seals and fits none was changed by a program with no enforcer.
 *
 * @param from the least time of change that fits, in nanoseconds since 1970
 * @param mark the file's size, if the seal is for one instant. In a span, it tells writers apart.
 */
record Seal(long from, long until, long mark) {
  static final String PREFIX = "user.pmesh.seal.";
  private static final String NUMBER = "(-?[0-7]?[0-9a-f]{1,15})";
  private static final Pattern NAME =
      Pattern.compile(Pattern.quote(PREFIX) + String.join("\\.", NUMBER, NUMBER, NUMBER));

  /** Fits any change that is so near to an instant. */
  static Seal around(long instant, long reach) {
    return new Seal(instant - reach, instant + reach, ThreadLocalRandom.current().nextInt(1 << 16));
  }

  /** Whether a program with no enforcer has changed the file since a service did. */
  static boolean isBroken(String path) throws IOException {
    for (List<Seal> seals = on(path); !seals.isEmpty(); ) {
      if (anyFits(seals, path)) {
        return false;
      }
      // A service may have begun to write since the seals were listed.
      List<Seal> again = on(path);
      if (again.equals(seals)) {
        return true;
      }
      seals = again;
    }
    return false;
  }

  static boolean anyFits(List<Seal> seals, String path) throws IOException {
    BasicFileAttributes file = regularFile(path);
    return file == null || seals.stream().anyMatch(seal -> seal.fits(file));
  }

  static boolean isEmpty(String path) throws IOException {
    BasicFileAttributes file = regularFile(path);
    return file != null && file.size() == 0;
  }

  /** Seals a file as it is. Its label must already answer for all that it holds. */
  static void close(String path) throws IOException {
    List<Seal> before = on(path);
    long now = now();
    BasicFileAttributes file = regularFile(path);
    if (file != null) {
      new Seal(changed(file), changed(file), file.size()).replace(path, before, now);
    }
  }

  void putOn(String path) throws IOException {
    boolean unused = StoredLabel.of(path).set(name(), new byte[0]);
  }

  void takeOff(String path) {
    StoredLabel.of(path).remove(name());
  }

  /** Leaves the spans that other writers still use. */
  private void replace(String path, List<Seal> earlier, long now) throws IOException {
    putOn(path);
    for (Seal old : earlier) {
      if (!old.name().equals(name()) && (old.from == old.until || old.until < now)) {
        old.takeOff(path);
      }
    }
  }

  private boolean fits(BasicFileAttributes file) {
    return from <= changed(file) && changed(file) <= until && (from < until || mark == file.size());
  }

  private String name() {
    return PREFIX
        + String.join(
            ".", Long.toString(from, 16), Long.toString(until, 16), Long.toString(mark, 16));
  }

  private static List<Seal> on(String path) throws IOException {
    return parse(StoredLabel.of(path).namesFrom(PREFIX));
  }

  static List<Seal> parse(List<String> names) throws IOException {
    List<Seal> seals = new ArrayList<>();
    for (String name : names) {
      Matcher parts = NAME.matcher(name);
      if (!parts.matches()) {
        throw new IOException("the file's attribute " + name + " is damaged");
      }
      seals.add(new Seal(number(parts, 1), number(parts, 2), number(parts, 3)));
    }
    return seals;
  }

  private static long number(Matcher parts, int group) {
    return Long.parseLong(parts.group(group), 16);
  }

  static @Nullable BasicFileAttributes regularFile(String path) throws IOException {
    try {
      BasicFileAttributes file = Files.readAttributes(Path.of(path), BasicFileAttributes.class);
      return file.isRegularFile() ? file : null;
    } catch (NoSuchFileException goneOrClosed) {
      return null;
    }
  }

  private static long changed(BasicFileAttributes file) {
    return file.lastModifiedTime().to(TimeUnit.NANOSECONDS);
  }

  static long now() {
    return TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis());
  }
}
