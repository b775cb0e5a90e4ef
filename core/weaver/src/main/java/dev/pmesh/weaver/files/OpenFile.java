package dev.pmesh.weaver.files;

import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.enforcer.exits.HandOver;
import dev.pmesh.policy.Label;
import java.io.File;
import java.io.FileDescriptor;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The label of one open file: it stamps the file for writers, and tells readers what is not
 * stamped.
 */
final class OpenFile {
  private final String path;

  /** Whether the path leads nowhere, as for a bare descriptor. */
  private final boolean nameless;

  /** Found at first need. */
  private volatile @Nullable String key;

  private volatile @Nullable Contents contents;

  /** What has been stored with the file. */
  private volatile Label stored = Label.PUBLIC;

  private volatile boolean stamped;

  /** Whether a reader has found a stamp, whoever wrote it. */
  private volatile boolean seenStamped;

  /** The file's place, under the policy that was last asked. */
  private volatile @Nullable Placed placed;

  /** Its label, once it has been found to have bytes and no stamp. */
  private volatile @Nullable Label foreign;

  /** The writes that are under way, during which {@link LastWrite} cannot be up to date. */
  private int writes;

  private record Placed(
      Places places, @Nullable Label label, Label ofAnyFile, @Nullable Label ofChanged) {}

  OpenFile(String path, boolean nameless) {
    this.path = path;
    this.nameless = nameless;
  }

  static OpenFile behind(FileDescriptor descriptor, @Nullable String path) {
    return LocalExit.behind(descriptor, path).open();
  }

  /** The label that the file is known to have been given. */
  Label stamp() {
    Contents noted = contents;
    return noted == null ? stored : stored.join(noted.settled());
  }

  /** In a listed place, public data needs a stamp too. */
  void willHoldPublic(FileDescriptor descriptor) throws IOException {
    if (!stamped && place(descriptor) != null) {
      willHold(descriptor, Label.PUBLIC, null);
    }
  }

  private @Nullable Label place(FileDescriptor descriptor) {
    Placed now = placed(descriptor);
    return now == null ? null : now.label;
  }

  /** What the file has for being in its place, whatever its stamp. */
  Label ofPlace(FileDescriptor descriptor) throws IOException {
    Placed now = placed(descriptor);
    if (now == null || ofChanges(now, descriptor).equals(Label.PUBLIC)) {
      return now == null ? Label.PUBLIC : now.ofAnyFile;
    }
    return now.ofAnyFile.join(ofChangesBetweenWrites(now, descriptor));
  }

  /** A service may just have been between its write and the note of it. */
  private synchronized Label ofChangesBetweenWrites(Placed now, FileDescriptor descriptor)
      throws IOException {
    if (writes > 0) {
      return ofChanges(now, descriptor);
    }
    Inode.lock(descriptor, true);
    try {
      return ofChanges(now, descriptor);
    } finally {
      Inode.unlock(descriptor);
    }
  }

  private static Label ofChanges(Placed now, FileDescriptor descriptor) throws IOException {
    Label changed = now.ofChanged;
    return changed != null
            && LastWrite.isOutdated(StoredLabel.of(descriptor), Inode.version(descriptor))
        ? changed
        : Label.PUBLIC;
  }

  /** Keeps a write from hiding another program's. If true, call {@link #endWrite} after it. */
  synchronized boolean beginWrite(FileDescriptor descriptor) throws IOException {
    Placed now = descriptor.valid() ? placed(descriptor) : null;
    if (now == null || now.ofChanged == null) {
      return false;
    }
    if (writes > 0) {
      writes++;
      return true;
    }
    // Until the note, as another service would take this write for a stranger's.
    Inode.lock(descriptor, false);
    try {
      Label changed = ofChanges(now, descriptor);
      if (changed.equals(Label.PUBLIC)
          || StoredLabel.of(descriptor).add(changed.join(foreign(descriptor)), null)) {
        writes = 1;
      }
      return writes == 1;
    } finally {
      if (writes == 0) {
        Inode.unlock(descriptor);
      }
    }
  }

  synchronized void endWrite(FileDescriptor descriptor) {
    if (--writes == 0) {
      StoredLabel.of(descriptor).noteWrite(Inode.version(descriptor));
      Inode.unlock(descriptor);
    }
  }

  private @Nullable Placed placed(FileDescriptor descriptor) {
    Places places = Places.now();
    if (places == null) {
      return null;
    }
    Placed known = placed;
    if (known == null || known.places != places) {
      String now = keyNow(descriptor);
      String given = nameless ? now : path;
      known =
          new Placed(
              places,
              places.labelOf(given, now),
              places.ofAnyFile(given, now),
              places.ofChangedFile(given, now));
      placed = known;
    }
    return known;
  }

