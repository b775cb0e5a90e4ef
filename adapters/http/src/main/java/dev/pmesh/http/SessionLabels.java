package dev.pmesh.http;

import com.google.common.collect.MapMaker;
import com.google.common.util.concurrent.Striped;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.adapter.Boundary;
import dev.pmesh.policy.Label;
import dev.pmesh.weaver.heap.SerialForm;
import jakarta.servlet.http.HttpSession;
import java.util.Collections;
import java.util.Enumeration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.Lock;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The labels of a session's attributes: those of the requests that set or changed them. Each is an
 * attribute of its own, so it is stored and replicated with its value, and lasts as the session
 * does.
 *
 * @param session the container's object that requests are given
 * @param get reads an attribute with no guard
 * @param put stores a label
 */
record SessionLabels(
    Object session, Function<String, @Nullable Object> get, BiConsumer<String, Object> put) {
  static final String ORIGIN = "the session";
  private static final String LABEL = "pmesh.label:";

  /** Spring keeps a session's bean a second time under this prefix, and never sets that anew. */
  private static final String CALLBACK =
      "org.springframework.web.context.request.ServletRequestAttributes.DESTRUCTION_CALLBACK.";

  private static final Map<Object, Boundary> SERVED = new MapMaker().weakKeys().makeMap();

  /** Not the session's own lock, which the application may hold for long. */
  private static final Striped<Lock> LOCKS = Striped.lock(64);

  static SessionLabels of(HttpSession container) {
    return new SessionLabels(container, container::getAttribute, container::setAttribute);
  }

  /** From now on, a write to the session from a thread in no zone is refused. */
  static void serve(HttpSession container, Boundary boundary) {
    SERVED.putIfAbsent(container, boundary);
  }

  static boolean isLabel(@Nullable String name) {
    return name != null && name.startsWith(LABEL);
  }

  /** The attribute that a label is for. Any other name stays as it is. */
  static String subjectOf(String name) {
    return isLabel(name) ? name.substring(LABEL.length()) : name;
  }

  /** Whether the attribute has a label for which the test of a name and value holds. */
  boolean hasLabel(String name, BiPredicate<String, Object> test) {
    Object stored = get.apply(LABEL + name);
    return stored != null && test.test(LABEL + name, stored);
  }

  /** Null until a filter has given the session to a request. */
  @Nullable Boundary boundary() {
    return SERVED.get(session);
  }

  /** After the value, as a writer raises the label before it sets the value. */
  void afterRead(String name) {
    gain(name.startsWith(CALLBACK) ? ofValue(name) : label(name));
  }

  /** Gives the names that are the application's. */
  Enumeration<String> afterListing(Enumeration<String> all) {
    List<String> names = Collections.list(all);
    names.stream().filter(SessionLabels::isLabel).forEach(name -> gain(label(subjectOf(name))));
    return Collections.enumeration(names.stream().filter(name -> !isLabel(name)).toList());
  }

  void beforeWrite(String name, @Nullable Object value) {
    Boundary boundary = boundary();
    Label writer = boundary != null ? boundary.zone().label() : Custody.ofResults();
    raise(name, writer);
  }

  /** The label of what an attribute holds now, with the changes that were made in place. */
  Label ofValue(String name) {
    raise(name, SerialForm.labelOf(get.apply(name)));
    return name.startsWith(CALLBACK)
        ? label(name).join(ofValue(name.substring(CALLBACK.length())))
        : label(name);
  }

  private static void gain(Label label) {
    if (Label.PUBLIC.covers(label)) {
      return;
    }
    Zone zone = Zone.find().orElse(null);
    if (zone != null) {
      zone.boundary().admit(label, zone.id()).orThrow();
    }
    Custody.gainOrKeep(label, ORIGIN);
  }

  private void raise(String name, Label written) {
    if (label(name).covers(written)) {
      return;
    }
    Lock lock = LOCKS.get(System.identityHashCode(session));
    lock.lock();
    try {
      put.accept(LABEL + name, label(name).join(written).encode());
    } finally {
      lock.unlock();
    }
  }

  private Label label(String name) {
    return get.apply(LABEL + name) instanceof byte[] encoded ? Label.decode(encoded) : Label.PUBLIC;
  }
}
