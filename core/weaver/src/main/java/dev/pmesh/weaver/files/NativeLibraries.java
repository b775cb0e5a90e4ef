package dev.pmesh.weaver.files;

import dev.pmesh.weaver.authors.Author;
import java.nio.ByteBuffer;
import java.util.Set;

/**
 * Libraries unpack their native code when they are first used. That may be in any request, and a
 * failure would be for good.
 */
final class NativeLibraries {
  /** How ELF, Mach-O, its universal form and PE files begin. */
  private static final Set<Integer> MAGIC = Set.of(0x7F454C46, 0xCFFAEDFE, 0xCAFEBABE, 0x4D5A9000);

  private static final StackWalker STACK =
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

  private NativeLibraries() {}

  /**
   * Whether a library's static initializer is running, and has called no code of the application.
   */
  static boolean isLoading() {
    return STACK.walk(
        frames ->
            frames
                .takeWhile(frame -> Author.of(frame.getDeclaringClass()) != Author.APPLICATION)
                .anyMatch(frame -> frame.getMethodName().equals("<clinit>")));
  }

  /** Whether the first argument of a write is the start of native code. */
  static boolean begins(Object written) {
    Object bytes = written instanceof byte[] array ? ByteBuffer.wrap(array) : written;
    return bytes instanceof ByteBuffer buffer
        && buffer.remaining() >= Integer.BYTES
        && MAGIC.contains(buffer.slice().getInt());
  }
}
