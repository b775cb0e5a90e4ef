package dev.pmesh.weaver.files;

import com.google.common.base.Splitter;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.policy.Kind;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import java.io.File;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The policy's {@code file:} entries. A program with no enforcer may put there whatever the place
 * may hold, even while a service writes the same file. So each file is restricted to its place's
 * purposes. In a stateless place, only one with no stamp is.
 */
public final class Places {
  private static final String SCHEME = "file:";
  private static final long LINKS_BELIEVED_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * Where programs and their settings are. An entry that is wider than these leaves them public.
   */
  private static final List<String> OF_THE_SYSTEM =
      Stream.of(
              Stream.of(
                  "/etc",
                  "/proc",
                  "/sys",
                  "/usr",
                  "/dev/random",
                  "/dev/urandom",
                  System.getProperty("java.home")),
              Splitter.on(File.pathSeparator)
                  .omitEmptyStrings()
                  .splitToStream(System.getProperty("java.class.path", "")))
          .flatMap(paths -> paths)
          .map(Contents::key)
          .toList();

  private static volatile @Nullable Places latest;

  private final Policy policy;

  /** The entries' paths, without their stars. */
  private final List<String> paths;

  private volatile long linksSeenNanos;

  private Places(Policy policy) {
    this.policy = policy;
    this.paths =
        policy.destinations(Kind.SINK).stream()
            .filter(sink -> sink.startsWith(SCHEME))
            .map(Places::pathOf)
            .toList();
    noteLinks();
  }

  /** Loading a class reads a file, so the advice on reads must have its classes beforehand. */
  public static void prepare(Gate gate) {
    CodeFiles.noteTheOpenOnes();
    Undeclared.prepare();
    Places places = new Places(gate.lastPolicy());
    Label unused = Objects.requireNonNullElse(places.labelOf("/", "/"), places.ofAnyFile("/", "/"));
  }

  /** Null if the policy lists no file. */
  static @Nullable Places now() {
    Gate gate = Exits.lastGate();
    if (gate == null) {
      return null;
    }
    Policy policy = gate.lastPolicy();
    Places places = latest;
    if (places == null || places.policy != policy) {
      places = new Places(policy);
      latest = places;
    }
    return places.paths.isEmpty() ? null : places;
  }

  /** As {@link #labelOf(String, String)}, under the present policy. */
  static @Nullable Label labelOf(String path) {
    Places places = now();
    return places == null ? null : places.labelOf(absolute(path), Contents.key(path));
  }

  /** The label of a file with no stamp, by any of its names. Null if it is in no place. */
  @Nullable Label labelOf(String given, String real) {
    return labelOf(given, real, false);
  }

  /** As {@link #ofAnyFile(String, String)}, under the present policy. */
  static Label ofAnyFile(String path) {
    Places places = now();
    return places == null ? Label.PUBLIC : places.ofAnyFile(absolute(path), Contents.key(path));
  }

  /** What a file's places restrict it to even if it has a stamp. */
  Label ofAnyFile(String given, String real) {
    return Objects.requireNonNullElse(labelOf(given, real, true), Label.PUBLIC);
  }

  /** Whether it matters whose data a file holds. */
  boolean askWhose() {
    return policy.consent().isUsed();
  }

  /** As {@link #ofChangedFile(String, String)}, under the present policy. */
  static @Nullable Label ofChangedFile(String path) {
    Places places = now();
    return places == null ? null : places.ofChangedFile(absolute(path), Contents.key(path));
  }

  /** The members of a stamped file that another program has changed. Null if that adds none. */
  @Nullable Label ofChangedFile(String given, String real) {
    Label any = askWhose() && labelOf(given, real, true) != null ? labelOf(given, real) : null;
    return any != null && any.subjects().isUnscreened() ? Label.PUBLIC.about(any.subjects()) : null;
  }

  private @Nullable Label labelOf(String given, String real, boolean stamped) {
    Set<String> names = new HashSet<>(otherNames(real));
    names.addAll(List.of(given, real));
    Label all = null;
    for (String name : names) {
      String entry = Exits.entry(policy, SCHEME + name).orElse(null);
      List<String> purposes = entry == null ? List.of() : policy.destination(entry).purposes();
      if (entry != null
          && !(stamped && policy.destination(entry).stateless())
          && !purposes.isEmpty()
          && !isOfTheSystem(real, pathOf(entry))) {
        Label here = policy.ofUnstampedFile(purposes, policy.destination(entry).observes());
        here = stamped ? here : policy.consent().ofUnknownMembers(entry, here);
        all = all == null ? here : all.join(here);
      }
    }
    return all;
  }

  /** What else a real name is called, as through a listed folder that is a symbolic link. */
  List<String> otherNames(String real) {
    if (System.nanoTime() - linksSeenNanos > LINKS_BELIEVED_NANOS) {
      noteLinks();
    }
    return FolderLinks.otherNames(real);
  }

  /** Looks again at where the listed paths lead. */
  void noteLinks() {
    linksSeenNanos = System.nanoTime();
    for (String path : paths) {
      if (path.startsWith("/")) {
        FolderLinks.note(Contents.key(path), absolute(path));
      }
    }
  }

  /** Whether a listed place is in this folder, whose name ends with a slash. */
  boolean anyIn(String folder) {
    return paths.stream().anyMatch(path -> path.startsWith(folder));
  }

  private static boolean isOfTheSystem(String file, String listed) {
    return OF_THE_SYSTEM.stream()
        .anyMatch(
            place ->
                place.length() > listed.length()
                    && place.startsWith(listed)
                    && (file + "/").startsWith(place + "/"));
  }

  private static String pathOf(String entry) {
    return entry.substring(SCHEME.length(), entry.length() - (entry.endsWith("*") ? 1 : 0));
  }

  static String absolute(String path) {
    try {
      return Path.of(path).toAbsolutePath().normalize().toString();
    } catch (InvalidPathException leftToTheCaller) {
      return path;
    }
  }
}
