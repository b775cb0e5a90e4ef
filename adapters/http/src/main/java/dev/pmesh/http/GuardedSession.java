package dev.pmesh.http;

import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.internal.carry.SharedValue;
import dev.pmesh.policy.Label;
import jakarta.servlet.ServletContext;
import jakarta.servlet.http.HttpSession;
import java.util.Collections;
import java.util.Enumeration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A session whose attributes keep the label of the requests that set or changed them. Each label is
 * an attribute of its own, so it is stored and replicated with its value, and lasts as the session
 * does.
 */
record GuardedSession(HttpSession container, Gate gate) implements HttpSession {
  private static final String LABEL = "pmesh.label:";
  private static final String ORIGIN = "the session";

  @Override
  public @Nullable Object getAttribute(String name) {
    // The value first, as a writer raises the label before it sets the value.
    Object value = container.getAttribute(name);
    Label changes = SharedValue.hold(value);
    raise(name, changes);
    read(name);
    return value;
  }

  @Override
  public Enumeration<String> getAttributeNames() {
    List<String> names = Collections.list(container.getAttributeNames());
    names.stream()
        .filter(name -> name.startsWith(LABEL))
        .forEach(name -> read(name.substring(LABEL.length())));
    return Collections.enumeration(names.stream().filter(name -> !name.startsWith(LABEL)).toList());
  }

  @Override
  public void setAttribute(String name, @Nullable Object value) {
    raise(name, gate.zone().label().join(SharedValue.hold(value)));
    container.setAttribute(name, value);
  }

  @Override
  public void removeAttribute(String name) {
    raise(name, gate.zone().label());
    container.removeAttribute(name);
  }

  private void read(String name) {
    Zone zone = gate.zone();
    Label label = label(name);
    if (!label.equals(Label.PUBLIC)) {
      gate.check(label, gate.self(), gate.self().name(), zone.id());
      zone.join(label, ORIGIN);
    }
  }

  private void raise(String name, Label written) {
    synchronized (container) {
      Label held = label(name);
      if (!held.covers(written)) {
        container.setAttribute(LABEL + name, held.join(written).encode());
      }
    }
  }

  private Label label(String name) {
    return container.getAttribute(LABEL + name) instanceof byte[] encoded
        ? Label.decode(encoded)
        : Label.PUBLIC;
  }

  @Override
  public Accessor getAccessor() {
    Accessor accessor = container.getAccessor();
    return use -> accessor.access(session -> use.accept(new GuardedSession(session, gate)));
  }

  @Override
  public long getCreationTime() {
    return container.getCreationTime();
  }

  @Override
  public String getId() {
    return container.getId();
  }

  @Override
  public long getLastAccessedTime() {
    return container.getLastAccessedTime();
  }

  @Override
  public ServletContext getServletContext() {
    return container.getServletContext();
  }

  @Override
  public void setMaxInactiveInterval(int seconds) {
    container.setMaxInactiveInterval(seconds);
  }

  @Override
  public int getMaxInactiveInterval() {
    return container.getMaxInactiveInterval();
  }

  @Override
  public void invalidate() {
    container.invalidate();
  }

  @Override
  public boolean isNew() {
    return container.isNew();
  }
}
