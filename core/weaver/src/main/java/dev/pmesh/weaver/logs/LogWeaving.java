package dev.pmesh.weaver.logs;

import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.namedOneOf;
import static net.bytebuddy.matcher.ElementMatchers.takesArguments;

import com.google.auto.service.AutoService;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.enforcer.exits.LogbackEvents;
import dev.pmesh.enforcer.exits.Logs;
import dev.pmesh.enforcer.exits.Pass;
import dev.pmesh.enforcer.exits.TrialExits;
import dev.pmesh.enforcer.internal.carry.Running;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import net.bytebuddy.asm.Advice;
import org.jspecify.annotations.Nullable;

/**
 * Checks the events of Logback, Log4j 2 and java.util.logging before they are queued or written.
 * The classes that name a library's types load only once that library logs.
 */
@AutoService(Weaving.class)
public final class LogWeaving implements Weaving {
  private static final String LOG4J_CONTEXT = "org.apache.logging.log4j.ThreadContext";
  private static final String BASIC_CONTEXT = "org.slf4j.helpers.BasicMDCAdapter";
  private static final String LOGBACK_CONTEXT = "ch.qos.logback.classic.util.LogbackMDCAdapter";

  @Override
  public void declare(Weaver weaver) {
    for (String base : List.of("AppenderBase", "UnsynchronizedAppenderBase")) {
      weaver.advise("ch.qos.logback.core." + base, named("doAppend"), Logback.class);
      weaver.advise("ch.qos.logback.core." + base, named("doAppend"), Count.class);
    }
    for (String logger : List.of("Logger", "async.AsyncLogger")) {
      String type = "org.apache.logging.log4j.core." + logger;
      weaver.advise(type, named("logMessage").and(takesArguments(5)), Log4j.class);
      weaver.adviseIfPresent(type, named("log").and(takesArguments(6)), Log4j.class);
      weaver.advise(
          type,
          named("logMessage").and(takesArguments(5)).or(named("log").and(takesArguments(6))),
          Count.class);
    }
    weaver.advise("java.util.logging.Logger", named("log").and(takesArguments(1)), Jul.class);
    weaver.advise("java.util.logging.Logger", named("log").and(takesArguments(1)), Count.class);
    String helpers = "ch.qos.logback.core.rolling.helper.";
    weaver.advise(helpers + "Compressor", named("compress"), Archive.class);
    weaver.advise(helpers + "RenameUtil", named("rename"), Archive.class);
    for (String action : List.of("GzCompress", "ZipCompress", "CommonsCompress", "FileRename")) {
      weaver.advise(
          "org.apache.logging.log4j.core.appender.rolling.action." + action + "Action",
          named("execute").and(takesArguments(0)),
          Archive.class);
    }
    weaver.advise("java.lang.Thread", named("setName"), Rename.class);
    weaver.advise("java.lang.Thread", named("start"), Start.class);
    for (String context : List.of("org.slf4j.MDC", BASIC_CONTEXT, LOGBACK_CONTEXT, LOG4J_CONTEXT)) {
      weaver.advise(context, namedOneOf("put", "putIfNull", "pushByKey"), Put.class);
      weaver.advise(context, named("put"), Replace.class);
      weaver.advise(context, namedOneOf("setContextMap", "putAll"), PutAll.class);
      weaver.advise(context, namedOneOf("get", "pop", "peek", "popByKey"), Get.class);
      weaver.advise(
          context,
          namedOneOf("getCopyOfContextMap", "getContext", "getImmutableContext", "getPropertyMap"),
          GetAll.class);
    }
    for (String context : List.of(BASIC_CONTEXT, LOGBACK_CONTEXT)) {
      weaver.advise(context, namedOneOf("getKeys", "getCopyOfDequeByKey"), GetStack.class);
    }
    String adapter = "org.apache.logging.slf4j.Log4jMDCAdapter";
    weaver.adviseIfPresent(adapter, named("pushByKey"), Put.class);
    weaver.adviseIfPresent(adapter, named("popByKey"), Get.class);
    weaver.adviseIfPresent(adapter, named("getCopyOfDequeByKey"), GetStack.class);
    String stack = "org.apache.logging.log4j.spi.DefaultThreadContextStack";
    weaver.advise(stack, namedOneOf("push", "add").and(takesArguments(String.class)), Push.class);
    weaver.advise(stack, named("addAll"), PushAll.class);
    weaver.advise(LOG4J_CONTEXT, namedOneOf("cloneStack", "getImmutableStack"), GetStack.class);
  }

  static final class Logback {
    @Advice.OnMethodEnter(inline = false, skipOn = Advice.OnNonDefaultValue.class)
    static boolean enter(@Advice.This Object appender, @Advice.Argument(0) Object event) {
      return Exits.everGuarded() && LogbackEvents.divert(appender, event);
    }
  }

  static final class Log4j {
    @Advice.OnMethodEnter(inline = false, skipOn = Advice.OnNonDefaultValue.class)
    static boolean enter(@Advice.This Object logger, @Advice.AllArguments Object[] arguments) {
      return Exits.everGuarded() && Log4jEvents.divert(logger, arguments);
    }
  }

  static final class Jul {
    @Advice.OnMethodEnter(inline = false, skipOn = Advice.OnNonDefaultValue.class)
    static boolean enter(@Advice.This Object logger, @Advice.Argument(0) Object event) {
      return Exits.everGuarded() && JulEvents.divert(logger, event);
    }
  }

