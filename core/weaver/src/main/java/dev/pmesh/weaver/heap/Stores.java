package dev.pmesh.weaver.heap;

import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.namedOneOf;

import com.google.auto.service.AutoService;
import com.google.common.collect.MapMaker;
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

  static final class WriteOut {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.This Object store) {
      Read.exit(store);
    }
  }
}
