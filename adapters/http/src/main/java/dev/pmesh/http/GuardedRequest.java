package dev.pmesh.http;

import dev.pmesh.enforcer.Sealed;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.adapter.Agent;
import dev.pmesh.enforcer.adapter.Link;
import dev.pmesh.policy.Label;
import jakarta.servlet.AsyncContext;
import jakarta.servlet.ServletException;
import jakarta.servlet.ServletInputStream;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletRequestWrapper;
import jakarta.servlet.http.HttpSession;
import jakarta.servlet.http.HttpUpgradeHandler;
import jakarta.servlet.http.Part;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.util.Collection;
import java.util.Enumeration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The request that a servlet sees. It checks the body as it is read, and keeps asynchronous work
 * guarded.
 */
final class GuardedRequest extends HttpServletRequestWrapper {
  private static final String ATTRIBUTE = "a request's attribute";

  private final GuardedResponse response;
  private final Reply reply;
  private final Label admitted;
  private long checkedEdition = -1;
  private @Nullable ServletInputStream body;
  private @Nullable BufferedReader reader;

  GuardedRequest(HttpServletRequest container, GuardedResponse response, Reply reply) {
    super(container);
    this.response = response;
    this.reply = reply;
    this.admitted = reply.zone().label();
  }

  static UnsupportedOperationException unsupported(String feature) {
    return new UnsupportedOperationException("the mesh cannot guard " + feature);
  }

  @Override
  public ServletInputStream getInputStream() throws IOException {
    if (body == null) {
      Unframed frames = reply.framedRequest();
      body = frames != null ? frames : new CheckedInput(super.getInputStream(), this::checkAgain);
    }
    return body;
  }

  @Override
  public BufferedReader getReader() throws IOException {
    if (reader == null) {
      String charset = Objects.requireNonNullElse(getCharacterEncoding(), "ISO-8859-1");
      reader = new BufferedReader(new InputStreamReader(getInputStream(), charset));
    }
    return reader;
  }

  @Override
  public @Nullable String getParameter(String name) {
    return checked(super.getParameter(name));
  }

  @Override
  public String @Nullable [] getParameterValues(String name) {
    return checked(super.getParameterValues(name));
  }

  @Override
  public Map<String, String[]> getParameterMap() {
    return checked(super.getParameterMap());
  }

  @Override
  public Enumeration<String> getParameterNames() {
    return checked(super.getParameterNames());
  }

  @Override
  public @Nullable Part getPart(String name) throws IOException, ServletException {
    return parsed(super.getPart(name));
  }

  @Override
  public Collection<Part> getParts() throws IOException, ServletException {
    return parsed(super.getParts());
  }

  private <T extends @Nullable Object> T parsed(T parts) throws IOException {
    Unframed frames = reply.framedRequest();
    if (frames != null) {
      frames.afterParsing();
    }
    return checked(parts);
  }

  /** The container reads a form's body only when it is asked for a field. */
  private <T extends @Nullable Object> T checked(T fields) {
    checkAgain();
    if (reply.framedRequest() != null) {
      // Parts become fields too, and their frames have raised only the request's own zone.
      Zone.find().ifPresent(reader -> reader.join(reply.zone().label(), reply.caller().name()));
    }
    return fields;
  }

  /** A body without frames has the headers' label, and may still be coming after a tightening. */
  private void checkAgain() {
    Link caller = reply.caller();
    long edition = caller.boundary().policy().edition();
    if (edition != checkedEdition) {
      caller.receive(reply.zone(), getMethod(), () -> admitted).orThrow();
      checkedEdition = edition;
    }
  }

  /** What the request's own zone covers needs no record, as every reader gains that label. */
  @Override
  public void setAttribute(String name, @Nullable Object value) {
    Label label = Agent.ofThisThreadsResults();
    if (value != null && !(value instanceof Sealed)) {
      if (!reply.zone().label().covers(label)) {
        reply.attributeLabels().merge(name, label, Label::join);
      } else if (!Agent.isInZone(reply.zone())) {
        // It may have the label only from its own writes, and must now count it as learnt.
        reply.zone().join(label, ATTRIBUTE);
      }
    }
    super.setAttribute(name, value);
  }

  @Override
  public @Nullable Object getAttribute(String name) {
    Object value = super.getAttribute(name);
    if (value != null) {
      gain(reply.attributeLabels().getOrDefault(name, Label.PUBLIC));
    }
    return value;
  }

  @Override
  public Enumeration<String> getAttributeNames() {
    Enumeration<String> names = super.getAttributeNames();
    gain(Label.joinAll(List.copyOf(reply.attributeLabels().values())));
    return names;
  }

  private void gain(Label ofAttribute) {
    Zone reader = Zone.find().orElse(reply.zone());
    reader.join(ofAttribute, ATTRIBUTE);
    if (!reader.within(reply.zone())) {
      reader.join(reply.zone().label(), ATTRIBUTE);
    }
  }

  @Override
  public HttpSession getSession() {
    return GuardedSession.of(super.getSession(), reply.caller().boundary());
  }

  @Override
  public @Nullable HttpSession getSession(boolean create) {
    HttpSession session = super.getSession(create);
    return session == null ? null : GuardedSession.of(session, reply.caller().boundary());
  }

  @Override
  public AsyncContext startAsync() {
    return startAsync(this, response);
  }

  @Override
  public AsyncContext startAsync(ServletRequest outerRequest, ServletResponse outerResponse) {
    AsyncContext context = super.startAsync(outerRequest, outerResponse);
    return GuardedAsync.started(context, reply);
  }

  @Override
  public AsyncContext getAsyncContext() {
    return new GuardedAsync(super.getAsyncContext(), reply);
  }

  @Override
  public <T extends HttpUpgradeHandler> T upgrade(Class<T> handler) {
    throw unsupported("an upgraded connection");
  }
}
