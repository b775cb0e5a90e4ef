package dev.pmesh.weaver.heap;

import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.namedOneOf;

import com.google.auto.service.AutoService;
import com.google.common.collect.MapMaker;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.exits.Pass;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.util.List;
import java.util.Map;
import net.bytebuddy.asm.Advice;
import org.objectweb.asm.Type;

/**
 * Objects with no barriers that keep data and are called only through others. Each is one place,
 * stamped from inside.
 */
@AutoService(Weaving.class)
public final class Stores implements Weaving {
  private static final String ACTUATOR = "org.springframework.boot.actuate.";

  /** For the end of a pipe that is read, the one that is written. */
  private static final Map<Object, Object> SINKS = new MapMaker().weakKeys().makeMap();

  /** Stands for the names of all loggers. */
  static final Object LOGGERS = new Object();

  private static final ClassValue<Site> SITES =
      new ClassValue<>() {
        @Override
        protected Site computeValue(Class<?> type) {
          String name = Type.getInternalName(type);
          return new Site(
              new Site.Position(name, "write", 0), "a shared " + type.getSimpleName(), name);
        }
      };

  @Override
  public void declare(Weaver weaver) {
    for (String history :
        List.of(
            "web.exchanges.InMemoryHttpExchangeRepository", "audit.InMemoryAuditEventRepository")) {
      weaver.advise(ACTUATOR + history, named("add"), Write.class);
      weaver.advise(ACTUATOR + history, namedOneOf("find", "findAll"), Read.class);
    }
    weaver.advise(
        ACTUATOR + "endpoint.invoker.cache.CachingOperationInvoker",
        named("createCachedResponse"),
        Write.class);
    weaver.advise(
        ACTUATOR + "endpoint.invoker.cache.CachingOperationInvoker", named("invoke"), Read.class);

    weaver.advise("sun.nio.ch.PipeImpl", named("source"), Connect.class);
    weaver.advise("sun.nio.ch.SinkChannelImpl", named("write"), Write.class);
    weaver.advise("sun.nio.ch.SourceChannelImpl", named("read"), Read.class);

    for (String number : List.of("Int", "Long", "Double")) {
      weaver.advise("java.util." + number + "SummaryStatistics", named("accept"), Write.class);
    }
    String channels = "java.nio.channels.Channels$";
    weaver.advise(channels + "WritableByteChannelImpl", named("write"), WriteBelow.class);
    weaver.advise(channels + "ReadableByteChannelImpl", named("read"), ReadBelow.class);
    weaver.adviseIfPresent(
        "io.netty.buffer.AbstractReferenceCountedByteBuf", named("resetRefCnt"), Reuse.class);
    weaver.advise("ch.qos.logback.classic.LoggerContext", named("getLoggerList"), Loggers.class);
    weaver.advise(
        "org.apache.logging.log4j.core.LoggerContext", named("getLoggers"), Loggers.class);
    weaver.advise("java.util.logging.LogManager", named("getLoggerNames"), Loggers.class);
    weaver.advise("java.lang.Throwable", named("addSuppressed"), Write.class);
    weaver.advise("java.lang.Throwable", named("getSuppressed"), ReadInAZone.class);
    String zip = "jdk.nio.zipfs.ZipFileSystem";
    weaver.advise(zip, namedOneOf("checkWritable", "update"), Write.class);
    weaver.advise(zip, named("endRead"), Read.class);
    weaver.advise(zip, named("sync"), WriteOut.class);
  }

  static final class Connect {
    @Advice.OnMethodEnter(inline = false)
    static void enter(
        @Advice.FieldValue("source") Object source, @Advice.FieldValue("sink") Object sink) {
      SINKS.put(source, sink);
    }
  }

  static final class Write {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.This Object store) {
      Stamps.write(store, SITES.get(store.getClass()));
    }
  }

  static final class Read {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.This Object store) {
      Actor.take(Stamps.inTheTable(SINKS.getOrDefault(store, store)));
    }
  }

  static final class WriteBelow {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.FieldValue("out") Object stream) {
      Backing.writeThrough(stream, SITES.get(stream.getClass()));
    }
  }

  static final class ReadBelow {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.FieldValue("in") Object stream) {
      Backing.readThrough(stream);
    }
  }

  /** A pool hands the buffer out as a new one. */
  static final class Reuse {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.This Object buffer) {
      Cell cell = Cells.find(buffer);
      if (cell != null) {
        cell.forgetContents();
      }
    }
  }

  static final class Loggers {
    @Advice.OnMethodExit(inline = false)
    static void exit() {
      Actor.pass(Stamps.inTheTable(LOGGERS));
    }
  }

  /** Code in no zone is shown no failure's message, and need not keep a label for it. */
  static final class ReadInAZone {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.This Object failure) {
      if (Custody.peekZone() != null && Pass.current() == null) {
        Actor.take(Stamps.inTheTable(failure));
      }
    }
  }

  static final class WriteOut {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.This Object store) {
      Read.exit(store);
    }
  }
}
