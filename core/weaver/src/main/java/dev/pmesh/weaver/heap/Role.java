package dev.pmesh.weaver.heap;

import java.util.Arrays;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Types with no barriers of their own whose calls have a special effect. Subtypes have it too. */
enum Role {
  THREAD_LOCAL("java.lang.(Inheritable)?ThreadLocal", "io.netty.util.concurrent.FastThreadLocal"),

  /** It reaches a field of its first argument. */
  RAW(
      "java.lang.invoke.VarHandle",
      "sun.misc.Unsafe",
      "java.util.concurrent.atomic.\\w+FieldUpdater"),

  /** It has advice that asks for the {@link DirectCall}. */
  ADVISED(
      "io.micrometer.(core.instrument|observation).(?!binder).*",
      "com.codahale.metrics.*",
      "io.prometheus.*",
      "org.quartz.(JobDataMap|JobBuilder|TriggerBuilder)",
      "org.apache.catalina.core.ApplicationContext(Facade)?"),

  /** It keeps values under keys, and may load them itself. */
  CACHE(
      "(javax.cache|org.ehcache|org.cache2k).Cache",
      "(jakarta|javax).servlet.ServletContext",
      "java.lang.ClassValue",
      "com.google.common.base.Suppliers.\\w*MemoizingSupplier",
      "org.springframework.util.function.SingletonSupplier",
      "org.springframework.data.util.Lazy"),

  /** It holds contents as the JDK's collections do, without being one. */
  CONTAINER(
      "com.google.common.collect.(Multimap|Table)",
      "org.springframework.http.HttpHeaders",
      "com.google.gson.JsonObject"),

  /** It keeps what it is given, though its package is plumbing. */
  HOLDER(
      "java.(lang|net|time|util).(?!Thread)[\\w./$]*Builder",
      "java.net.DatagramPacket",
      "java.sql.(Date|Time|Timestamp)",
      "java.util.logging.LogRecord",
      "java.lang.foreign.(MemorySegment|SegmentAllocator)",
      "jdk.internal.foreign.MemorySessionImpl",
      "org.slf4j.Marker"),
  /** Plumbing that keeps all that is written to it, until its pool hands it out again. */
  BUFFER(
      "io.netty.buffer.ByteBuf",
      "okio.Buffer",
      "org.apache.kafka.common.utils.(internals.)?ByteBufferOutputStream"),
  /** Plumbing that keeps the sum of the numbers that it is given. */
  COUNTER("java.util.concurrent.Semaphore"),
  /** Plumbing that keeps the number of those who have come. */
  TALLY("java.util.concurrent.(CountDownLatch|Phaser)"),
  /** It keeps the first of equal objects, for all who bring another. */
  INTERNER("com.google.common.collect.Interner"),
  /** It passes on what it is given and keeps none, though its methods sound as if they stored. */
  SERVICE(
      "org.springframework.(jdbc|data|kafka|jms|amqp|messaging|transaction).*Operations",
      "org.springframework.data.repository.Repository",
      "(jakarta|javax).persistence.EntityManager(Factory)?",
      "org.hibernate.SharedSessionContract",
      "(com.fasterxml|tools).jackson.databind.Object(Mapper|Reader|Writer)",
      // These have advice of their own, or hold no data.
      "java.util.concurrent.(Executor|Future|CompletionStage|BlockingQueue|ConcurrentLinked(Queue|Deque).*)",
      "java.util.Random",
      "java.lang.foreign.Arena",
      "java.lang.(ClassLoader|Enum)"),

  /** It answers with its request's data, which no barrier sees. */
  REQUEST(
      "(jakarta|javax).servlet.(http.Http)?ServletRequest",
      "java.sql.ResultSet",
      "java.lang.ScopedValue",
      "io.grpc.Context.Key");

  private final Pattern names;

  Role(String... names) {
    this.names = Pattern.compile(String.join("|", names));
  }

  /** Whether a role lists this very type. */
  static boolean names(String className) {
    return Arrays.stream(values()).anyMatch(role -> role != SERVICE && role.lists(className));
  }

  boolean lists(String className) {
    return names.matcher(className).matches();
  }

  boolean covers(@Nullable Class<?> type) {
    return type != null
        && (names.matcher(type.getName()).matches()
            || covers(type.getSuperclass())
            || Arrays.stream(type.getInterfaces()).anyMatch(this::covers));
  }
}
