package dev.pmesh.weaver.files;

import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.policy.Label;
import dev.pmesh.weaver.runtime.Internals;
import java.io.File;
import java.io.FileDescriptor;
import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The label of what this process has written to one file that can have no {@link StoredLabel}, for
 * code that reads it back. Open streams keep it when the file is renamed or deleted.
 */
public final class Contents {
  public static final String ORIGIN = "a file";

  /** In place of an adapter's name for a file, says that a logger writes it. */
  static final String LOG = "log:";

  private static final int FIRST_SWEEP = 1024;
  static final String DESCRIPTORS = "/proc/self/fd";
  private static final boolean HAS_DESCRIPTORS = new File(DESCRIPTORS).isDirectory();
  static final String DELETED = " (deleted)";

  /** By canonical path. Only files that have needed a stamp are here. */
  private static final ConcurrentNavigableMap<String, Contents> ALL = new ConcurrentSkipListMap<>();

  /** Names that are new since the last sweep, whose files may be yet to come. */
  private static final Set<String> RECENT = new HashSet<>();

  private static int sweepAfter = FIRST_SWEEP;

  private volatile Label label = Label.PUBLIC;

  /** False while only a copy that may fail is expected. */
  private volatile boolean stamped;

  /** The labels of the copies and moves to this name that are under way, and may yet fail. */
  private final List<Label> coming = new CopyOnWriteArrayList<>();

  /** The name that an adapter has given the file. */
  private volatile @Nullable String sink;

  private Contents() {}

  /** Whether any file can have a label. */
  static boolean anyLabel() {
    return Exits.everGuarded() || any();
  }

  static boolean any() {
    return !ALL.isEmpty();
  }

  /** One name for a file, whichever symbolic links lead to it. */
  static String key(String path) {
    File file = new File(path);
    try {
      return file.getCanonicalPath();
    } catch (IOException unresolved) {
      return file.getAbsolutePath();
    }
  }

  /** The key of what will be under this name, in place of any link that has it now. */
  static String keyOfNew(String path) {
    File file = new File(path).getAbsoluteFile();
    return file.getParent() == null
        ? key(path)
        : new File(key(file.getParent()), file.getName()).getPath();
  }

  static @Nullable Contents find(String key) {
    return ALL.get(key);
  }

  /** Leads to an open file whatever its names are, where {@link #keyNow} tells one. */
  static String pathTo(FileDescriptor descriptor) {
    return pathTo(Internals.number(descriptor));
  }

  static String pathTo(int descriptor) {
    return DESCRIPTORS + "/" + descriptor;
  }

  /** The key of an open file as it is named now, or last was. Only Linux tells. */
  static @Nullable String keyNow(FileDescriptor descriptor) {
    if (!HAS_DESCRIPTORS) {
      return null;
    }
    try {
      String name = Files.readSymbolicLink(Path.of(pathTo(descriptor))).toString();
      return name.endsWith(DELETED) && !new File(name).exists()
          ? name.substring(0, name.length() - DELETED.length())
          : name;
    } catch (IOException closed) {
      return null;
    }
  }

  static void readIfAny(@Nullable String key) {
    Contents contents = key == null ? null : find(key);
    if (contents != null) {
      contents.read();
    }
  }

  static Contents of(String key) {
    return register(key, new Contents());
  }

  /** Returns what the key has, which is the given contents if it had none. */
  private static synchronized Contents register(String key, Contents contents) {
    if (!ALL.containsKey(key) && RECENT.add(key) && RECENT.size() > sweepAfter) {
      ALL.keySet().stream().filter(old -> !RECENT.contains(old)).forEach(Contents::forgetIfAbsent);
      sweepAfter = Math.max(FIRST_SWEEP, ALL.size() - RECENT.size());
      RECENT.clear();
      RECENT.add(key);
    }
    return ALL.computeIfAbsent(key, first -> contents);
  }

  /** A file that is made anew has nothing of an earlier one of its name. */
  static void forgetIfAbsent(String key) {
    Contents earlier = ALL.get(key);
    if (earlier != null && !new File(key).exists()) {
      ALL.remove(key, earlier);
    }
  }

  /** The label of a file, or of all that this process has noted in a folder. */
  static Label labelOf(String path) throws IOException {
    return (any() ? under(key(path)) : Map.<String, Contents>of())
        .values().stream().map(Contents::label).reduce(stored(path), Label::join);
  }

  private static Label stored(String path) throws IOException {
    return foreign(path)
        .join(Undeclared.ofPath(path))
        .join(Objects.requireNonNullElse(StoredLabel.of(path).find(), Label.PUBLIC));
  }

  /** The label of what a program with no enforcer has left in a file. */
  private static Label foreign(String path) throws IOException {
    Label place = Places.labelOf(path);
    File file = new File(path);
    if (place == null || !file.exists() || file.isDirectory()) {
      return Label.PUBLIC;
    }
    return lacksStamp(path, key(path))
        ? place
        : Places.ofAnyFile(path).join(LastWrite.ofChanges(path));
  }

  /** A writer stamps a file before it writes, so the size is looked at first. */
  static boolean lacksStamp(String path, String key) throws IOException {
    File file = new File(path);
    if (file.isFile() ? file.length() == 0 : !file.exists() || file.isDirectory()) {
      return false;
    }
    Contents noted = find(key);
    return (noted == null || !noted.stamped) && StoredLabel.of(path).find() == null;
  }

