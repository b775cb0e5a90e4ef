package dev.pmesh.enforcer.exits;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.collect.Maps;
import dev.pmesh.agent.Agent;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.PrintStream;
import java.io.Writer;
import java.lang.instrument.Instrumentation;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.net.SocketImpl;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import net.bytebuddy.agent.ByteBuddyAgent;
import org.jspecify.annotations.Nullable;

/** The few private parts of the JDK that advice cannot be given as arguments. */
final class Internals {
  /** The fields in which the JDK's streams and writers keep the next one down. */
  private static final Set<String> NEXT = Set.of("out", "bout", "se", "ch", "val$ch");

  private static final ClassValue<List<Field>> NEXT_FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          return nextFields(type);
        }
      };

  private static final Field DESCRIPTOR;
  private static final Field PRINTERS_ENCODER;
  private static final Method CLOSE_SOCKET;
  private static final MethodHandle WRITE;

  static {
    Set<Module> enforcer = Set.of(Internals.class.getModule());
    instrumentation()
        .redefineModule(
            Object.class.getModule(),
            Set.of(),
            Map.of(),
            Maps.asMap(
                Set.of("java.io", "java.net", "java.nio.channels", "sun.nio.ch", "sun.nio.cs"),
                name -> enforcer),
            Set.of(),
            Map.of());
    try {
      DESCRIPTOR = FileDescriptor.class.getDeclaredField("fd");
      PRINTERS_ENCODER = PrintStream.class.getDeclaredField("charOut");
      CLOSE_SOCKET = SocketImpl.class.getDeclaredMethod("close");
      WRITE =
          MethodHandles.privateLookupIn(FileOutputStream.class, MethodHandles.lookup())
              .findSpecial(
                  FileOutputStream.class,
                  "write",
                  MethodType.methodType(void.class, byte[].class, int.class, int.class),
                  FileOutputStream.class);
      AccessibleObject.setAccessible(
          new AccessibleObject[] {DESCRIPTOR, PRINTERS_ENCODER, CLOSE_SOCKET}, true);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("the enforcer does not know this JDK", e);
    }
  }

  private Internals() {}

  static Instrumentation instrumentation() {
    return Agent.instrumentation().orElseGet(ByteBuddyAgent::getInstrumentation);
  }

  /** The operating system's number for an open file. */
  static int number(FileDescriptor descriptor) {
    return (Integer) requireNonNull(read(DESCRIPTOR, descriptor));
  }

  /** Goes past a subclass's own {@code write}, which has seen these bytes already. */
  static void write(FileOutputStream out, byte[] bytes, int offset, int length) throws IOException {
    try {
      WRITE.invokeExact(out, bytes, offset, length);
    } catch (Throwable failure) {
      Throwables.throwIfUnchecked(failure);
      throw (IOException) failure;
    }
  }

  static void close(SocketImpl socket) throws IOException {
    try {
      CLOSE_SOCKET.invoke(socket);
    } catch (ReflectiveOperationException e) {
      throw new IOException(e);
    }
  }

  /**
   * The last stream or channel under a stack of the JDK's wrappers. It is null for a print stream's
   * own encoder, which that flushes itself.
   */
  static @Nullable Object bottom(Object stream) {
    Object at = stream;
    Object encoder = null;
    for (Object below; (below = below(at)) != null; ) {
      encoder = at instanceof OutputStreamWriter ? at : encoder;
      if (below instanceof PrintStream
          && encoder != null
          && read(PRINTERS_ENCODER, below) == encoder) {
        return null;
      }
      at = below;
    }
    return at;
  }

  /** An encoder has a field for a stream and one for a channel, and sets one of them. */
  private static @Nullable Object below(Object stream) {
    for (Field next : NEXT_FIELDS.get(stream.getClass())) {
      Object below = read(next, stream);
      if (below != null) {
        return below;
      }
    }
    return null;
  }

  private static List<Field> nextFields(Class<?> type) {
    if (type == null) {
      return List.of();
    }
    boolean wrapper =
        type.getClassLoader() == null
            && (OutputStream.class.isAssignableFrom(type) || Writer.class.isAssignableFrom(type));
    List<Field> own =
        Arrays.stream(wrapper ? type.getDeclaredFields() : new Field[0])
            .filter(field -> NEXT.contains(field.getName()) && field.trySetAccessible())
            .toList();
    return own.isEmpty() ? nextFields(type.getSuperclass()) : own;
  }

  private static @Nullable Object read(Field field, Object owner) {
    try {
      return field.get(owner);
    } catch (IllegalAccessException e) {
      throw new LinkageError("cannot read " + field, e);
    }
  }
}
