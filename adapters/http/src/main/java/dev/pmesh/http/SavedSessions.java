package dev.pmesh.http;

import static net.bytebuddy.matcher.ElementMatchers.named;

import com.google.auto.service.AutoService;
import com.google.common.collect.MapMaker;
import dev.pmesh.enforcer.Custody;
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
import java.util.Objects;
import java.util.Optional;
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
    weaver.advise("org.apache.catalina.session.StandardManager", named("unload"), Unload.class);
  }

  /**
   * The file gets only sessions, so the label that the thread got by loading them must not count.
   */
  static final class Unload extends Event {
    @Advice.OnMethodEnter(inline = false)
    static Object enter() {
      return (Runnable) Custody.NONE.resume(Custody.Tenure.CALLBACK)::close;
    }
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
      Saving.unlockOnLoad(session);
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
  record Saving(
      Object session, ObjectOutputStream stream, SessionKey key, Map<Label, Boolean> verdicts) {
    private static final ThreadLocal<@Nullable Saving> CURRENT = new ThreadLocal<>();

    /** By session: the one that it was saved with, for a process that never reaches the roots. */
    private static final Map<Object, byte[]> PADLOCKS = new MapMaker().weakKeys().makeMap();

    static @Nullable Runnable begin(Object session, ObjectOutputStream stream) {
      SessionKey key = keyOf(session);
      if (key == null) {
        return null;
      }
      Runnable leave = Sessions.apart(key.enforcer().boundary(), Label.PUBLIC);
      CURRENT.set(new Saving(session, stream, key, new HashMap<>()));
      Map<String, Object> attributes = Sessions.attributes((StandardSession) session);
      boolean wasLocked = attributes.containsKey(LockedAttributes.NAME);
      return () -> {
        CURRENT.remove();
        attributes.remove(LockedAttributes.PADLOCK);
        if (!wasLocked) {
          attributes.remove(LockedAttributes.NAME);
        }
        leave.run();
      };
    }

    static @Nullable Runnable whole(Object session) {
      SessionKey key = keyOf(session);
      return key == null
          ? null
          : Sessions.apart(key.enforcer().boundary(), Sessions.ofAll(session));
    }

    private static @Nullable SessionKey keyOf(Object anySession) {
      return anySession instanceof StandardSession session && session.getManager() != null
          ? Filters.lastKeyOf(session.getManager().getContext())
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
      byte[] padlock = padlock();
      if (padlock != null && !admitted.contains(LockedAttributes.PADLOCK)) {
        Sessions.attributes((StandardSession) session).put(LockedAttributes.PADLOCK, padlock);
        admitted.add(LockedAttributes.PADLOCK);
      }
      return admitted.toArray(String[]::new);
    }

    private byte @Nullable [] padlock() {
      byte[] fetched = key.padlock();
      return fetched != null ? fetched : PADLOCKS.get(session);
    }

    private void lock(List<String> names) throws IOException {
      StandardSession tomcats = (StandardSession) session;
      Map<String, Object> attributes = Sessions.attributes(tomcats);
      Map<String, Object> kept = new HashMap<>();
      Runnable leave = Sessions.apart(key.enforcer().boundary(), Sessions.ofAll(session));
      try {
        for (String name : names) {
          Object value = attributes.get(name);
          if (value instanceof Serializable
              && tomcats.getManager().willAttributeDistribute(name, value)
              && !Sessions.wouldLoseLabel(session, name)) {
            kept.put(name, value);
          }
        }
        byte[] padlock =
            Objects.requireNonNullElseGet(
                padlock(), () -> Padlock.of(LockedAttributes.keyOf(key.enforcer().credentials())));
        attributes.put(LockedAttributes.NAME, LockedAttributes.lock(kept, padlock));
      } finally {
        leave.run();
      }
    }

    /** Tomcat loads sessions before it starts the filter, so only this process's keys are known. */
    static void unlockOnLoad(Object session) {
      if (Sessions.attributes((StandardSession) session).remove(LockedAttributes.PADLOCK)
          instanceof byte[] padlock) {
        PADLOCKS.put(session, padlock);
      }
      try {
        unlock((StandardSession) session);
      } catch (IOException | ClassNotFoundException e) {
        LoggerFactory.getLogger(SavedSessions.class)
            .debug("A session stays locked until its use", e);
      }
    }

    /** Throws a refusal, and keeps the attributes, while the roots cannot give their key. */
    static void unlockForUse(Object anySession) {
      if (anySession instanceof StandardSession session
          && Sessions.attributes(session).containsKey(LockedAttributes.NAME)
          && of(session) == null) {
        SessionKey key = keyOf(session);
        if (key == null) {
          throw new RefusedException(RefusedException.Reason.NO_LEASE);
        }
        try {
          unlock(session, key.fetch());
        } catch (IOException | ClassNotFoundException e) {
          Sessions.attributes(session).remove(LockedAttributes.NAME);
          LoggerFactory.getLogger(SavedSessions.class)
              .error("A session is used without the attributes that were saved with no lease", e);
        }
      } else if (!PADLOCKS.containsKey(anySession) && of(anySession) == null) {
        // A stop could not lock what the session is about to be given.
        Optional.ofNullable(keyOf(anySession)).ifPresent(SessionKey::fetch);
      }
    }

    private static void unlock(StandardSession session, byte[]... keys)
        throws IOException, ClassNotFoundException {
      Map<String, Object> attributes = Sessions.attributes(session);
      synchronized (attributes) {
        if (attributes.get(LockedAttributes.NAME) instanceof byte[] locked) {
          ClassLoader application = session.getManager().getContext().getLoader().getClassLoader();
          attributes.putAll(LockedAttributes.unlock(locked, application, keys));
          attributes.remove(LockedAttributes.NAME);
        }
      }
    }

    private boolean admits(Label label) {
      Zone probe = key.enforcer().boundary().open(label, SessionLabels.ORIGIN);
      try {
        return Streams.admits(stream, probe);
      } finally {
        probe.end();
      }
    }
  }
}
