package dev.pmesh.tidewell.fault;

import com.google.common.collect.ImmutableSet;
import com.sun.jna.NativeLong;
import com.sun.jna.ptr.IntByReference;
import dev.pmesh.tidewell.plan.RunClock;
import dev.pmesh.tidewell.workload.Event.Fault;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Power losses and full disks. Each victim's folder is an ext4 file system in a sparse file. */
final class Disks {
  static final ImmutableSet<Fault.Op> OPS =
      ImmutableSet.of(Fault.Op.POWER_LOSS, Fault.Op.DISK_FULL);
  private static final long SIZE = 8L << 30;
  private static final long BLOCK = 4096;
  private static final NativeLong EXT4_IOC_SHUTDOWN = new NativeLong(0x8004587DL);
  private static final int EXT4_GOING_FLAGS_NOLOGFLUSH = 2;

  private final Path images;
  private final Map<Path, String> unavailable = new ConcurrentHashMap<>();

  private final List<Path> attached = new ArrayList<>();

  Disks(Path images) {
    this.images = images;
  }

  /** Gives a folder a disk of its own, before anything is in it. */
  void attach(Path dir, Path log) throws IOException {
    try {
      if (!Namespaces.isOwn("mnt")) {
        throw new CannotInject("a disk of its own needs root and a loop device");
      }
      Files.createDirectories(images);
      try (RandomAccessFile image = new RandomAccessFile(image(dir).toFile(), "rw")) {
        image.setLength(SIZE);
      }
      Tool.run("mkfs.ext4", "-q", "-m0", "-Elazy_journal_init=1,nodiscard", image(dir).toString());
      mount(Files.createDirectories(dir));
      Files.delete(dir.resolve("lost+found"));
      // The log must outlast the disk.
      Files.createSymbolicLink(log, Files.write(images.resolve(log.getFileName()), new byte[0]));
      attached.add(dir);
    } catch (CannotInject e) {
      unavailable.put(dir, String.valueOf(e.getMessage()));
    }
  }

  /** Makes what was set up on these disks durable: that is not what a fault is meant to test. */
  void settle() {
    attached.forEach(dir -> Tool.run("sync", "-f", dir.toString()));
  }

  /** Drops all that a killed process had not synced: the file system stops without a flush. */
  void losePower(Path dir) {
    require(dir, "the process was killed, but its unsynced writes were kept: ");
    Libc libc = Libc.load();
    int descriptor = libc.open(dir.toString(), Libc.O_RDONLY);
    try {
      libc.ioctl(descriptor, EXT4_IOC_SHUTDOWN, new IntByReference(EXT4_GOING_FLAGS_NOLOGFLUSH));
    } finally {
      libc.close(descriptor);
    }
    unmount(dir);
    mount(dir);
  }

  Undo fill(Path dir) throws IOException {
    require(dir, "");
    Path ballast = dir.resolve("ballast-" + System.nanoTime());
    long length = 0;
    for (long step = Files.getFileStore(dir).getUsableSpace(); step >= BLOCK; step /= 2) {
      try {
        Tool.run("fallocate", "-o", "" + length, "-l", "" + step, ballast.toString());
        length += step;
      } catch (CannotInject noRoomForThatMuch) {
        length = Files.size(ballast);
      }
    }
    if (Files.getFileStore(dir).getUsableSpace() > 16 * BLOCK) {
      Files.deleteIfExists(ballast);
      throw new CannotInject("the disk could not be filled");
    }
    return () -> Files.deleteIfExists(ballast);
  }

  private void require(Path dir, String prefix) {
    if (unavailable.containsKey(dir)) {
      throw new CannotInject(prefix + unavailable.get(dir));
    }
  }

  private void mount(Path dir) {
    Tool.run("mount", "-o", "loop,noinit_itable", image(dir).toString(), dir.toString());
  }

  /** The descendants of a killed process take a moment to let go of their files. */
  private static void unmount(Path dir) {
    for (int triesLeft = 100; ; triesLeft--) {
      try {
        Tool.run("umount", dir.toString());
        return;
      } catch (CannotInject busy) {
        if (triesLeft == 0) {
          throw new IllegalStateException(busy.getMessage(), busy);
        }
        RunClock.now().sleep(0.1);
      }
    }
  }

  private Path image(Path dir) {
    return images.resolve(dir.getFileName() + ".img");
  }
}
