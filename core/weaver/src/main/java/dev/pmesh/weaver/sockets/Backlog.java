package dev.pmesh.weaver.sockets;

import com.google.common.collect.MapMaker;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.exits.Pass;
import dev.pmesh.weaver.logs.Marks;
import dev.pmesh.weaver.logs.Marks.Mark;
import dev.pmesh.weaver.runtime.Internals;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The labels of what may wait in the buffers above one file or socket. Any thread can flush those,
 * so each write to it answers for them all.
 */
public final class Backlog {
  private static final String ORIGIN = "data that waited in a buffer";

  /** By a file's stream or channel, or by a socket's {@link Wire}. */
  private static final Map<Object, Backlog> ALL = new MapMaker().weakKeys().makeMap();

  /** By whatever stands for the bytes. A buffer that is collected has taken them with it. */
  private final Map<Object, Mark> waiting = new MapMaker().weakKeys().concurrencyLevel(1).makeMap();

  /** The header of an entry whose name is missing. */
  private static final byte[] BROKEN_ENTRY =
      ByteBuffer.allocate(30)
          .order(ByteOrder.LITTLE_ENDIAN)
          .putInt(0x04034B50)
          .putShort(26, (short) 1)
          .array();

  private volatile boolean zipped;

  private Backlog() {}

  /** A zip file is being written to the exit. */
  void isZipped() {
    zipped = true;
  }

  /**
   * A file is about to be closed before its end. A reader of a zip stream takes one that stops
   * between entries for whole, so that is made to stop within one.
   */
  public static void spoilArchive(Object file) {
    Backlog backlog = find(file);
    if (backlog == null || !backlog.zipped) {
      return;
    }
    try (Pass noData = Pass.withoutData()) {
      if (file instanceof FileChannel channel) {
        channel.write(ByteBuffer.wrap(BROKEN_ENTRY));
      } else if (file instanceof FileOutputStream stream) {
        Internals.write(stream, BROKEN_ENTRY, 0, BROKEN_ENTRY.length);
      }
    } catch (IOException closedAlready) {
      // The caller reports the denial, which says more.
    }
  }

  static Backlog of(Object exit) {
    return ALL.computeIfAbsent(exit, first -> new Backlog());
  }

  static @Nullable Backlog find(Object exit) {
    return ALL.get(exit);
  }

  /** The zone to check a write against, given the thread's own. Null if that and all this are. */
  public static @Nullable Zone writer(Object exit, @Nullable Zone own) {
    Backlog backlog = find(exit);
    return backlog == null ? own : Marks.holderOfMarks(own, backlog.waiting.values(), ORIGIN);
  }

  /** Call it before the zone's bytes enter the buffer. */
  void add(Object keeper, Zone zone) {
    add(keeper, new Mark(zone, zone.label()));
  }

  private void add(Object keeper, Mark mark) {
    waiting.merge(
        keeper, mark, (before, now) -> new Mark(now.zone(), before.label().join(now.label())));
  }

  /** For bytes that have stuck in a buffer. */
  void copy(Object keeper, Object buffer) {
    Mark mark = waiting.get(keeper);
    if (mark != null) {
      add(buffer, mark);
    }
  }

  boolean has(Object keeper) {
    return waiting.containsKey(keeper);
  }

  /** Call it once the bytes have left every buffer. */
  void remove(Object keeper) {
    waiting.remove(keeper);
  }
}
