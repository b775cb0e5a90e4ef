package dev.pmesh.weaver.files;

import static net.bytebuddy.matcher.ElementMatchers.isPublic;
import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.namedOneOf;

import dev.pmesh.weaver.runtime.Internals;
import dev.pmesh.weaver.runtime.Weaver;
import java.io.FileDescriptor;
import java.io.IOException;
import java.util.List;
import net.bytebuddy.asm.Advice;
import org.jspecify.annotations.Nullable;

/** Tells a {@link Sealer} of each change that this process makes to an open file. */
final class SealWeaving {
  private SealWeaving() {}

  static void declare(Weaver weaver) {
    // Loading a class closes a file, so this advice must have its class beforehand.
    Close.enter(new FileDescriptor());
    for (String writer :
        List.of(
            "java.io.FileOutputStream", "java.io.RandomAccessFile", "sun.nio.ch.FileChannelImpl")) {
      weaver.advise(
          writer,
          namedOneOf("write", "writeBytes", "writeChars", "truncate", "transferFrom")
              .and(isPublic()),
          Change.class);
    }
    weaver.advise("sun.nio.ch.FileChannelImpl", named("transferTo"), CopyOut.class);
    weaver.advise("java.io.FileDescriptor", named("close"), Close.class);
  }

  static final class Change {
    @Advice.OnMethodEnter(inline = false)
    static @Nullable Object enter(
        @Advice.FieldValue("fd") FileDescriptor descriptor,
        @Advice.FieldValue("path") @Nullable String path)
        throws IOException {
      return Sealer.before(descriptor, path);
    }

    @Advice.OnMethodExit(inline = false, onThrowable = Throwable.class)
    static void exit(
        @Advice.FieldValue("fd") FileDescriptor descriptor, @Advice.Enter @Nullable Object begun)
        throws IOException {
      if (begun instanceof Sealer sealer) {
        sealer.after(descriptor);
      }
    }
  }

  /** The kernel copies to the target past its {@code write}. */
  static final class CopyOut {
    @Advice.OnMethodEnter(inline = false)
    static @Nullable Object enter(@Advice.Argument(2) Object target) throws IOException {
      FileDescriptor descriptor = Internals.descriptorOfChannel(target);
      return descriptor == null ? null : Sealer.before(descriptor, Internals.pathOfChannel(target));
    }

    @Advice.OnMethodExit(inline = false, onThrowable = Throwable.class)
    static void exit(@Advice.Argument(2) Object target, @Advice.Enter @Nullable Object begun)
        throws IOException {
      FileDescriptor descriptor = Internals.descriptorOfChannel(target);
      if (descriptor != null) {
        Change.exit(descriptor, begun);
      }
    }
  }

  static final class Close {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.This FileDescriptor descriptor) {
      try {
        Sealer.closing(descriptor);
      } catch (IOException ignored) {
        // The file must be closed all the same, and its span ends by itself.
      }
    }
  }
}
