package dev.pmesh.weaver.files;

import static java.util.Objects.requireNonNull;
import static net.bytebuddy.matcher.ElementMatchers.isConstructor;
import static net.bytebuddy.matcher.ElementMatchers.isPublic;
import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.namedOneOf;
import static net.bytebuddy.matcher.ElementMatchers.takesArguments;

import com.google.auto.service.AutoService;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.enforcer.exits.HandOver;
import dev.pmesh.enforcer.exits.Logs;
import dev.pmesh.enforcer.exits.Pass;
import dev.pmesh.enforcer.exits.Sockets;
import dev.pmesh.policy.Label;
import dev.pmesh.weaver.logs.StandardStreams;
import dev.pmesh.weaver.logs.StreamWrites;
import dev.pmesh.weaver.runtime.Internals;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import dev.pmesh.weaver.sockets.Backlog;
import java.io.Closeable;
import java.io.File;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.AsynchronousCloseException;
import java.nio.channels.FileChannel;
import java.nio.channels.SocketChannel;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.JarFile;
import net.bytebuddy.asm.Advice;
import net.bytebuddy.implementation.bytecode.assign.Assigner.Typing;
import org.jspecify.annotations.Nullable;

/**
 * Guards files and the standard streams against zones that hold data, and gives code that reads a
 * file the label of its {@link Contents}.
 */
@AutoService(Weaving.class)
public final class FileWeaving implements Weaving {
  @Override
  public void declare(Weaver weaver) {
    // Loading a class reads a file, so this advice must have its classes beforehand.
    boolean unused = Contents.anyLabel();
    CodeFiles.prepare();
    for (String reader :
        List.of(
            "java.io.FileInputStream", "java.io.RandomAccessFile", "sun.nio.ch.FileChannelImpl")) {
      weaver.advise(reader, namedOneOf("read", "readLine").and(isPublic()), Read.class);
    }
    weaver.advise(
        "sun.nio.fs.UnixFileSystemProvider", named("newAsynchronousFileChannel"), AsyncRead.class);
    weaver.advise("java.util.zip.ZipFile$CleanableResource", isConstructor(), OpenZip.class);
    weaver.advise(
        "sun.net.www.protocol.jar.JarFileFactory", named("getCachedJarFile"), CachedZip.class);
    String stream = "java.io.FileOutputStream";
    weaver.advise(stream, named("write").and(isPublic()), StreamWrite.class);
    weaver.advise("sun.nio.ch.FileChannelImpl", named("write").and(isPublic()), Write.class);
    weaver.advise("sun.nio.ch.FileChannelImpl", named("transferFrom").and(isPublic()), Copy.class);
    weaver.advise("sun.nio.ch.FileChannelImpl", namedOneOf("map", "transferTo"), Bulk.class);
    weaver.advise(
        "java.io.RandomAccessFile",
        namedOneOf("write", "writeBytes", "writeChars").and(isPublic()),
        Write.class);
    weaver.advise("sun.nio.ch.SimpleAsynchronousFileChannelImpl", named("implWrite"), Async.class);
    weaver.advise(
        "sun.nio.ch.SimpleAsynchronousFileChannelImpl", named("implRead"), AsyncReadOn.class);
    // A write may come before the channel's thread makes the read.
    weaver.advise(
        "sun.nio.ch.AsynchronousFileChannelImpl",
        named("end").and(takesArguments(0)),
        AsyncReadOver.class);
    weaver.advise("java.util.prefs.AbstractPreferences", named("put"), Async.class);
    // A connection's thread must not gain a label by reading its certificate.
    weaver.advise("dev.pmesh.protocol.tls.KeyMaterial", named("read"), OwnFiles.class);
    ReadAhead.declare(weaver);
  }

  static final class Read {
    @Advice.OnMethodEnter(inline = false)
    static @Nullable Object enter(
        @Advice.FieldValue("fd") FileDescriptor descriptor,
        @Advice.FieldValue("path") @Nullable String path)
        throws IOException {
      return !Contents.anyLabel()
              || (path != null && CodeFiles.isNamedAsOne(path))
              || Places.now() == null
              || Pass.current() != null
          ? null
          : OpenFile.behind(descriptor, path).ofUnstampedBytes(descriptor);
    }

