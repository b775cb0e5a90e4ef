package dev.pmesh.weaver.logs;

import static net.bytebuddy.matcher.ElementMatchers.isConstructor;
import static net.bytebuddy.matcher.ElementMatchers.isStatic;
import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.not;
import static net.bytebuddy.matcher.ElementMatchers.returns;
import static net.bytebuddy.matcher.ElementMatchers.takesArguments;
import static net.bytebuddy.matcher.ElementMatchers.takesNoArguments;

import com.google.auto.service.AutoService;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.enforcer.exits.Logs;
import dev.pmesh.enforcer.exits.Pass;
import dev.pmesh.enforcer.internal.audit.AuditUnavailableException;
import dev.pmesh.weaver.runtime.Internals;
import dev.pmesh.weaver.runtime.Kind;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import io.grpc.Status;
import java.io.PrintStream;
import java.lang.instrument.UnmodifiableClassException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import net.bytebuddy.asm.Advice;
import net.bytebuddy.implementation.bytecode.assign.Assigner.Typing;
import org.jspecify.annotations.Nullable;

/**
 * An exception's message is data of the zone that made it. Another zone that reads it is raised,
 * and code in no zone reads a notice in its place.
 */
@AutoService(Weaving.class)
public final class FailureWeaving implements Weaving {
  private static final String NOTICE =
      "(message withheld: it may hold a request's data, so read it inside that request's zone)";

  /**
   * The threads that are marking a failure. That may load a class, for which a nested loader such
   * as Spring Boot's first catches its parent's exception. Marking that one too would never end.
   */
  static final Set<Thread> MARKING = ConcurrentHashMap.newKeySet();

  private volatile boolean rehearsed;

  @Override
  public void declare(Weaver weaver) {
    // Advice that had to load these would make the exceptions that it advises.
    Object unused =
        List.of(
            Exits.gates(),
            Marks.chain(null),
            FlowException.class,
            AuditUnavailableException.class,
            Withheld.class);
    weaver.advise(Rehearsal.class.getName(), isConstructor(), Make.class);
    weaver.adviseIfPresent(
        "java.lang.Throwable", method -> rehearsed && method.isConstructor(), Make.class);
    weaver.advise("java.lang.Throwable", named("toString"), Show.class);
    weaver.advise(
        "java.lang.Throwable",
        named("printStackTrace").and(takesArguments(PrintStream.class)),
        Print.class);
    // All but the first put their input in a message of their own making.
    for (String type :
        List.of(
            "java.lang.Throwable",
            "java.net.URISyntaxException",
            "java.nio.file.FileSystemException",
            "java.nio.file.InvalidPathException",
            "java.util.regex.PatternSyntaxException")) {
      weaver.advise(type, named("getMessage"), Read.class);
    }
    for (String type : List.of("io.grpc.StatusException", "io.grpc.StatusRuntimeException")) {
      weaver.advise(type, named("getStatus"), ReadStatus.class);
    }
    Set<String> messages = Set.of("getMessage", "getLocalizedMessage", "getOriginalMessage");
    Kind overriding =
        new Kind(
            List.of("Exception", "Error", "Throwable", "Failure", "Fault"),
            name -> name.equals(Withheld.class.getName()),
            method -> messages.contains(method) || method.equals("toString"));
    var text = takesNoArguments().and(returns(String.class)).and(not(isStatic()));
    weaver.advise(overriding, text.and(method -> messages.contains(method.getName())), Read.class);
    weaver.advise(overriding, text.and(named("toString")), Show.class);
  }

  /**
   * The JVM makes and drops errors as it links its first call of a kind. In the constructor of all
   * errors that would never end, so another constructor makes the same call first.
   */
  @Override
  public void woven() {
    Object unused = new Rehearsal();
    rehearsed = true;
    try {
      Internals.instrumentation().retransformClasses(Throwable.class);
    } catch (UnmodifiableClassException e) {
      throw new IllegalStateException(e);
    }
  }

  static final class Rehearsal {}

  static final class Make {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.This Object failure) {
      Thread thread = Thread.currentThread();
      if (hasFixedMessage(failure) || !MARKING.add(thread)) {
        return;
      }
      try {
        Zone holder = Exits.holder();
        if (holder != null) {
          Marks.mark(failure, holder);
        }
      } finally {
        MARKING.remove(thread);
      }
    }

    /** Overload makes these by the million, and a weak entry for each would stall the collector. */
    private static boolean hasFixedMessage(Object failure) {
      return failure instanceof FlowException
          || failure instanceof AuditUnavailableException
          || failure instanceof Withheld;
    }
  }

  static final class Read {
    @Advice.OnMethodExit(inline = false)
    @Advice.AssignReturned.ToReturned
    static @Nullable String exit(
        @Advice.This Object failure, @Advice.Return @Nullable String text) {
      return text == null || Marks.read(failure) ? text : NOTICE;
    }
  }

  static final class ReadStatus {
    @Advice.OnMethodExit(inline = false)
    @Advice.AssignReturned.ToReturned(typing = Typing.DYNAMIC)
    static Object exit(@Advice.This Object failure, @Advice.Return Object status) {
      return status instanceof Status told && told.getDescription() != null && !Marks.read(failure)
          ? told.withDescription(NOTICE)
          : status;
    }
  }

  static final class Show {
    @Advice.OnMethodExit(inline = false)
    @Advice.AssignReturned.ToReturned
    static @Nullable String exit(
        @Advice.This Object failure, @Advice.Return @Nullable String text) {
      String type = failure.getClass().getName();
      return type.equals(text) || Marks.read(failure) ? text : type + ": " + NOTICE;
    }
  }

  /** A stack trace on a standard stream, as of an uncaught exception, is one event of the log. */
  static final class Print {
    @Advice.OnMethodEnter(inline = false, skipOn = Advice.OnNonDefaultValue.class)
    static boolean enter(@Advice.This Throwable failure, @Advice.Argument(0) PrintStream out) {
      if ((out != System.err && out != System.out) || Pass.current() != null) {
        return false;
      }
      Zone holder = Marks.holderOf(Exits.writer(), Marks.chain(failure), "an exception");
      if (holder == null) {
        return false;
      }
      Logs.deliver(
          holder,
          true,
          () -> {
            try (Scope reading = holder.bind()) {
              failure.printStackTrace(out);
            }
          },
          why -> {
            FlowException denied = FlowException.behind(failure);
            if (Logs.ifPublic(failure) != null) {
              failure.printStackTrace(out);
            } else if (denied != null) {
              out.println(denied);
            }
            out.println(Withheld.MESSAGE + why);
          });
      return true;
    }
  }
}