  /**
   * Call it before a read. Gives the label of any bytes that it gets while the file has no stamp,
   * since a service may have emptied and stamped the file by the time the read is over.
   */
  @Nullable Label ofUnstampedBytes(FileDescriptor descriptor) throws IOException {
    Label place = seenStamped ? null : place(descriptor);
    if (place == null) {
      return null;
    }
    Contents noted = Contents.any() ? Contents.find(keyNow(descriptor)) : null;
    seenStamped =
        (noted != null && noted.has(Label.PUBLIC, null))
            || StoredLabel.findAgain(descriptor) != null;
    return seenStamped ? null : place;
  }

  /** The label of what a program with no enforcer has left in the open file. */
  Label foreign(FileDescriptor descriptor) throws IOException {
    Label place = foreign == null ? place(descriptor) : null;
    Contents noted = contents;
    if (place != null && (noted == null || !noted.has(Label.PUBLIC, null))) {
      String now = Contents.keyNow(descriptor);
      if (now == null
          ? Contents.lacksStamp(key(), key())
          : Contents.lacksStamp(Contents.pathTo(descriptor), now)) {
        foreign = place;
      } else {
        // A writer may have stamped it since the caller looked.
        return Objects.requireNonNullElse(StoredLabel.findAgain(descriptor), Label.PUBLIC);
      }
    }
    return Objects.requireNonNullElse(foreign, Label.PUBLIC);
  }

  /**
   * Data with this label is about to go through this open file.
   *
   * @param sink the name that an adapter gives the file
   */
  void willHold(FileDescriptor descriptor, Label written, @Nullable String sink)
      throws IOException {
    Contents known = contents;
    if ((stamped && stored.covers(written)) || (known != null && known.has(written, sink))) {
      return;
    }
    Label label = written.join(foreign(descriptor));
    String file = Contents.pathTo(descriptor);
    if (StoredLabel.of(descriptor).addAsWriter(file, label, sink)) {
      stored = stored.join(label);
    } else {
      if (!Exits.isPublic(written) && isKept(descriptor)) {
        requireNoStampNeeded(descriptor, sink);
      }
      if (nameless) {
        stored = stored.join(label);
      } else {
        note(keyNow(descriptor), label, sink);
      }
    }
    stamped = true;
  }

  private void requireNoStampNeeded(FileDescriptor descriptor, @Nullable String sink)
      throws IOException {
    if (!Contents.LOG.equals(sink)) {
      throw StoredLabel.noAttributes(keyNow(descriptor));
    }
    Undeclared.requireKnownAsALog(keyNow(descriptor), StoredLabel.of(descriptor));
  }

  /** Whether it is a regular file that has a name, by which another process could read it. */
  private boolean isKept(FileDescriptor descriptor) {
    return new File(keyNow(descriptor)).isFile();
  }

  /** As {@link #willHold}, for an adapter, whose own check is against its sink alone. */
  void willHoldAsSink(Zone zone, FileDescriptor descriptor, HandOver checked) throws IOException {
    Label label = checked.label();
    if (!Exits.isPublic(label) && Inode.names(descriptor) != 1) {
      HardLinks.requireNone(
          zone.gate(), StoredLabel.isAvailable() ? Contents.pathTo(descriptor) : key());
    }
    willHold(descriptor, label, checked.sink());
  }

  private void note(String now, Label label, @Nullable String sink) {
    Contents known = contents;
    if (known != null) {
      known.add(label, sink);
    }
    File file = new File(now);
    // A scratch file is deleted as soon as it is open.
    if (file.isFile() || !file.exists()) {
      Contents named = Contents.of(now);
      named.add(label, sink);
      contents = known == null ? named : known;
    }
  }

  /** This thread has read from this open file. */
  void wasRead(FileDescriptor descriptor) {
    Contents known = contents;
    if (known == null) {
      known = Contents.find(keyNow(descriptor));
    }
    if (known == null) {
      // Another process may have renamed it.
      Contents.readIfAny(key());
    } else {
      contents = known;
      known.read();
    }
  }

  private String keyNow(FileDescriptor descriptor) {
    String now = Contents.keyNow(descriptor);
    return now == null ? key() : now;
  }

  String key() {
    String known = key;
    if (known == null) {
      known = Contents.key(path);
      key = known;
    }
    return known;
  }
}