    @Advice.OnMethodExit(inline = false)
    static void exit(
        @Advice.FieldValue("fd") FileDescriptor descriptor,
        @Advice.FieldValue("path") @Nullable String path,
        @Advice.Origin("#d") String signature,
        @Advice.Enter @Nullable Object unstamped,
        @Advice.Return(typing = Typing.DYNAMIC) @Nullable Object result)
        throws IOException {
      from(descriptor, path);
      // Without arguments, it gives the byte and not a count.
      if (unstamped instanceof Label place
          && result instanceof Number number
          && number.longValue() >= (signature.startsWith("()") ? 0 : 1)) {
        Contents.gain(place);
      }
    }

    static void from(FileDescriptor descriptor, @Nullable String path) throws IOException {
      if (!Contents.anyLabel() || (path != null && isCode(descriptor, path))) {
        return;
      }
      // A copy's label is noted first and stored later, so it is looked for in that order.
      if (Contents.any() && path == null) {
        Contents.readIfAny(Contents.keyNow(descriptor));
      } else if (Contents.any()) {
        OpenFile.behind(descriptor, path).wasRead(descriptor);
      }
      Label stamp = StoredLabel.findAgain(descriptor);
      if (Pass.current() == null) {
        Contents.gain(Undeclared.ofOpenFile(descriptor, path, stamp != null));
      }
      if (Places.now() != null && Pass.current() == null) {
        OpenFile file = OpenFile.behind(descriptor, path);
        stamp = (stamp == null ? file.foreign(descriptor) : stamp).join(file.ofPlace(descriptor));
      }
      Contents.gain(stamp);
      if (!descriptor.valid() && path != null) {
        Contents.gain(StoredLabel.of(path).find());
      }
    }

    /**
     * Whether it is code, and no service has given it a label. Then the advice loads no class,
     * which would move the position of the loader's own read.
     */
    private static boolean isCode(FileDescriptor descriptor, String path) throws IOException {
      if (!CodeFiles.isNamedAsOne(path)) {
        return false;
      }
      Label stamp = StoredLabel.findAgain(descriptor);
      return descriptor.valid()
          && (stamp == null || Exits.isPublic(stamp))
          && CodeFiles.isOneOrUnplaced(descriptor, path);
    }
  }

