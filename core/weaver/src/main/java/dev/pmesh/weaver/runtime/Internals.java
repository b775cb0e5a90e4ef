package dev.pmesh.weaver.runtime;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import dev.pmesh.agent.Agent;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.PrintStream;
import java.io.RandomAccessFile;
import java.io.Writer;
import java.lang.instrument.Instrumentation;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.invoke.VarHandle;
import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketImpl;
import java.nio.channels.Pipe;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.zip.ZipFile;
import net.bytebuddy.agent.ByteBuddyAgent;
import org.jspecify.annotations.Nullable;

/** The few private parts of the JDK that advice cannot be given as arguments. */
public final class Internals {
  /** The fields in which the JDK's streams and writers keep the next one down. */
  private static final Set<String> NEXT = Set.of("out", "bout", "se", "ch", "sc", "val$ch");

  /** The same for the parts of sockets, by class. */
  private static final Map<String, String> NEXT_IN_SOCKETS =
      Map.of(
          "sun.nio.ch.NioSocketImpl$2", "this$0",
          "sun.nio.ch.SocketAdaptor$2", "this$0",
          "sun.nio.ch.SocketAdaptor", "sc",
          "sun.security.ssl.SSLSocketImpl$AppOutputStream", "this$0",
          "sun.security.ssl.SSLSocketImpl", "conContext",
          "sun.security.ssl.TransportContext", "outputRecord",
          "sun.security.ssl.SSLSocketOutputRecord", "deliverStream");

  private static final PerClass<List<Field>> NEXT_FIELDS =
      new PerClass<>() {
        @Override
        protected List<Field> workOut(Class<?> type) {
          return nextFields(type);
        }
      };

