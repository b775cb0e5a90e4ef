package dev.pmesh.tidewell.fault;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.collect.ImmutableSet;
import com.google.common.io.Resources;
import dev.pmesh.tidewell.workload.Event.Fault;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Slow disks and clock steps for single processes, through a small library that they preload. */
final class Shim {
  static final ImmutableSet<Fault.Op> OPS =
      ImmutableSet.of(Fault.Op.SLOW_DISK, Fault.Op.CLOCK_STEP);
  private static final int SYNC_DELAY = 0;
  private static final int CLOCK_STEP = Long.BYTES;

  private final Path dir;
  private final Path library;
  private final Map<String, ByteBuffer> dials = new HashMap<>();
  private @Nullable String unavailable;

  Shim(Path dir) {
    this.dir = dir;
    this.library = dir.resolve("shim.so");
  }

  /** The wrapper for a process that a fault will hit. */
  synchronized List<String> wrapper(String name) throws IOException {
    if (dials.isEmpty() && unavailable == null) {
      compile();
    }
    if (unavailable != null) {
      return List.of();
    }
    // This process connects later, to judge the stores.
    System.setProperty("pmesh.mappedWithoutData", dir.toString());
    Path file = dir.resolve(name + ".dials");
    try (FileChannel channel = FileChannel.open(file, CREATE, READ, WRITE)) {
      ByteBuffer mapped = channel.map(FileChannel.MapMode.READ_WRITE, 0, 2L * Long.BYTES);
      dials.put(name, mapped.order(ByteOrder.nativeOrder()));
    }
    return List.of("env", "LD_PRELOAD=" + library, "PMESH_SHIM_DIALS=" + file);
  }

  Undo slowSyncs(String name, double millis) {
    return turn(name, SYNC_DELAY, Math.round(millis * 1e6));
  }

  Undo stepClock(String name, double seconds) {
    return turn(name, CLOCK_STEP, Math.round(seconds * 1e9));
  }

  private synchronized Undo turn(String name, int dial, long nanos) {
    if (unavailable != null) {
      throw new CannotInject(unavailable);
    }
    ByteBuffer shared = Objects.requireNonNull(dials.get(name));
    shared.putLong(dial, shared.getLong(dial) + nanos);
    return () -> turn(name, dial, -nanos);
  }

  private void compile() throws IOException {
    Files.createDirectories(dir);
    String source = Resources.toString(Resources.getResource(Shim.class, "shim.c"), UTF_8);
    try {
      if (library.toString().matches(".*[ :].*")) {
        throw new CannotInject("LD_PRELOAD takes no path with a space or a colon");
      }
      Tool.feed(source, "cc", "-O2", "-shared", "-fPIC", "-o", "" + library, "-xc", "-", "-ldl");
    } catch (CannotInject e) {
      unavailable = "it needs Linux and a C compiler (" + e.getMessage() + ")";
    }
  }
}