  static final class Count {
    @Advice.OnMethodEnter(inline = false)
    static boolean enter(@Advice.This Object logger) {
      if (!Exits.everGuarded() && Running.trial() == null) {
        return false;
      }
      if (!logger.getClass().getName().equals(Logs.OWN_SINK)) {
        Logs.countPublic();
        TrialExits.logged();
      }
      Logs.nest(1);
      return true;
    }

    @Advice.OnMethodExit(inline = false, onThrowable = Throwable.class)
    static void exit(@Advice.Enter boolean nested) {
      if (nested) {
        Logs.nest(-1);
      }
    }
  }

  /** A log's archive is still the log. A logger that could not write it would drop the lines. */
  static final class Archive {
    @Advice.OnMethodEnter(inline = false)
    static Object enter() {
      Scope apart = Custody.NONE.resume(Custody.Tenure.CALLBACK);
      Pass pass = Pass.toArchive();
      return (Runnable)
          () -> {
            pass.close();
            apart.close();
          };
    }

    @Advice.OnMethodExit(inline = false, onThrowable = Throwable.class)
    static void exit(@Advice.Enter Object leave) {
      ((Runnable) leave).run();
    }
  }

  /** A thread's name is in every later event, and in dumps. So a request cannot rename its own. */
  static final class Rename {
    @Advice.OnMethodEnter(inline = false, skipOn = Advice.OnNonDefaultValue.class)
    static boolean enter(@Advice.This Thread thread) {
      return thread.isAlive() && Exits.holder() != null && Pass.current() == null;
    }
  }

  static final class Start {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.This Thread thread) {
      Zone holder = Exits.holder();
      if (holder != null) {
        Marks.mark(thread, holder);
      }
    }
  }

  static final class Put {
    @Advice.OnMethodEnter(inline = false)
    @Advice.AssignReturned.ToArguments({
      @Advice.AssignReturned.ToArguments.ToArgument(value = 0, index = 0),
      @Advice.AssignReturned.ToArguments.ToArgument(value = 1, index = 1)
    })
    static @Nullable String[] enter(
        @Advice.Argument(0) @Nullable String key, @Advice.Argument(1) @Nullable String value) {
      return new String[] {keyFor(key, value), Marks.copy(value)};
    }

    /** A map keeps its first key for later values, so a key has a label only for want of one. */
    static @Nullable String keyFor(@Nullable String key, @Nullable String value) {
      if (value != null) {
        return key;
      }
      String marked = Marks.copy(key);
      if (Marks.of(marked) != null) {
        Replace.anyMarkedKey = true;
      }
      return marked;
    }
  }

  /** Removes the entry that a put replaces, or the map would keep its key and that key's label. */
  static final class Replace {
    private static volatile boolean anyMarkedKey;

    @Advice.OnMethodEnter(inline = false)
    static void enter(
        @Advice.Origin Class<?> type,
        @Advice.This(optional = true) @Nullable Object context,
        @Advice.Argument(0) @Nullable String key) {
      if (anyMarkedKey && key != null) {
        try {
          type.getMethod("remove", String.class).invoke(context, key);
        } catch (ReflectiveOperationException e) {
          // The old key stays, and with it a label that is too high.
        }
      }
    }
  }

  static final class PushAll {
    @Advice.OnMethodEnter(inline = false)
    @Advice.AssignReturned.ToArguments(@Advice.AssignReturned.ToArguments.ToArgument(0))
    static Collection<String> enter(@Advice.Argument(0) Collection<String> values) {
      return values.stream().map(Marks::copy).toList();
    }
  }

  static final class GetStack {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.Return @Nullable Collection<String> values) {
      if (values == null) {
        return;
      }
      for (String value : values) {
        Marks.Mark mark = Marks.of(value);
        if (mark != null && Pass.current() == null) {
          Custody.gainOrKeep(mark.label(), Marks.ORIGIN);
        }
      }
    }
  }

  static final class Push {
    @Advice.OnMethodEnter(inline = false)
    @Advice.AssignReturned.ToArguments(@Advice.AssignReturned.ToArguments.ToArgument(0))
    static @Nullable String enter(@Advice.Argument(0) @Nullable String value) {
      return Marks.copy(value);
    }
  }

  static final class PutAll {
    @Advice.OnMethodEnter(inline = false)
    @Advice.AssignReturned.ToArguments(@Advice.AssignReturned.ToArguments.ToArgument(0))
    static @Nullable Map<String, String> enter(
        @Advice.Argument(0) @Nullable Map<String, String> values) {
      if (values == null || Marks.holder() == null) {
        return values;
      }
      Map<String, String> marked = new HashMap<>();
      values.forEach((key, value) -> marked.put(Put.keyFor(key, value), Marks.copy(value)));
      return marked;
    }
  }

  /** The check of an event reads the context too, under a pass, and judges the values itself. */
  static final class GetAll {
    @Advice.OnMethodExit(inline = false)
    @Advice.AssignReturned.ToReturned
    static @Nullable Map<String, String> exit(@Advice.Return @Nullable Map<String, String> values) {
      if (values == null
          || Stream.concat(values.keySet().stream(), values.values().stream())
              .allMatch(text -> Marks.of(text) == null)
          || Pass.current() != null) {
        return values;
      }
      Map<String, String> read = new HashMap<>();
      values.forEach((key, value) -> read.put(Get.exit(key), Get.exit(value)));
      return read;
    }
  }

  static final class Get {
    @Advice.OnMethodExit(inline = false)
    @Advice.AssignReturned.ToReturned
    static @Nullable String exit(@Advice.Return @Nullable String value) {
      // A layout reads the context too, for an event that has had its check.
      return Pass.current() != null || Marks.read(value) ? value : Withheld.MESSAGE;
    }
  }
}