  /** All who have one zip file open share its list of entries, which only the first has read. */
  static final class OpenZip {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.Argument(2) File file, @Advice.FieldValue("zsrc") Object shared)
        throws IOException {
      if (Contents.anyLabel()) {
        Read.from(Internals.descriptorOfZip(shared), file.getPath());
      }
    }
  }

  /** All connections to one {@code jar:} URL get the file that the first has opened. */
  static final class CachedZip {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.Return @Nullable JarFile zip) throws IOException {
      if (zip != null && Contents.anyLabel()) {
        Object shared = Internals.sourceOf(zip);
        if (shared != null) {
          Read.from(Internals.descriptorOfZip(shared), zip.getName());
        }
      }
    }
  }

  static final class OwnFiles {
    @Advice.OnMethodEnter(inline = false)
    static Object enter() {
      return Pass.withoutData();
    }

    @Advice.OnMethodExit(inline = false, onThrowable = Throwable.class)
    static void exit(@Advice.Enter Object pass) {
      ((Pass) pass).close();
    }
  }

  /** Stamps a file that a logger writes under a pass. */
  private static void stampLog(Pass pass, FileDescriptor descriptor, @Nullable String path)
      throws IOException {
    HandOver passed = pass.handOver();
    if (Exits.everGuarded() && (passed != null || pass.archives())) {
      Label label = passed != null ? passed.label() : Custody.current().label();
      OpenFile.behind(descriptor, path).willHold(descriptor, label, Contents.LOG);
    }
  }

  static final class AsyncReadOn {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.FieldValue("fdObj") FileDescriptor descriptor) throws IOException {
      Read.from(descriptor, null);
    }
  }

  static final class AsyncReadOver {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.FieldValue("fdObj") FileDescriptor descriptor) {
      try {
        Read.from(descriptor, null);
      } catch (IOException damagedMeanwhile) {
        // To throw here would leave the channel locked and its reader waiting.
        Contents.gain(requireNonNull(Exits.lastGate()).everHeld());
      }
    }
  }

  /** An asynchronous channel does not keep its path, so it is also read when it is opened. */
  static final class AsyncRead {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.Argument(0) Path path) throws IOException {
      Contents.gain(Contents.labelOf(path.toString()));
    }
  }

  static final class StreamWrite {
    /** Says whether it has made the write itself, or dropped it. */
    @Advice.OnMethodEnter(inline = false, skipOn = Advice.OnNonDefaultValue.class)
    static boolean enter(
        @Advice.This FileOutputStream out,
        @Advice.FieldValue("fd") FileDescriptor descriptor,
        @Advice.FieldValue("path") @Nullable String path,
        @Advice.AllArguments Object[] arguments)
        throws IOException {
      Pass pass = Pass.current();
      HandOver passed = pass == null ? null : pass.handOver();
      Zone zone = pass == null ? Backlog.writer(out, Exits.writer()) : null;
      if (pass != null) {
        try {
          stampLog(pass, descriptor, path);
        } catch (UnmarkedLog refused) {
          if (passed == null) {
            throw refused;
          }
          StandardStreams.notice(out, StandardStreams.withheldFor(refused));
          return true;
        }
      } else if (zone == null && StandardStreams.include(descriptor)) {
        Logs.countPublic();
      } else if (zone == null) {
        LocalExit.willWritePublic(descriptor, path);
      }
      if (passed == null && zone == null) {
        return false;
      }
      ByteBuffer bytes = bytes(arguments);
      if (passed != null) {
        if (!StreamWrites.write(out, bytes, passed)) {
          // A logger that is thrown an error stops, or keeps the bytes for its next write.
          StandardStreams.notice(
              out, " (cut short) [" + Exits.outcome(passed.obstacle()).getMessage() + "]");
        }
      } else if (StandardStreams.include(descriptor)) {
        StandardStreams.write(out, bytes, requireNonNull(zone));
      } else {
        return toFile(
            out, descriptor, bytes, requireNonNull(zone), LocalExit.behind(descriptor, path));
      }
      return true;
    }

    private static boolean toFile(
        FileOutputStream out,
        FileDescriptor descriptor,
        ByteBuffer bytes,
        Zone zone,
        LocalExit exit)
        throws IOException {
      if (exit.unpacks(zone, bytes)) {
        return false;
      }
      try (HandOver handOver =
          exit.startWrite(zone, out, descriptor, sink -> Exits.rest(zone, sink))) {
        if (handOver != null && !StreamWrites.write(out, bytes, handOver)) {
          exit.cutShort();
          throw exit.failure(out, Exits.outcome(handOver.obstacle()));
        }
        return handOver != null;
      }
    }

    private static ByteBuffer bytes(Object[] arguments) {
      if (arguments[0] instanceof Integer oneByte) {
        return ByteBuffer.wrap(new byte[] {oneByte.byteValue()});
      }
      byte[] all = (byte[]) arguments[0];
      return arguments.length == 1
          ? ByteBuffer.wrap(all)
          : ByteBuffer.wrap(all, (Integer) arguments[1], (Integer) arguments[2]);
    }
  }

  static final class Write {
    @Advice.OnMethodEnter(inline = false)
    static @Nullable Object enter(
        @Advice.This Closeable file,
        @Advice.FieldValue("fd") FileDescriptor descriptor,
        @Advice.FieldValue("path") @Nullable String path,
        @Advice.Argument(value = 0, typing = Typing.DYNAMIC) Object written)
        throws IOException {
      Pass pass = Pass.current();
      if (pass != null) {
        HandOver passed = pass.handOver();
        if (passed == null || passed.sink().startsWith("log:")) {
          stampLog(pass, descriptor, path);
        } else {
          Zone writer = Exits.zone();
          if (writer != null) {
            OpenFile.behind(descriptor, path).willHoldAsSink(writer, descriptor, passed);
          }
        }
        if (passed == null || passed.isArmedThroughout()) {
          return null;
        }
        if (!passed.wake()) {
          Exits.shut(file);
          throw new IOException(Exits.outcome(passed.obstacle()));
        }
        return (Runnable) passed::rest;
      }
      Zone zone = Backlog.writer(file, Exits.writer());
      if (zone == null) {
        LocalExit.willWritePublic(descriptor, path);
        return null;
      }
      LocalExit exit = LocalExit.behind(descriptor, path);
      HandOver handOver =
          exit.unpacks(zone, written)
              ? null
              : exit.startWrite(zone, file, descriptor, sink -> Exits.begin(zone, sink, file));
      if (handOver == null) {
        return null;
      }
      return (Runnable) handOver::close;
    }

    @Advice.OnMethodExit(inline = false, onThrowable = Throwable.class)
    static void exit(@Advice.Enter @Nullable Object after) {
      Sockets.finish(after);
    }
  }

  /**
   * Only from a regular file can the kernel copy by itself. Any other source may keep the thread
   * waiting, and the JDK passes each piece of it to {@code write}.
   */
  static final class Copy {
    @Advice.OnMethodEnter(inline = false)
    static @Nullable Object enter(
        @Advice.This Closeable file,
        @Advice.FieldValue("fd") FileDescriptor descriptor,
        @Advice.FieldValue("path") @Nullable String path,
        @Advice.Argument(0) Object source)
        throws IOException {
      if (!(source instanceof FileChannel from) || from.size() == 0) {
        return null;
      }
      if (Contents.anyLabel()) {
        from.read(Bulk.NOTHING, 0);
      }
      return Write.enter(file, descriptor, path, Bulk.NOTHING);
    }

    /** Once a piece has been written, the JDK takes a failure for the end of the source. */
    @Advice.OnMethodExit(inline = false, onThrowable = Throwable.class)
    static void exit(
        @Advice.This FileChannel file,
        @Advice.FieldValue("fd") FileDescriptor descriptor,
        @Advice.FieldValue("path") @Nullable String path,
        @Advice.Enter @Nullable Object after,
        @Advice.Thrown @Nullable Throwable failure)
        throws IOException {
      Sockets.finish(after);
      if (failure == null && !file.isOpen() && Exits.uncheckedWriter() != null) {
        // The check says why the guard closed the file, unless the reason has passed.
        Sockets.finish(Write.enter(file, descriptor, path, Bulk.NOTHING));
        throw new AsynchronousCloseException();
      }
    }
  }

  /** Ways for a channel's bytes to go out that pass no {@code write}. */
  static final class Bulk {
    private static final ByteBuffer NOTHING = ByteBuffer.allocate(0);

    @Advice.OnMethodEnter(inline = false)
    static void enter(
        @Advice.This FileChannel file,
        @Advice.FieldValue("fd") FileDescriptor descriptor,
        @Advice.FieldValue("path") @Nullable String path,
        @Advice.Argument(0) Object mode,
        @Advice.Argument(2) Object target)
        throws IOException {
      Read.from(descriptor, path);
      boolean writable =
          mode instanceof FileChannel.MapMode && mode.toString().startsWith("READ_WRITE");
      Gate gate = writable && Pass.current() == null ? Exits.lastGate() : null;
      if (gate != null && (Exits.anyOpen() || !Exits.isPublic(gate.everHeld()))) {
        RefusedException refused = gate.refusal(RefusedException.Reason.UNTRACEABLE, Mappings.CURE);
        throw new IOException(refused.getMessage(), refused);
      }
      if (target instanceof FileChannel
          ? Exits.everGuarded()
          : target instanceof SocketChannel && Exits.uncheckedWriter() != null) {
        ((WritableByteChannel) target).write(NOTHING);
      }
    }
  }

  static final class Async {
    @Advice.OnMethodEnter(inline = false)
    static void enter() {
      Zone zone = Exits.uncheckedWriter();
      if (zone != null) {
        throw zone.gate()
            .refusal(
                RefusedException.Reason.UNTRACEABLE,
                "asynchronous file channels and preferences could write after a tightening; use a FileChannel or a FileSink");
      }
    }
  }
}
