package dev.pmesh.weaver.sockets;

import static net.bytebuddy.matcher.ElementMatchers.isPublic;
import static net.bytebuddy.matcher.ElementMatchers.nameStartsWith;
import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.namedOneOf;
import static net.bytebuddy.matcher.ElementMatchers.takesArguments;

import com.google.auto.service.AutoService;
import com.google.common.collect.Iterables;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.exits.Accepted;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.enforcer.exits.Sockets;
import dev.pmesh.weaver.logs.StandardStreams;
import dev.pmesh.weaver.runtime.Internals;
import dev.pmesh.weaver.runtime.PerClass;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.io.BufferedWriter;
import java.io.FileOutputStream;
import java.io.Flushable;
import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.OutputStream;
import java.io.Writer;
import java.net.SocketImpl;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.SocketChannel;
import java.nio.channels.WritableByteChannel;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.ZipOutputStream;
import net.bytebuddy.asm.Advice;
import org.jspecify.annotations.Nullable;

/**
 * Puts what enters a buffer in the {@link Backlog} of the file or socket under it. Where it can, a
 * zone that holds data also writes through, so that the label does not stay there.
 */
@AutoService(Weaving.class)
public final class BufferWeaving implements Weaving {
  private static final String COMPRESSOR = "java.util.zip.DeflaterOutputStream";

  /** A generator asks for each token, and most write to memory. See {@link #exitUnder}. */
  private static final PerClass<Boolean> MAY_LEAD_OUT =
      new PerClass<>() {
        @Override
        protected Boolean workOut(Class<?> stream) {
          return Internals.mayWrap(stream)
              || Stream.of(
                      FileOutputStream.class,
                      FileChannel.class,
                      SocketImpl.class,
                      SocketChannel.class)
                  .anyMatch(exit -> exit.isAssignableFrom(stream));
        }
      };

  @Override
  public void declare(Weaver weaver) {
    var writes = nameStartsWith("write").or(named("append")).and(isPublic());
    for (String buffer :
        List.of(
            "java.io.BufferedOutputStream",
            "java.io.BufferedWriter",
            "java.io.ObjectOutputStream",
            "java.io.OutputStreamWriter",
            COMPRESSOR)) {
      weaver.advise(buffer, writes, WriteThrough.class);
    }
    weaver.advise(
        "java.util.zip.ZipOutputStream", namedOneOf("putNextEntry", "setComment"), Keep.class);
    weaver.advise(COMPRESSOR, named("close"), Finish.class);
    weaver.advise(
        "java.nio.channels.Channels",
        named("newWriter").and(takesArguments(3)),
        ChannelWriter.class);
    var drains = namedOneOf("flush", "close", "_closeInput");
    String json = "jackson.core.json.";
    weaver.adviseRelocated(json + "UTF8JsonGenerator", writes, JsonBytes.class);
    weaver.adviseRelocated(json + "UTF8JsonGenerator", drains, JsonBytesDrained.class);
    weaver.adviseRelocated(json + "WriterBasedJsonGenerator", writes, JsonText.class);
    weaver.adviseRelocated(json + "WriterBasedJsonGenerator", drains, JsonTextDrained.class);
  }

  /** What the backlog under these layers goes by. Null if no plain exit is there. */
  private static @Nullable Object exitUnder(List<Object> layers) throws IOException {
    Object bottom = Iterables.getLast(layers, null);
    if (bottom instanceof FileOutputStream || bottom instanceof FileChannel) {
      return bottom;
    }
    Wire wire = null;
    if (bottom instanceof SocketImpl socket) {
      wire = Sockets.wireOf(socket);
    } else if (bottom instanceof SocketChannel channel) {
      wire = Sockets.wireOf(channel);
    }
    return wire instanceof Outbound || wire instanceof Accepted ? wire : null;
  }

  /**
   * This thread's data is about to enter the buffers from the stream down.
   *
   * @param stays whether the keeper is a buffer that cannot write through
   * @return the backlog that now has the keeper, if one needs it
   */
  private static @Nullable Backlog enter(Object keeper, @Nullable Object stream, boolean stays)
      throws IOException {
    return stream == null || !MAY_LEAD_OUT.get(stream.getClass())
        ? null
        : enterLayers(keeper, stream, stays);
  }

