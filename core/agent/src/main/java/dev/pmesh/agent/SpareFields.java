package dev.pmesh.agent;

import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.lang.reflect.Modifier;
import java.nio.ByteBuffer;
import java.security.ProtectionDomain;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gives the JDK's futures and some atomics a field for their label, which costs far less than an
 * entry in a weak table. A class can gain a field only as it loads, and at that time no library is
 * in reach.
 */
public final class SpareFields implements ClassFileTransformer {
  /** The field's name. Its type is {@code Object}, and it is volatile and transient. */
  public static final String NAME = "purposeMeshMark";

  private static final String PACKAGE = "java/util/concurrent/";
  private static final List<String> CLASSES =
      List.of(
          "CompletableFuture",
          "FutureTask",
          "ForkJoinTask",
          "atomic/AtomicBoolean",
          "atomic/AtomicReference");

  private static final int POOL_COUNT_OFFSET = 8;
  private static final int UTF8 = 1;
  private static final int LONG = 5;
  private static final int DOUBLE = 6;

  /** By tag, the bytes that follow it in an entry of the constant pool. See JVMS 4.4. */
  private static final int[] ENTRY_SIZES = {
    0, 0, 0, 4, 4, 8, 8, 2, 2, 4, 4, 4, 4, 0, 0, 3, 2, 4, 4, 2, 2
  };

  private SpareFields() {}

  /** A class that another agent has loaded already stays as it is. */
  static void add(Instrumentation instrumentation) {
    SpareFields transformer = new SpareFields();
    instrumentation.addTransformer(transformer);
    for (String name : CLASSES) {
      Class<?> unused =
          Class.forName(Object.class.getModule(), PACKAGE.concat(name).replace('/', '.'));
    }
    instrumentation.removeTransformer(transformer);
  }

  @Override
  public byte @Nullable [] transform(
      @Nullable ClassLoader loader,
      @Nullable String name,
      @Nullable Class<?> loaded,
      @Nullable ProtectionDomain domain,
      byte[] file) {
    boolean wanted =
        name != null
            && name.startsWith(PACKAGE)
            && CLASSES.contains(name.substring(PACKAGE.length()));
    try {
      return wanted ? withField(file) : null;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static byte[] withField(byte[] file) throws IOException {
    ByteBuffer in = ByteBuffer.wrap(file).position(POOL_COUNT_OFFSET);
    int constants = in.getChar();
    int poolStart = in.position();
    for (int entry = 1; entry < constants; ) {
      int tag = in.get();
      int size = tag == UTF8 ? in.getChar() : ENTRY_SIZES[tag];
      in.position(in.position() + size);
      entry += tag == LONG || tag == DOUBLE ? 2 : 1;
    }
    int poolEnd = in.position();
    // After the flags, the class and its superclass come the interfaces, and then the fields.
    int fieldsStart = poolEnd + 8 + 2 * in.getChar(poolEnd + 6);

    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    DataOutputStream out = new DataOutputStream(bytes);
    out.write(file, 0, POOL_COUNT_OFFSET);
    out.writeShort(constants + 2);
    out.write(file, poolStart, poolEnd - poolStart);
    for (String text : List.of(NAME, "Ljava/lang/Object;")) {
      out.writeByte(UTF8);
      out.writeUTF(text);
    }
    out.write(file, poolEnd, fieldsStart - poolEnd);
    out.writeShort(in.getChar(fieldsStart) + 1);
    out.writeShort(Modifier.PRIVATE | Modifier.VOLATILE | Modifier.TRANSIENT);
    out.writeShort(constants);
    out.writeShort(constants + 1);
    out.writeShort(0);
    out.write(file, fieldsStart + 2, file.length - fieldsStart - 2);
    return bytes.toByteArray();
  }
}