  /** A file is judged by its place, so that goes into its stamp before it has another place. */
  static void stampForNewName(String source, String target) throws IOException {
    Undeclared.keepKnown(source, target);
    if (Places.now() == null) {
      return;
    }
    String top = Places.absolute(source);
    eachFile(
        top,
        file -> {
          Label place = Places.labelOf(file);
          if (place == null && Places.labelOf(target + file.substring(top.length())) == null) {
            return;
          }
          Label kept = foreign(file);
          if (!Exits.isPublic(kept) || lacksStamp(file, key(file))) {
            stamp(file, kept);
          }
        });
  }

  /** Stamps a file, or all in a folder. */
  static void stampAll(String path, Label label) throws IOException {
    if (!Exits.isPublic(label)) {
      eachFile(path, file -> stamp(file, label));
    }
  }

  /** The label of a file, or of all in a folder. */
  static Label labelUnder(String path) throws IOException {
    Label[] all = {labelOf(path)};
    if (anyLabel() && new File(path).isDirectory()) {
      eachFile(path, file -> all[0] = all[0].join(stored(file)));
    }
    return all[0];
  }

  private interface Visit {
    void to(String file) throws IOException;
  }

  /** Visits a regular file, or all in a folder. */
  private static void eachFile(String path, Visit visit) throws IOException {
    if (!new File(path).exists()) {
      return;
    }
    Files.walkFileTree(
        Path.of(path),
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes kind) throws IOException {
            if (kind.isRegularFile()) {
              visit.to(file.toString());
            }
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path goneOrClosedToUs, IOException e) {
            return FileVisitResult.CONTINUE;
          }
        });
  }

  /** The adapter's name for a file, if it is a log or stays in its folder. */
  static @Nullable String sinkAfterMove(String from, String to) throws IOException {
    String source = key(from);
    Contents contents = find(source);
    String sink =
        contents != null && contents.sink != null ? contents.sink : StoredLabel.of(from).sink();
    return LOG.equals(sink)
            || Objects.equals(new File(source).getParent(), new File(keyOfNew(to)).getParent())
        ? sink
        : null;
  }

  /** A file or folder is about to be moved or linked. */
  static void alias(String from, String to) {
    String source = key(from);
    String target = keyOfNew(to);
    under(source)
        .forEach(
            (key, contents) -> {
              if (contents.stamped || !contents.coming.isEmpty()) {
                register(target + key.substring(source.length()), contents)
                    .add(contents.label(), contents.sink);
              }
            });
  }

  /** A file is about to be made under this name, maybe as a copy, from one with this label. */
  static void expect(String path, Label label) {
    if (!Exits.isPublic(label)) {
      of(keyOfNew(path)).add(label, null);
    }
  }

  /** As {@link #expect}, for a call that may fail and leave the present file in place. */
  static final class Arrival {
    private final String key;
    private final Label label;
    private final Contents target;
    private final Map<String, Object> before;

    Arrival(String path, Label label) {
      this.key = keyOfNew(path);
      this.label = label;
      this.before = stamp(key);
      this.target = of(key);
      target.coming.add(label);
    }

    void end(boolean failed) {
      if (!failed || before.isEmpty() || !before.equals(stamp(key))) {
        target.add(label, null);
      }
      target.coming.remove(label);
    }

    /** Differs once the file has been changed or replaced. Empty if there is none. */
    private static Map<String, Object> stamp(String key) {
      try {
        return Files.readAttributes(
            Path.of(key), "unix:fileKey,ctime,size", LinkOption.NOFOLLOW_LINKS);
      } catch (IOException absent) {
        return Map.of();
      }
    }
  }

  static void stamp(String path, Label label) throws IOException {
    if (new File(path).isFile() && !StoredLabel.of(path).add(label, null)) {
      of(key(path)).add(label, null);
    }
  }

  /** The file that was expected is there. If it can store its label, none need be noted here. */
  static void arrived(String path) throws IOException {
    Contents noted = any() ? find(key(path)) : null;
    if (noted != null && new File(path).isFile()) {
      synchronized (noted) {
        if (StoredLabel.of(path).add(noted.label(), noted.sink)) {
          ALL.remove(key(path), noted);
        }
      }
    }
  }

  private static Map<String, Contents> under(String key) {
    Map<String, Contents> found =
        new HashMap<>(ALL.subMap(key + File.separatorChar, key + (char) (File.separatorChar + 1)));
    Optional.ofNullable(ALL.get(key)).ifPresent(file -> found.put(key, file));
    return found;
  }

  /** The label, without those of the copies and moves that may yet fail. */
  Label settled() {
    return label;
  }

  boolean has(Label more, @Nullable String named) {
    return stamped && label.covers(more) && (named == null || sink != null);
  }

  /** Call it before the bytes are written. */
  void add(Label more, @Nullable String named) {
    if (!has(more, named)) {
      synchronized (this) {
        label = label.join(more);
        sink = named == null ? sink : named;
        stamped = true;
      }
    }
  }

  /** Call it once this thread has read, so that it has the label of all that it can have seen. */
  void read() {
    gain(label());
  }

  private Label label() {
    Label all = Label.PUBLIC;
    // These first, as one is added to the file's own before it leaves them.
    for (Label one : coming) {
      all = all.join(one);
    }
    return all.join(label);
  }

  static void gain(@Nullable Label read) {
    gain(read, ORIGIN);
  }

  /** This thread has read such bytes from the operating system. */
  public static void gain(@Nullable Label read, String origin) {
    if (read == null || Exits.isPublic(read)) {
      return;
    }
    ReadAhead.add(read);
    if (!Custody.covers(read) && !Custody.gain(read, origin) && !Exits.isLauncher()) {
      Custody.gainOrKeep(read, origin);
    }
  }
}
