package dev.pmesh.sidecar.program;

import com.google.common.base.Preconditions;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import dev.pmesh.policy.Label;
import dev.pmesh.sidecar.program.Past.Entry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One stored list of programs, the newest first. Those that fall off its end share one entry, and
 * keep four bytes each to be known by. Once there is no room for those, it stands for any program.
 */
final class Runs {
  private static final byte WITHOUT_OLDER = 1;
  private static final byte WITH_OLDER = 2;
  private static final int ENTRIES = 64;
  private static final int OLDER = 4096;

  private final List<Entry> entries = new ArrayList<>();
  private final Set<Integer> olderIds = new LinkedHashSet<>();
  private @Nullable Entry older;

  /** Leaves out the runs that the policy's count of {@code emptied} has ended. */
  Runs(String key, byte @Nullable [] stored, int emptied) {
    if (stored == null) {
      return;
    }
    ByteBuffer in = ByteBuffer.wrap(stored);
    byte format = in.get();
    Preconditions.checkState(format <= WITH_OLDER, "a later release has written %s", key);
    if (format == WITH_OLDER) {
      older = entry(in);
      for (int left = in.getInt(); left > 0; left--) {
        olderIds.add(in.getInt());
      }
      if (older.emptied() < emptied) {
        older = null;
        olderIds.clear();
      }
    }
    while (in.hasRemaining()) {
      entries.add(entry(in));
    }
    entries.removeIf(each -> each.emptied() < emptied);
  }

  Optional<Entry> of(long program) {
    return entries.stream()
        .filter(each -> each.program() == program)
        .findFirst()
        .or(
            () ->
                Optional.ofNullable(older)
                    .filter(all -> olderIds.size() >= OLDER || olderIds.contains(shortId(program)))
                    .map(all -> all.as(program, all.emptied())));
  }

  boolean hasNearFront(Entry entry) {
    return entries.stream().limit(ENTRIES / 2).anyMatch(entry::equals);
  }

  void putFirst(Entry entry) {
    entries.removeIf(each -> each.program() == entry.program());
    entries.add(0, entry);
    if (entries.size() > ENTRIES) {
      Entry last = entries.remove(ENTRIES);
      Entry before = older == null ? last : older;
      older =
          before
              .with(last.firstVersion(), last.all(), last.withNoToken())
              .as(0, Math.max(before.emptied(), last.emptied()));
      if (olderIds.size() < OLDER) {
        olderIds.add(shortId(last.program()));
      }
    }
  }

  /** The low bits have chosen the list. */
  private static int shortId(long program) {
    return (int) (program >>> Integer.SIZE);
  }

  byte[] encode() {
    ByteArrayDataOutput out = ByteStreams.newDataOutput();
    out.writeByte(older == null ? WITHOUT_OLDER : WITH_OLDER);
    if (older != null) {
      write(older, out);
      out.writeInt(olderIds.size());
      olderIds.forEach(out::writeInt);
    }
    entries.forEach(entry -> write(entry, out));
    return out.toByteArray();
  }

  private static void write(Entry entry, ByteArrayDataOutput out) {
    out.writeLong(entry.program());
    out.writeInt(entry.emptied());
    out.writeLong(entry.firstVersion());
    for (byte[] label : List.of(entry.all().encode(), entry.withNoToken().encode())) {
      out.writeInt(label.length);
      out.write(label);
    }
  }

  private static Entry entry(ByteBuffer in) {
    return new Entry(in.getLong(), in.getInt(), in.getLong(), label(in), label(in));
  }

  private static Label label(ByteBuffer in) {
    byte[] bytes = new byte[in.getInt()];
    in.get(bytes);
    return Label.decode(bytes);
  }
}
