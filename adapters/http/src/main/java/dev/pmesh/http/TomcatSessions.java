package dev.pmesh.http;

import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.namedOneOf;
import static net.bytebuddy.matcher.ElementMatchers.takesArguments;

import com.google.auto.service.AutoService;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.adapter.Boundary;
import dev.pmesh.policy.Label;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import jakarta.servlet.http.HttpSession;
import jakarta.servlet.http.HttpSessionActivationListener;
import java.lang.reflect.Field;
import java.util.Enumeration;
import java.util.Map;
import net.bytebuddy.asm.Advice;
import org.apache.catalina.Manager;
import org.apache.catalina.session.StandardSession;
import org.jspecify.annotations.Nullable;

/**
 * Keeps {@link SessionLabels} in Tomcat's own session objects, which its listeners are given too.
 * Listeners run in a zone of their own, so what they read does not raise the request that set them
 * off. Public only so that the agent can create it.
 */
@AutoService(Weaving.class)
public final class TomcatSessions implements Weaving {
  static final String FACADE = "org.apache.catalina.session.StandardSessionFacade";

  @Override
  public void declare(Weaver weaver) {
    if (!Filters.canGuardTomcat()) {
      return;
    }
    weaver.advise(FACADE, named("getAttribute"), Read.class);
    weaver.advise(FACADE, named("getAttributeNames"), Names.class);
    weaver.advise(FACADE, namedOneOf("setAttribute", "removeAttribute"), Write.class);
    String session = "org.apache.catalina.session.StandardSession";
    weaver.advise(session, named("setAttribute").and(takesArguments(3)), Replace.class);
    weaver.advise(session, named("removeAttributeInternal"), Remove.class);
    weaver.advise(session, named("expire").and(takesArguments(1)), Expire.class);
    weaver.advise(session, namedOneOf("passivate", "activate"), Move.class);
    weaver.advise(session, named("exclude"), Exclude.class);
    weaver.advise(
        "org.apache.catalina.session.ManagerBase", named("willAttributeDistribute"), Store.class);
  }