  private static @Nullable Backlog enterLayers(Object keeper, Object stream, boolean stays)
      throws IOException {
    Zone zone = Exits.uncheckedWriter();
    if (zone == null) {
      return null;
    }
    List<Object> layers = Internals.layers(stream);
    Object exit = exitUnder(layers);
    if (exit == null || (exit instanceof Wire && Exits.holder() == null)) {
      return null;
    }
    // A compressor keeps its input even when flushed.
    List<Object> compressors =
        layers.stream().filter(DeflaterOutputStream.class::isInstance).toList();
    Backlog backlog = Backlog.of(exit);
    if (compressors.stream().anyMatch(ZipOutputStream.class::isInstance)) {
      backlog.isZipped();
    }
    if (stays || !compressors.isEmpty()) {
      check(layers.get(layers.size() - 1));
    }
    compressors.forEach(compressor -> backlog.add(compressor, zone));
    backlog.add(keeper, zone);
    return backlog;
  }

  /** An empty write, so that the code that is denied is the one whose data it is. */
  private static void check(Object bottom) throws IOException {
    if (bottom instanceof SocketImpl socket) {
      Sockets.finish(Sockets.wireOf(socket).beforeWrite(() -> Internals.close(socket), true));
    } else if (bottom instanceof WritableByteChannel channel) {
      channel.write(ByteBuffer.allocate(0));
    } else if (bottom instanceof FileOutputStream file && !StandardStreams.include(file.getFD())) {
      file.write(new byte[0]);
    }
  }

  /** The keeper has passed all that it had to the stream, whose own buffers may still have it. */
  private static void drained(Object keeper, @Nullable Flushable stream) {
    if (stream == null || !MAY_LEAD_OUT.get(stream.getClass()) || !Exits.everGuarded()) {
      return;
    }
    try {
      Object exit = exitUnder(Internals.layers(stream));
      Backlog backlog = exit == null ? null : Backlog.find(exit);
      if (backlog != null && backlog.has(keeper)) {
        stream.flush();
        backlog.remove(keeper);
      }
    } catch (IOException closedOrDenied) {
      // The label stays for any later write.
    }
  }

  static final class WriteThrough {
    /** One write's bytes, from when they enter the buffer until it has been flushed. */
    private static final class Write {
      @Nullable Backlog backlog;
    }

    @Advice.OnMethodEnter(inline = false)
    static @Nullable Object enter(@Advice.This Object buffer) throws IOException {
      Write write = new Write();
      write.backlog = BufferWeaving.enter(write, buffer, false);
      return write.backlog == null ? null : write;
    }

    @Advice.OnMethodExit(inline = false, onThrowable = Throwable.class)
    static void exit(
        @Advice.This Flushable buffer,
        @Advice.Enter @Nullable Object entered,
        @Advice.Thrown @Nullable Throwable thrown)
        throws IOException {
      // An object's own code can read data while the object is written.
      Object late =
          entered == null && buffer instanceof ObjectOutputStream ? enter(buffer) : entered;
      if (!(late instanceof Write write) || write.backlog == null) {
        return;
      }
      try {
        buffer.flush();
      } catch (IOException failure) {
        write.backlog.copy(write, buffer);
        if (thrown == null) {
          throw failure;
        }
      }
      write.backlog.remove(write);
    }
  }

  /** An archive writes its entries' names again at its end. */
  static final class Keep {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.This Object archive) throws IOException {
      BufferWeaving.enter(archive, archive, true);
    }
  }

  static final class Finish {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.This Object compressor, @Advice.FieldValue("out") OutputStream out) {
      drained(compressor, out);
    }
  }

  /** It is a bare encoder, whose buffer would not write through. */
  static final class ChannelWriter {
    @Advice.OnMethodExit(inline = false)
    @Advice.AssignReturned.ToReturned
    static Writer exit(@Advice.Return Writer encoder) {
      return new BufferedWriter(encoder, 1);
    }
  }

  /** Jackson's generators keep up to 8 KB, and are often shared. */
  static final class JsonBytes {
    @Advice.OnMethodEnter(inline = false)
    static void enter(
        @Advice.This Object generator, @Advice.FieldValue("_outputStream") @Nullable Object out)
        throws IOException {
      BufferWeaving.enter(generator, out, true);
    }
  }

  static final class JsonText {
    @Advice.OnMethodEnter(inline = false)
    static void enter(
        @Advice.This Object generator, @Advice.FieldValue("_writer") @Nullable Object out)
        throws IOException {
      BufferWeaving.enter(generator, out, true);
    }
  }

  static final class JsonBytesDrained {
    @Advice.OnMethodExit(inline = false)
    static void exit(
        @Advice.This Object generator,
        @Advice.FieldValue("_outputStream") @Nullable Flushable out) {
      drained(generator, out);
    }
  }

  static final class JsonTextDrained {
    @Advice.OnMethodExit(inline = false)
    static void exit(
        @Advice.This Object generator, @Advice.FieldValue("_writer") @Nullable Flushable out) {
      drained(generator, out);
    }
  }
}
