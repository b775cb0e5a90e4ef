package dev.pmesh.weaver.heap;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;

/**
 * A {@code MemorySegment} leads to its scope, and that to the array or buffer that it was made
 * from. So the native segments of one arena are one place. This has what {@link Backing} cannot
 * tell from their fields.
 */
final class Segments {
  private static final String SEGMENT = "java/lang/foreign/MemorySegment";

  private Segments() {}

  /** The position of the argument that a static copy fills, or -1 for any other method. */
  static int targetOfCopy(String owner, String name, Type[] types) {
    if (owner.equals(SEGMENT) && name.equals("copy")) {
      for (int i = 1; i < types.length; i++) {
        String type = types[i].getInternalName();
        if (type.equals(SEGMENT) || type.equals(Code.OBJECT)) {
          return i;
        }
      }
    }
    return -1;
  }

  static boolean givesABuffer(Call call) {
    return call.owner().equals(SEGMENT) && call.name().equals("asByteBuffer");
  }

  /**
   * Attaches a native segment to its new buffer, as the JDK attaches a buffer to its slice. Only
   * woven code's are: a transport's buffers may all share the global scope.
   */
  record AsBuffer(Effect reading) implements Effect {
    @Override
    public Effect before(Object segment, @Nullable Object first, @Nullable Object last) {
      return this;
    }

    @Override
    public void after(Object segment, @Nullable Object first, @Nullable Object result) {
      reading.after(segment, first, result);
      if (result instanceof ByteBuffer buffer && buffer.isDirect()) {
        Object whole = Backing.of(buffer.getClass()).innermost(buffer);
        long attachment = Memory.LINKED.offset(whole.getClass(), "att");
        if (attachment != Shadows.NONE) {
          Memory.LINKED.replace(whole, attachment, null, segment);
        }
      }
    }
  }
}
