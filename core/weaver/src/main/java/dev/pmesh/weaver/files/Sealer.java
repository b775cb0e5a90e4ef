package dev.pmesh.weaver.files;

import dev.pmesh.policy.Label;
import java.io.FileDescriptor;
import java.io.IOException;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the {@link Seal} of one file in a listed place while this process writes to it. One span
 * answers for many writes, and the last writer to close the file seals it exactly.
 */
final class Sealer {
  private static final long REACH = TimeUnit.SECONDS.toNanos(1);

  private static final Map<FileDescriptor, Sealer> BY_DESCRIPTOR = new ConcurrentHashMap<>();

  /** A file has room for few attributes, so its writers share one. */
  private static final Map<Object, Sealer> BY_FILE = new HashMap<>();

  private final @Nullable Object file;
  private int writers;
  private volatile @Nullable Seal span;

  private Sealer(@Nullable Object file) {
    this.file = file;
  }

  /** Call it before a change. Null if the file needs no seal. */
  static @Nullable Sealer before(FileDescriptor descriptor, @Nullable String path)
      throws IOException {
    if (Places.now() == null || !StoredLabel.isAvailable() || !descriptor.valid()) {
      return null;
    }
    Label place = OpenFile.behind(descriptor, path).place(descriptor);
    if (place == null) {
      return null;
    }
    Sealer sealer = BY_DESCRIPTOR.get(descriptor);
    if (sealer == null) {
      sealer = join(descriptor, Seal.regularFile(Contents.pathTo(descriptor)));
    }
    if (sealer.isDue()) {
      sealer.renew(descriptor, place);
    }
    return sealer;
  }

  /** A slow change may have outlasted its span. */
  void after(FileDescriptor descriptor) throws IOException {
    if (isDue()) {
      renew(descriptor, null);
    }
  }

  static void closing(FileDescriptor descriptor) throws IOException {
    Sealer sealer = BY_DESCRIPTOR.isEmpty() ? null : BY_DESCRIPTOR.remove(descriptor);
    if (sealer != null && leave(sealer)) {
      sealer.end(Contents.pathTo(descriptor));
    }
  }

  private static synchronized Sealer join(
      FileDescriptor descriptor, @Nullable BasicFileAttributes file) {
    return BY_DESCRIPTOR.computeIfAbsent(
        descriptor,
        first -> {
          Sealer sealer =
              file == null
                  ? new Sealer(null)
                  : BY_FILE.computeIfAbsent(file.fileKey(), Sealer::new);
          sealer.writers++;
          return sealer;
        });
  }

  private static synchronized boolean leave(Sealer sealer) {
    return --sealer.writers == 0 && BY_FILE.remove(sealer.file) != null;
  }

  private boolean isDue() {
    Seal present = span;
    return file != null
        && (present == null || Math.abs(Seal.now() - present.from() - REACH) > REACH / 2);
  }

  /** The place is null if the latest change is known to be this process's. */
  private synchronized void renew(FileDescriptor descriptor, @Nullable Label place)
      throws IOException {
    if (!isDue() || !descriptor.valid()) {
      return;
    }
    String path = Contents.pathTo(descriptor);
    // Opening a file to replace it has changed it already, and left nobody's bytes.
    if (place != null && !Seal.isEmpty(path) && Seal.isBroken(path)) {
      Contents.stamp(path, place);
    }
    Seal next = Seal.around(Seal.now(), REACH);
    next.putOn(path);
    pass(path, next);
  }

  private synchronized void end(String path) throws IOException {
    if (!Seal.isBroken(path)) {
      pass(path, null);
    }
  }

  private void pass(String path, @Nullable Seal next) throws IOException {
    Seal.close(path);
    Seal ended = span;
    span = next;
    if (ended != null) {
      ended.takeOff(path);
    }
  }
}
