package dev.pmesh.protocol.internal.will;

import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.sun.jna.Native;
import com.sun.jna.Platform;
import dev.pmesh.protocol.internal.link.RandomIds;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * One user's wills on one machine. A will is a file that names the enforcers of a process, which
 * keeps it locked. The kernel takes that lock away when the process's last thread has ended, and
 * not when it is frozen or cut off. A copy has no lock either, so a will counts only while it is
 * named after its own boot, device and inode.
 */
final class WillFolder {
  static final String VARIABLE = "PMESH_WILLS";
  private static final String BOOT_ID = "/proc/sys/kernel/random/boot_id";
  private static final int BOOT_ID_BYTES = 36;
  private static final int PRIVATE_FOLDER = 040700;

  private final Path dir;
  private final String boot;

  /** This process's wills, by lineage. They are never closed. */
  private final Map<Long, Integer> own = new HashMap<>();

  private final Set<String> ownNames = new HashSet<>();

  WillFolder(Path dir) throws IOException {
    this.dir = dir;
    byte[] id = new byte[BOOT_ID_BYTES];
    int file = Libc.open(BOOT_ID, Libc.READ, 0);
    check(file >= 0 && Libc.read(file, id, id.length) == id.length, BOOT_ID);
    Libc.close(file);
    boot = new String(id, StandardCharsets.US_ASCII);
    Libc.mkdir(dir.toString(), PRIVATE_FOLDER);
    Map<String, Object> found =
        Files.readAttributes(dir, "unix:uid,mode", LinkOption.NOFOLLOW_LINKS);
    if (!found.equals(Map.of("uid", Libc.geteuid(), "mode", PRIVATE_FOLDER))) {
      throw new IOException(dir + " must be a folder of this user's, with mode 0700");
    }
  }

  /** The default is in memory, and a pod's containers share it across their restarts. */
  static WillFolder ofThisMachine() throws IOException {
    if (!Platform.isLinux() || !Platform.is64Bit()) {
      throw new IOException("that takes 64-bit Linux");
    }
    return new WillFolder(Path.of(parent(), "pmesh-wills-" + Libc.geteuid()));
  }

  static String parent() {
    return System.getenv().getOrDefault(VARIABLE, "/dev/shm");
  }

  /** Names a holder in this process's will. */
  synchronized void add(long lineage, long holder) throws IOException {
    check(Libc.write(begin(lineage), Longs.toByteArray(holder), Long.BYTES) == Long.BYTES, dir);
  }

  /** Gives this process a will, which shows others that it is here even if it names nobody. */
  @CanIgnoreReturnValue
  synchronized int begin(long lineage) throws IOException {
    Integer file = own.get(lineage);
    if (file == null) {
      // Under no lineage's name until it is locked.
      Path draft = dir.resolve("draft" + RandomIds.draw());
      file = Libc.open(draft.toString(), Libc.CREATE, 0600);
      check(file >= 0 && Libc.flock(file, Libc.TRY_EXCLUSIVE) == 0, draft);
      String name = prefix(lineage) + identity(draft);
      check(Libc.rename(draft.toString(), path(name)) == 0, draft);
      ownNames.add(name);
      own.put(lineage, file);
    }
    return file;
  }

  /** The wills of one control plane's processes, living or dead. */
  List<String> list(long lineage) {
    String prefix = prefix(lineage);
    return list().stream().filter(name -> name.startsWith(prefix)).toList();
  }

  List<String> list() {
    String[] names = dir.toFile().list();
    return names == null ? List.of() : List.of(names);
  }

  /** The holders that a will names, if its process is proved dead. */
  Optional<List<Long>> open(String will) {
    int file = Libc.open(path(will), Libc.READ, 0);
    if (file < 0) {
      return Optional.empty();
    }
    try {
      if (Libc.flock(file, Libc.TRY_SHARED) != 0 || !will.endsWith(identity(dir.resolve(will)))) {
        return Optional.empty();
      }
      List<Long> holders = new ArrayList<>();
      for (byte[] id = new byte[Long.BYTES]; Libc.read(file, id, id.length) == id.length; ) {
        holders.add(Longs.fromByteArray(id));
      }
      return Optional.of(holders);
    } catch (IOException gone) {
      return Optional.empty();
    } finally {
      Libc.close(file);
    }
  }

  /**
   * Whether this process, of these living ones, is to engage the undertaker: they may all die at
   * once. A will that names nobody is a warden's or an undertaker's, which can report them.
   */
  synchronized boolean fallsToUs(List<String> living) {
    return living.stream().allMatch(will -> dir.resolve(will).toFile().length() > 0)
        && living.stream().min(Comparator.naturalOrder()).filter(ownNames::contains).isPresent();
  }

  void delete(String will) {
    Libc.unlink(path(will));
  }

  private String identity(Path file) throws IOException {
    Map<String, Object> found =
        Files.readAttributes(file, "unix:uid,dev,ino", LinkOption.NOFOLLOW_LINKS);
    // The folder may have been cleared away, and made again by somebody else.
    check(Integer.valueOf(Libc.geteuid()).equals(found.get("uid")), file);
    return boot + "_" + found.get("dev") + "_" + found.get("ino");
  }

  private String path(String will) {
    return dir + "/" + will;
  }

  private static String prefix(long lineage) {
    return Long.toHexString(lineage) + "_";
  }

  private static void check(boolean done, Object file) throws IOException {
    if (!done) {
      throw new IOException("cannot use " + file + ", errno " + Native.getLastError());
    }
  }
}
