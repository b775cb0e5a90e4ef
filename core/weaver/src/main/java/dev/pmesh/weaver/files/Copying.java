package dev.pmesh.weaver.files;

import dev.pmesh.policy.Label;
import java.io.IOException;
import java.nio.file.Path;
import net.bytebuddy.asm.Advice;
import org.jspecify.annotations.Nullable;

/** A copy that the JDK makes by itself. It is stamped as it is opened, before its first byte. */
record Copying(Path target, Label label) {
  static final ThreadLocal<@Nullable Copying> UNDER_WAY = new ThreadLocal<>();

  private static final int WRITE_ONLY = 1;

  @Advice.OnMethodExit(inline = false)
  static void exit(
      @Advice.Argument(0) Path path, @Advice.Argument(1) int flags, @Advice.Return int descriptor)
      throws IOException {
    Copying copy = (flags & WRITE_ONLY) == 0 ? null : UNDER_WAY.get();
    if (copy != null && copy.target.equals(path)) {
      StoredLabel.ofNewFile(descriptor, path, copy.label);
    }
  }
}
