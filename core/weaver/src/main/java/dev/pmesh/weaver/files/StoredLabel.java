package dev.pmesh.weaver.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.collect.MapMaker;
import com.google.common.hash.Hashing;
import com.sun.jna.Native;
import com.sun.jna.Platform;
import dev.pmesh.enforcer.exits.Pass;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.LabelFormatException;
import dev.pmesh.weaver.runtime.Internals;
import java.io.File;
import java.io.FileDescriptor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A file's label in its extended attributes, where every process finds it.
 *
 * <p>Each label is an attribute of its own, named by its hash, and the file has the join of them
 * all. So writers need no lock: each adds its own, and only then removes those that this covers.
 *
 * <p>The JDK's view of attributes would open the file again, and closing that releases the
 * process's locks on it.
 */
public final class StoredLabel {
  private static final String LABEL = "user.pmesh.label.";
  private static final String SINK = "user.pmesh.sink";
  private static final String LAST_WRITE = "user.pmesh.written";
  private static final int HASH_DIGITS = 32;

  private static final int NO_ATTRIBUTE = 61;
  private static final int NOT_SUPPORTED = 95;
  private static final int TOO_LONG = 34;

  /** EPERM, ENOENT, EBADF, EACCES, ENOTDIR, ENAMETOOLONG, ELOOP and EOPNOTSUPP. */
  private static final Set<Integer> OUT_OF_REACH = Set.of(1, 2, 9, 13, 20, 36, 40, 95);

  private static final Charset OF_PATHS =
      Charset.forName(System.getProperty("sun.jnu.encoding", UTF_8.name()));

  private static final int USUAL_BYTES = 256;
  private static final Map<FileDescriptor, Seen> SEEN = new MapMaker().weakKeys().makeMap();

  private static volatile boolean available;

  private record Seen(ByteBuffer names, Label label) {}

  private final int descriptor;
  private final byte @Nullable [] path;

  private final String prefix;

  private StoredLabel(int descriptor, byte @Nullable [] path, String prefix) {
    this.prefix = prefix;
    this.descriptor = descriptor;
    this.path = path;
  }

  /** Loads the native code, which itself reads and writes files. */
  public static void load() {
    if (available) {
      return;
    }
    try (Pass unpacking = Pass.withoutData()) {
      byte[] unused = of(new FileDescriptor()).listed();
      available = true;
    } catch (IOException | LinkageError e) {
      throw new IllegalStateException(
          "the guard of plain exits cannot load JNA, which it needs for files' labels and the"
              + " fence. Give it a folder that allows execution, with -Djna.tmpdir",
          e);
    }
  }

  static boolean isAvailable() {
    return available;
  }

  static StoredLabel of(FileDescriptor open) {
    return new StoredLabel(Internals.number(open), null, LABEL);
  }

  static StoredLabel of(String path) {
    return new StoredLabel(-1, bytesOf(path), LABEL);
  }

  static byte[] bytesOf(String path) {
    return (path + '\0').getBytes(OF_PATHS);
  }

  static String pathOf(byte[] name) {
    return new String(name, OF_PATHS);
  }

  /** The label of something of the file's other than its bytes, such as its name. */
  StoredLabel ofIts(String part) {
    return new StoredLabel(descriptor, path, "user.pmesh." + part + ".");
  }

  /**
   * As {@link #find}, after each read. A name stands for one label, so an open file that has the
   * same names as before has the same label.
   */
  static @Nullable Label findAgain(FileDescriptor open) throws IOException {
    StoredLabel file = of(open);
    byte[] names = file.names();
    if (names == null || names.length == 0) {
      return null;
    }
    Seen seen = SEEN.get(open);
    if (seen != null && seen.names.equals(ByteBuffer.wrap(names))) {
      return seen.label;
    }
    // If a writer has replaced one of the names since, this is higher than they were.
    Label label = joined(file.labels(names));
    if (label != null) {
      SEEN.put(open, new Seen(ByteBuffer.wrap(names), label));
    }
    return label;
  }

  /** Null if the file has no stamp, or is closed or gone. */
  @Nullable Label find() throws IOException {
    return joined(labels());
  }

  private static @Nullable Label joined(@Nullable Map<String, Label> labels) {
    return labels == null || labels.isEmpty()
        ? null
        : labels.values().stream().reduce(Label.PUBLIC, Label::join);
  }

  /** The {@link Inode#version} that a service last left the file in. */
  byte @Nullable [] lastWrite() throws IOException {
    return available ? fetch((into, size) -> get(LAST_WRITE, into, size)) : null;
  }

  void noteWrite(byte @Nullable [] version) {
    try {
      boolean unused = available && version != null && set(LAST_WRITE, version);
    } catch (IOException unnoted) {
      // The file then counts as another program's.
    }
  }

  /** Whether the file's system has no attributes for users. */
  boolean isUnsupported() {
    return !available || (get(SINK, null, 0) < 0 && Native.getLastError() == NOT_SUPPORTED);
  }

  /** The name that an adapter has given the file. */
  @Nullable String sink() throws IOException {
    byte[] name = available ? fetch((into, size) -> get(SINK, into, size)) : null;
    return name == null ? null : new String(name, UTF_8);
  }

  /**
   * Call it before the bytes are written.
   *
   * @return false if the file takes no attributes
   */
  boolean add(Label more, @Nullable String sink) throws IOException {
    Map<String, Label> before = labels();
    if (before == null || (sink != null && !set(SINK, sink.getBytes(UTF_8)))) {
      return false;
    }
    Label known = before.values().stream().reduce(Label.PUBLIC, Label::join);
    if (!before.isEmpty() && known.covers(more)) {
      return true;
    }
    byte[] all = known.join(more).encode();
    String name = prefix + Hashing.sha256().hashBytes(all).toString().substring(0, HASH_DIGITS);
    if (!set(name, all)) {
      return false;
    }
    before.keySet().forEach(this::remove);
    return true;
  }

