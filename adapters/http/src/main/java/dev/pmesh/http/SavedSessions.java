package dev.pmesh.http;

import static net.bytebuddy.matcher.ElementMatchers.named;

import com.google.auto.service.AutoService;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.exits.Streams;
import dev.pmesh.http.TomcatSessions.Event;
import dev.pmesh.http.TomcatSessions.Sessions;
import dev.pmesh.policy.Label;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import net.bytebuddy.asm.Advice;
import org.apache.catalina.session.StandardSession;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Has Tomcat save a session under the labels of its attributes. Those that the file may not have
 * are left out, and the others are saved. Public only so that the agent can create it.
 */
@AutoService(Weaving.class)
public final class SavedSessions implements Weaving {
  @Override
  public void declare(Weaver weaver) {
    if (!Filters.canGuardTomcat()) {
      return;
    }
    String session = "org.apache.catalina.session.StandardSession";
    weaver.advise(session, named("writeObjectData"), Write.class);
    weaver.advise(session, named("readObjectData"), Load.class);
    weaver.advise(session, named("keys"), Names.class);
    weaver.advise(session, named("isAttributeDistributable"), Value.class);
    weaver.advise("org.apache.catalina.session.DataSourceStore", named("save"), Row.class);
  }

  static final class Write extends Event {
    @Advice.OnMethodEnter(inline = false)
    static @Nullable Object enter(
        @Advice.This Object session, @Advice.Argument(0) ObjectOutputStream stream) {
      return Saving.begin(session, stream);
    }
  }

  static final class Load {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.This Object session) {
      Saving.unlock(session);
    }
  }

  static final class Names {
    @Advice.OnMethodExit(inline = false)
    @Advice.AssignReturned.AsScalar
    @Advice.AssignReturned.ToReturned
    static String[] exit(@Advice.This Object session, @Advice.Return String[] names)
        throws IOException {
      Saving saving = Saving.of(session);
      return saving == null ? names : saving.admitted(names);
    }
  }

  /** Tomcat has the value by now, so its label cannot be older. */
  static final class Value {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.This Object session, @Advice.Argument(0) String name) {
      Saving saving = Saving.of(session);
      if (saving != null) {
        Custody.gain(saving.label(name), SessionLabels.ORIGIN);
      }
    }
  }

  /** This store writes a session to an array, and then sends that. */
  static final class Row extends Event {
    @Advice.OnMethodEnter(inline = false)
    static @Nullable Object enter(@Advice.Argument(0) Object session) {
      return Saving.whole(session);
    }
  }

  /** Apart from the advice, whose methods the agent reads also where there is no Tomcat. */
  private record Saving(
      Object session, ObjectOutputStream stream, Enforcer enforcer, Map<Label, Boolean> verdicts) {
    private static final ThreadLocal<@Nullable Saving> CURRENT = new ThreadLocal<>();

    static @Nullable Runnable begin(Object session, ObjectOutputStream stream) {
      Enforcer enforcer = enforcerOf(session);
      if (enforcer == null) {
        return null;
      }
      Runnable leave = Sessions.apart(enforcer.gate(), Label.PUBLIC);
      CURRENT.set(new Saving(session, stream, enforcer, new HashMap<>()));
      return () -> {
        CURRENT.remove();
        Sessions.attributes((StandardSession) session).remove(LockedAttributes.NAME);
        leave.run();
      };
    }

    static @Nullable Runnable whole(Object session) {
      Enforcer enforcer = enforcerOf(session);
      return enforcer == null ? null : Sessions.apart(enforcer.gate(), Sessions.ofAll(session));
    }

    private static @Nullable Enforcer enforcerOf(Object anySession) {
      return anySession instanceof StandardSession session && session.getManager() != null
          ? Filters.lastOf(session.getManager().getContext())
          : null;
    }

    static @Nullable Saving of(Object session) {
      Saving saving = CURRENT.get();
      return saving != null && saving.session == session ? saving : null;
    }

    /** A label's own entry names its attribute, so it goes or stays with that. */
    Label label(String name) {
      return Sessions.labels(session).ofValue(SessionLabels.subjectOf(name));
    }

    String[] admitted(String[] names) throws IOException {
      List<String> admitted = new ArrayList<>();
      Set<String> undecided = new HashSet<>();
      for (String name : names) {
        try {
          if (verdicts.computeIfAbsent(label(name), this::admits)) {
            admitted.add(name);
          } else {
            LoggerFactory.getLogger(SavedSessions.class)
                .warn("A session is saved without an attribute that was blocked");
          }
        } catch (RefusedException refused) {
          if (((StandardSession) session).getManager().getContext().getState().isAvailable()) {
            // The server goes on, and keeps the session in memory.
            throw new IOException(refused.getMessage(), refused);
          }
          undecided.add(SessionLabels.subjectOf(name));
        }
      }
      if (!undecided.isEmpty()) {
        // A lease may have come between an attribute and its label.
        List<String> locked =
            Stream.of(names)
                .filter(name -> undecided.contains(SessionLabels.subjectOf(name)))
                .toList();
        lock(locked);
        admitted.removeAll(locked);
        admitted.add(LockedAttributes.NAME);
      }
      return admitted.toArray(String[]::new);
    }

    private void lock(List<String> names) throws IOException {
      StandardSession tomcats = (StandardSession) session;
      Map<String, Object> attributes = Sessions.attributes(tomcats);
      Map<String, Object> kept = new HashMap<>();
      Runnable leave = Sessions.apart(enforcer.gate(), Sessions.ofAll(session));
      try {
        for (String name : names) {
          Object value = attributes.get(name);
          if (value instanceof Serializable
              && tomcats.getManager().willAttributeDistribute(name, value)
              && !Sessions.wouldLoseLabel(session, name)) {
            kept.put(name, value);
          }
        }
        attributes.put(LockedAttributes.NAME, LockedAttributes.lock(kept, enforcer.credentials()));
      } finally {
        leave.run();
      }
    }

    static void unlock(Object anySession) {
      if (anySession instanceof StandardSession session
          && Sessions.attributes(session).remove(LockedAttributes.NAME) instanceof byte[] locked) {
        try {
          ClassLoader application = session.getManager().getContext().getLoader().getClassLoader();
          Sessions.attributes(session).putAll(LockedAttributes.unlock(locked, application));
        } catch (IOException | ClassNotFoundException e) {
          LoggerFactory.getLogger(SavedSessions.class)
              .error("A session is loaded without the attributes that were saved with no lease", e);
        }
      }
    }

    private boolean admits(Label label) {
      Zone probe = enforcer.gate().open(label, SessionLabels.ORIGIN, null);
      try {
        return Streams.admits(stream, probe);
      } finally {
        probe.end();
      }
    }
  }
}