  private static final VarHandle DESCRIPTOR;
  private static final Field PATH;
  private static final Field CHANNEL_DESCRIPTOR;
  private static final Field CHANNEL_PATH;
  private static final Field PRINTERS_ENCODER;
  private static final Field PEER_ADDRESS;
  private static final Field PEER_PORT;
  private static final Field ZIP_FILE;
  private static final Field ZIP_RESOURCE;
  private static final Field ZIP_SOURCE;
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
                Set.of(
                    "java.io",
                    "java.net",
                    "java.nio.channels",
                    "java.util.zip",
                    "sun.nio.ch",
                    "sun.nio.cs",
                    "sun.security.ssl"),
                name -> enforcer),
            Set.of(),
            Map.of());
    try {
      DESCRIPTOR =
          MethodHandles.privateLookupIn(FileDescriptor.class, MethodHandles.lookup())
              .findVarHandle(FileDescriptor.class, "fd", int.class);
      PATH = FileOutputStream.class.getDeclaredField("path");
      CHANNEL_DESCRIPTOR = Class.forName("sun.nio.ch.FileChannelImpl").getDeclaredField("fd");
      CHANNEL_PATH = CHANNEL_DESCRIPTOR.getDeclaringClass().getDeclaredField("path");
      PRINTERS_ENCODER = PrintStream.class.getDeclaredField("charOut");
      PEER_ADDRESS = SocketImpl.class.getDeclaredField("address");
      PEER_PORT = SocketImpl.class.getDeclaredField("port");
      ZIP_FILE = Class.forName("java.util.zip.ZipFile$Source").getDeclaredField("zfile");
      ZIP_RESOURCE = ZipFile.class.getDeclaredField("res");
      ZIP_SOURCE = ZIP_RESOURCE.getType().getDeclaredField("zsrc");
      CLOSE_SOCKET = SocketImpl.class.getDeclaredMethod("close");
      WRITE =
          MethodHandles.privateLookupIn(FileOutputStream.class, MethodHandles.lookup())
              .findSpecial(
                  FileOutputStream.class,
                  "write",
                  MethodType.methodType(void.class, byte[].class, int.class, int.class),
                  FileOutputStream.class);
      AccessibleObject.setAccessible(
          new AccessibleObject[] {
            PATH,
            CHANNEL_DESCRIPTOR,
            CHANNEL_PATH,
            PRINTERS_ENCODER,
            PEER_ADDRESS,
            PEER_PORT,
            ZIP_FILE,
            ZIP_RESOURCE,
            ZIP_SOURCE,
            CLOSE_SOCKET
          },
          true);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("the enforcer does not know this JDK", e);
    }
  }

  private Internals() {}

  public static Instrumentation instrumentation() {
    return Agent.instrumentation().orElseGet(ByteBuddyAgent::getInstrumentation);
  }

  /** The operating system's number for an open file. */
  public static int number(FileDescriptor descriptor) {
    return (int) DESCRIPTOR.get(descriptor);
  }

  public static @Nullable String path(FileOutputStream file) {
    return (String) read(PATH, file);
  }

  /** Null if the channel is not one of the JDK's files. */
  public static @Nullable FileDescriptor descriptorOfChannel(Object channel) {
    return CHANNEL_DESCRIPTOR.getDeclaringClass().isInstance(channel)
        ? (FileDescriptor) read(CHANNEL_DESCRIPTOR, channel)
        : null;
  }

  public static int numberOfPipe(Pipe.SinkChannel pipe) {
    try {
      return (Integer) Class.forName("sun.nio.ch.SelChImpl").getMethod("getFDVal").invoke(pipe);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this JDK's pipes have no descriptor", e);
    }
  }

  public static @Nullable String pathOfChannel(Object fileChannel) {
    return (String) read(CHANNEL_PATH, fileChannel);
  }

  public static FileDescriptor descriptorOfZip(Object source) throws IOException {
    return ((RandomAccessFile) requireNonNull(read(ZIP_FILE, source))).getFD();
  }

  /** What {@link #descriptorOfZip} takes. Null once the file is closed. */
  public static @Nullable Object sourceOf(ZipFile zip) {
    return read(ZIP_SOURCE, requireNonNull(read(ZIP_RESOURCE, zip)));
  }

  /** Goes past a subclass's own {@code write}, which has seen these bytes already. */
  public static void write(FileOutputStream out, byte[] bytes, int offset, int length)
      throws IOException {
    try {
      WRITE.invokeExact(out, bytes, offset, length);
    } catch (Throwable failure) {
      Throwables.throwIfUnchecked(failure);
      throw (IOException) failure;
    }
  }

  public static void close(SocketImpl socket) throws IOException {
    try {
      CLOSE_SOCKET.invoke(socket);
    } catch (ReflectiveOperationException e) {
      throw new IOException(e);
    }
  }

  public static InetSocketAddress peer(SocketImpl socket) {
    return new InetSocketAddress(
        (InetAddress) read(PEER_ADDRESS, socket),
        (Integer) requireNonNull(read(PEER_PORT, socket)));
  }

  /**
   * A stream and all that is under it, as far as the JDK's wrappers go. There is nothing for a
   * print stream's own encoder, which that flushes itself.
   */
  public static List<Object> layers(Object stream) {
    List<Object> layers = new ArrayList<>();
    Object encoder = null;
    for (Object at = stream; at != null; at = below(at)) {
      if (at instanceof PrintStream && encoder != null && read(PRINTERS_ENCODER, at) == encoder) {
        return List.of();
      }
      encoder = at instanceof OutputStreamWriter ? at : encoder;
      layers.add(at);
    }
    return layers;
  }

  /** Whether a stream of this class can have any {@link #layers} under it. */
  public static boolean mayWrap(Class<?> stream) {
    return !NEXT_FIELDS.get(stream).isEmpty();
  }

  /** The last of the {@link #layers}. */
  public static @Nullable Object bottom(Object stream) {
    return Iterables.getLast(layers(stream), null);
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
    String inSocket = NEXT_IN_SOCKETS.get(type.getName());
    Set<String> names = inSocket == null ? NEXT : Set.of(inSocket);
    boolean wrapper =
        type.getClassLoader() == null
            && (OutputStream.class.isAssignableFrom(type) || Writer.class.isAssignableFrom(type));
    List<Field> own =
        Arrays.stream(wrapper || inSocket != null ? type.getDeclaredFields() : new Field[0])
            .filter(field -> names.contains(field.getName()) && field.trySetAccessible())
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