  /**
   * As {@link #add}, for the file at this path, which is open for writing. One that is made
   * read-only takes bytes from its maker, and attributes only once its mode allows them.
   */
  boolean addAsWriter(String file, Label more, @Nullable String sink) throws IOException {
    if (add(more, sink)) {
      return true;
    }
    File readOnly = new File(file);
    if (!readOnly.isFile() || readOnly.canWrite() || !readOnly.setWritable(true)) {
      return false;
    }
    try {
      return add(more, sink);
    } finally {
      boolean unused = readOnly.setWritable(false);
    }
  }

  /** Stamps an empty copy. If that fails, so does the copy, which is closed and removed. */
  static void ofNewFile(int descriptor, Path file, Label label) throws IOException {
    try {
      if (!new StoredLabel(descriptor, null, LABEL).addAsWriter(file.toString(), label, null)) {
        throw noAttributes(file.toString());
      }
    } catch (IOException unlabelled) {
      int unused = Libc.close(descriptor);
      Files.deleteIfExists(file);
      throw unlabelled;
    }
  }

  static IOException noAttributes(String file) {
    return new IOException(
        "cannot write data to "
            + file
            + ": it takes no extended attributes, so its label would be lost. Use a file system"
            + " that has them, such as ext4, XFS or NFS 4.2");
  }

  void clear() {
    try {
      byte[] names = names();
      namesFrom(prefix, names == null ? new byte[0] : names).forEach(this::remove);
    } catch (IOException unreadable) {
      // What stays is a label too many.
    }
  }

  private void remove(String name) {
    int unused = path == null ? Libc.fremovexattr(descriptor, name) : Libc.removexattr(path, name);
  }

  private static List<String> namesFrom(String prefix, byte[] names) {
    return Splitter.on('\0')
        .splitToStream(new String(names, UTF_8))
        .filter(name -> name.startsWith(prefix))
        .toList();
  }

  private @Nullable Map<String, Label> labels() throws IOException {
    return labels(names());
  }

  private @Nullable Map<String, Label> labels(byte @Nullable [] names) throws IOException {
    if (names == null || names.length == 0) {
      return names == null ? null : Map.of();
    }
    Map<String, Label> labels = new HashMap<>();
    for (String name : namesFrom(prefix, names)) {
      byte[] bytes = fetch((into, size) -> get(name, into, size));
      if (bytes == null) {
        // Another writer has put a higher one in its place.
        return Arrays.equals(names, listed()) ? null : labels();
      }
      try {
        labels.put(name, Label.decode(bytes));
      } catch (LabelFormatException e) {
        throw new IOException("the file's label, in its attribute " + name + ", is damaged", e);
      }
    }
    return labels;
  }

  private byte @Nullable [] names() throws IOException {
    return available ? listed() : null;
  }

  private byte @Nullable [] listed() throws IOException {
    return fetch(this::list);
  }

  private long list(byte @Nullable [] into, long size) {
    return path == null
        ? Libc.flistxattr(descriptor, into, size)
        : Libc.listxattr(path, into, size);
  }

  private long get(String name, byte @Nullable [] into, long size) {
    return path == null
        ? Libc.fgetxattr(descriptor, name, into, size)
        : Libc.getxattr(path, name, into, size);
  }

  private boolean set(String name, byte[] value) throws IOException {
    int result =
        path == null
            ? Libc.fsetxattr(descriptor, name, value, value.length, 0)
            : Libc.setxattr(path, name, value, value.length, 0);
    if (result != 0) {
      requireOutOfReach(Native.getLastError(), "store");
    }
    return result == 0;
  }

  /** Null if there are no bytes to be had. */
  private static byte @Nullable [] fetch(Call call) throws IOException {
    // Linux gives another error than TOO_LONG from 64 KB on.
    for (int room = USUAL_BYTES; ; room *= 2) {
      byte[] bytes = new byte[room];
      long size = call.into(bytes, room);
      if (size >= 0) {
        return Arrays.copyOf(bytes, (int) size);
      }
      int error = Native.getLastError();
      if (error != TOO_LONG) {
        requireOutOfReach(error, "read");
        return null;
      }
    }
  }

  private static void requireOutOfReach(int error, String verb) throws IOException {
    if (error != NO_ATTRIBUTE && !OUT_OF_REACH.contains(error)) {
      throw new IOException(
          "cannot " + verb + " the file's label as an extended attribute: errno " + error);
    }
  }

  private interface Call {
    long into(byte @Nullable [] bytes, long size);
  }

  private static final class Libc {
    static {
      Native.register(Libc.class, Platform.C_LIBRARY_NAME);
    }

    static native long flistxattr(int file, byte @Nullable [] names, long size);

    static native long listxattr(byte[] path, byte @Nullable [] names, long size);

    static native long fgetxattr(int file, String name, byte @Nullable [] value, long size);

    static native long getxattr(byte[] path, String name, byte @Nullable [] value, long size);

    static native int fsetxattr(int file, String name, byte[] value, long size, int flags);

    static native int setxattr(byte[] path, String name, byte[] value, long size, int flags);

    static native int close(int file);

    static native int fremovexattr(int file, String name);

    static native int removexattr(byte[] path, String name);
  }
}
