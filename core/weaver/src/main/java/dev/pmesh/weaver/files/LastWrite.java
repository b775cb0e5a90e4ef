package dev.pmesh.weaver.files;

import static net.bytebuddy.matcher.ElementMatchers.isPublic;
import static net.bytebuddy.matcher.ElementMatchers.namedOneOf;

import com.google.auto.service.AutoService;
import dev.pmesh.policy.Label;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.io.FileDescriptor;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import net.bytebuddy.asm.Advice;
import org.jspecify.annotations.Nullable;

/**
 * Notes a file's size and time after each write of a service's. If they differ later, a program
 * with no enforcer has written there, and the stamp no longer says whose data the file holds. That
 * matters only under consent, in a listed place that is not stateless.
 */
@AutoService(Weaving.class)
public final class LastWrite implements Weaving {
  @Override
  public void declare(Weaver weaver) {
    for (String writer :
        List.of(
            "java.io.FileOutputStream", "java.io.RandomAccessFile", "sun.nio.ch.FileChannelImpl")) {
      weaver.advise(
          writer,
          namedOneOf("write", "writeBytes", "writeChars", "transferFrom", "truncate")
              .and(isPublic()),
          Write.class);
    }
  }

  static final class Write {
    @Advice.OnMethodEnter(inline = false)
    static @Nullable Object enter(
        @Advice.FieldValue("fd") FileDescriptor descriptor,
        @Advice.FieldValue("path") @Nullable String path)
        throws IOException {
      Places places = Places.now();
      if (places == null || !places.askWhose()) {
        return null;
      }
      OpenFile file = OpenFile.behind(descriptor, path);
      return file.beginWrite(descriptor) ? file : null;
    }

    @Advice.OnMethodExit(inline = false, onThrowable = Throwable.class)
    static void exit(
        @Advice.FieldValue("fd") FileDescriptor descriptor, @Advice.Enter @Nullable Object begun) {
      if (begun instanceof OpenFile file) {
        file.endWrite(descriptor);
      }
    }
  }

  /** Whether a file has bytes that may not be those which a service left. */
  static boolean isOutdated(StoredLabel file, byte @Nullable [] version) throws IOException {
    return version == null || (version.length > 0 && !Arrays.equals(version, file.lastWrite()));
  }

  /** What the file at a path gains for that. */
  static Label ofChanges(String path) throws IOException {
    Label changed = Places.ofChangedFile(path);
    return changed != null && isOutdated(StoredLabel.of(path), Inode.version(path))
        ? changed
        : Label.PUBLIC;
  }

  /** Call once a service's copy has its bytes and its stamp. */
  static void copied(String path) {
    if (Places.ofChangedFile(path) != null) {
      StoredLabel.of(path).noteWrite(Inode.version(path));
    }
  }
}
