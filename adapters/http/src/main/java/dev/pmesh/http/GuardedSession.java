package dev.pmesh.http;

import com.google.common.collect.MapMaker;
import dev.pmesh.enforcer.adapter.Boundary;
import jakarta.servlet.ServletContext;
import jakarta.servlet.http.HttpSession;
import java.util.Enumeration;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A session that keeps its {@link SessionLabels}, from a manager that the agent does not know. */
record GuardedSession(HttpSession container, Boundary boundary) implements HttpSession {
  /** Code that locks a session must get the same object as all others that do. */
  private static final Map<HttpSession, HttpSession> IN_USE =
      new MapMaker().weakKeys().weakValues().makeMap();

  static HttpSession of(HttpSession container, Boundary boundary) {
    SessionLabels.serve(container, boundary);
    return container.getClass().getName().equals(TomcatSessions.FACADE)
        ? container
        : IN_USE.computeIfAbsent(container, first -> new GuardedSession(first, boundary));
  }

  @Override
  public @Nullable Object getAttribute(String name) {
    Object value = container.getAttribute(name);
    SessionLabels.of(container).afterRead(name);
    return value;
  }

  @Override
  public Enumeration<String> getAttributeNames() {
    return SessionLabels.of(container).afterListing(container.getAttributeNames());
  }

  @Override
  public void setAttribute(String name, @Nullable Object value) {
    SessionLabels.of(container).beforeWrite(name, value);
    container.setAttribute(name, value);
  }

  @Override
  public void removeAttribute(String name) {
    SessionLabels.of(container).beforeWrite(name, null);
    container.removeAttribute(name);
  }

  @Override
  public Accessor getAccessor() {
    Accessor accessor = container.getAccessor();
    return use -> accessor.access(session -> use.accept(of(session, boundary)));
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