  abstract static class Use {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.FieldValue("session") Object session) {
      SavedSessions.Saving.unlockForUse(session);
    }
  }

  static final class Read extends Use {
    @Advice.OnMethodExit(inline = false)
    static void exit(
        @Advice.FieldValue("session") Object session,
        @Advice.Argument(0) String name,
        @Advice.Return @Nullable Object value) {
      Sessions.labels(session).afterRead(name);
    }
  }

  static final class Names extends Use {
    @Advice.OnMethodExit(inline = false)
    @Advice.AssignReturned.ToReturned
    static Enumeration<String> exit(
        @Advice.FieldValue("session") Object session, @Advice.Return Enumeration<String> names) {
      return Sessions.labels(session).afterListing(names);
    }
  }

  static final class Write {
    @Advice.OnMethodEnter(inline = false)
    static void enter(
        @Advice.FieldValue("session") Object session,
        @Advice.Argument(0) String name,
        @Advice.Argument(value = 1, optional = true) @Nullable Object value) {
      Use.enter(session);
      Sessions.labels(session).beforeWrite(name, value);
    }
  }

  abstract static class Event {
    @Advice.OnMethodExit(inline = false, onThrowable = Throwable.class)
    static void exit(@Advice.Enter @Nullable Object entered) {
      if (entered instanceof Runnable leave) {
        leave.run();
      }
    }
  }

  static final class Replace extends Event {
    @Advice.OnMethodEnter(inline = false)
    static @Nullable Object enter(
        @Advice.This Object session,
        @Advice.Argument(0) @Nullable String name,
        @Advice.Argument(2) boolean notify) {
      return notify ? Sessions.aboutAttribute(session, name) : null;
    }
  }

  /** A label stays, as a session that ends drops its attributes in any order. */
  static final class Remove extends Event {
    @Advice.OnMethodEnter(inline = false, skipOn = Boolean.class)
    static @Nullable Object enter(
        @Advice.This Object session, @Advice.Argument(0) @Nullable String name) {
      return SessionLabels.isLabel(name) ? true : Sessions.aboutAttribute(session, name);
    }
  }

  static final class Expire extends Event {
    @Advice.OnMethodEnter(inline = false)
    static Object enter(@Advice.This Object session) {
      return Sessions.apart(Sessions.labels(session).boundary(), Label.PUBLIC);
    }
  }

  /** The listeners of these events are the values themselves. */
  static final class Move extends Event {
    @Advice.OnMethodEnter(inline = false)
    static Object enter(@Advice.This Object session) {
      return Sessions.aboutMove(session);
    }
  }

  /** A manager's filter of names judges a label as it does its attribute. */
  static final class Store {
    @Advice.OnMethodEnter(inline = false)
    @Advice.AssignReturned.ToArguments(@Advice.AssignReturned.ToArguments.ToArgument(0))
    static String enter(@Advice.Argument(0) String name) {
      return SessionLabels.subjectOf(name);
    }
  }

  /** Its filter of classes may still drop a label, and then the value must go too. */
  static final class Exclude {
    @Advice.OnMethodExit(inline = false)
    @Advice.AssignReturned.ToReturned
    static boolean exit(
        @Advice.This Object session,
        @Advice.Argument(0) String name,
        @Advice.Return boolean excluded) {
      return !name.equals(LockedAttributes.NAME)
          && !name.equals(LockedAttributes.PADLOCK)
          && (excluded || Sessions.wouldLoseLabel(session, name));
    }
  }

  /** Apart from the advice, whose methods the agent reads also where there is no Tomcat. */
  static final class Sessions {
    /** The methods for it throw once a session has ended, and its listeners run after that. */
    private static final Field ATTRIBUTES = attributesField();

    private static Field attributesField() {
      try {
        Field field = StandardSession.class.getDeclaredField("attributes");
        field.setAccessible(true);
        return field;
      } catch (NoSuchFieldException e) {
        throw new LinkageError("the mesh cannot guard this Tomcat's sessions", e);
      }
    }

    @SuppressWarnings("unchecked") // So the field is declared.
    static Map<String, Object> attributes(StandardSession session) {
      try {
        return (Map<String, Object>) ATTRIBUTES.get(session);
      } catch (IllegalAccessException e) {
        throw new LinkageError("the mesh cannot guard this Tomcat's sessions", e);
      }
    }

    static SessionLabels labels(Object anySession) {
      if (!(anySession instanceof StandardSession session)) {
        return SessionLabels.of((HttpSession) anySession);
      }
      Map<String, Object> attributes = attributes(session);
      return new SessionLabels(
          session.getSession(),
          attributes::get,
          (name, label) -> {
            try {
              session.setAttribute(name, label, false);
            } catch (IllegalStateException ended) {
              // Only the listeners of its end have a use for the label now.
              attributes.put(name, label);
            }
          });
    }

    static @Nullable Runnable aboutAttribute(Object session, @Nullable String name) {
      if (name == null) {
        return null;
      }
      SessionLabels labels = labels(session);
      Label label = labels.ofValue(name);
      return Custody.covers(label) ? null : apart(labels.boundary(), label);
    }

    static boolean wouldLoseLabel(Object session, String name) {
      Manager manager = ((StandardSession) session).getManager();
      return manager != null
          && labels(session)
              .hasLabel(name, (label, value) -> !manager.willAttributeDistribute(label, value));
    }

    static Label ofAll(Object session) {
      SessionLabels labels = labels(session);
      return attributes((StandardSession) session).keySet().stream()
          .map(name -> labels.ofValue(SessionLabels.subjectOf(name)))
          .reduce(Label.PUBLIC, Label::join);
    }

    static Runnable aboutMove(Object session) {
      SessionLabels labels = labels(session);
      return apart(
          labels.boundary(),
          attributes((StandardSession) session).entrySet().stream()
              .filter(attribute -> attribute.getValue() instanceof HttpSessionActivationListener)
              .map(attribute -> labels.ofValue(attribute.getKey()))
              .reduce(Label.PUBLIC, Label::join));
    }

    /** Has this thread hold the label as well, until the result is run. */
    static Runnable apart(@Nullable Boundary boundary, Label label) {
      Zone request = Zone.find().orElse(null);
      if (request != null) {
        Zone inner = request.subZone();
        inner.join(label, SessionLabels.ORIGIN);
        return inner.bind()::close;
      }
      Label all = Custody.current().label().join(label);
      if (boundary == null) {
        return Custody.of(all).resume(Custody.Tenure.CALLBACK)::close;
      }
      Zone own = boundary.open(all, SessionLabels.ORIGIN);
      Scope scope = own.bind();
      return () -> {
        scope.close();
        own.end();
      };
    }
  }
}
