package dev.pmesh.http;

import com.google.common.base.Preconditions;
import com.google.common.primitives.Longs;
import dev.pmesh.enforcer.Denial;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.adapter.Link;
import dev.pmesh.exits.Interruption;
import dev.pmesh.http.MeshHeaders.Direction;
import dev.pmesh.policy.Label;
import jakarta.servlet.ServletOutputStream;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.WriteListener;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A servlet's response on its way out. It is held back until it is complete, flushed, or fills both
 * a frame and its buffer, and only a check lets any of it reach the container. A write that is
 * denied throws the {@link FlowException}, after the caller has been told.
 */
final class Reply extends ServletOutputStream {
  private final HttpServletResponse container;
  private final Link caller;
  private final Zone zone;
  private final Map<String, Label> attributeLabels = new ConcurrentHashMap<>();
  private final MeshHeaders headers;
  private final Held held = new Held();
  private final Suspension suspension = new Suspension(this::broken);

  /** Covers every zone that has added to the response. */
  private Label label = Label.PUBLIC;

  private ErrorPage.Finder errorPages;
  private @Nullable ErrorPage errorPage;
  private @Nullable FlowException outcome;
  private boolean committed;
  private boolean abandoned;
  private boolean framed;
  private boolean closed;
  private volatile boolean broken;
  private volatile @Nullable Unframed framedRequest;

  /** The length that the application had declared when the headers went, or -1. */
  private long declared = -1;

  private long passed;

  Reply(
      HttpServletResponse container,
      Link caller,
      Zone zone,
      MeshHeaders headers,
      ErrorPage.Finder errorPages) {
    this.errorPages = errorPages;
    this.container = container;
    this.caller = caller;
    this.zone = zone;
    this.headers = headers;
  }

  /** The reply to a request that the filter has admitted. */
  static @Nullable Reply to(ServletRequest request) {
    return (Reply) request.getAttribute(Reply.class.getName());
  }

  /** The zone that this thread sends in. If it has none, the response ends with a refusal. */
  Zone sendingZone() {
    Zone from = Link.sendingZone(zone);
    if (from != null) {
      return from;
    }
    FlowException refused = caller.boundary().refuse(RefusedException.Reason.NO_ZONE).await();
    stopIfOpen(refused);
    throw refused;
  }

  private synchronized void stopIfOpen(FlowException denied) {
    try {
      if (!closed) {
        stop(denied);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Records that this thread's zone adds to the response, and gives that zone. */
  private Zone touch() {
    Zone from = sendingZone();
    label = label.join(from.label());
    return from;
  }

  /**
   * Headers go straight to the container, which has ways of its own to commit them. An enforcer
   * would block such a response for its missing label, but a plain caller needs the check now.
   *
   * @return whether a header can still be set
   */
  synchronized boolean beforeHeader() {
    if (committed) {
      return false;
    }
    Label before = label;
    Zone from = touch();
    Denial denial =
        caller.plain() && !closed && !before.equals(label)
            ? caller.exit().precheck(from, label).denial()
            : null;
    if (denial != null) {
      stopIfOpen(denial.await());
    }
    return !committed;
  }

  @Override
  public void write(int oneByte) throws IOException {
    write(new byte[] {(byte) oneByte}, 0, 1);
  }

  @Override
  public synchronized void write(byte[] bytes, int offset, int length) throws IOException {
    if (outcome != null) {
      throw outcome;
    }
    if (!isOpen()) {
      return;
    }
    boolean completes = length > 0 && passed + held.size() + length == declared();
    if (completes && !committed && held.size() == 0) {
      send(bytes, offset, length, true);
    }
    int room = Math.max(Frame.MAX_PAYLOAD, container.getBufferSize());
    for (int done = 0; done < length && !closed; ) {
      if (held.size() >= room) {
        send(false);
      }
      int count = Math.min(length - done, room - held.size());
      touch();
      held.write(bytes, offset + done, count);
      done += count;
    }
    if (completes) {
      close();
    }
  }

  private long declared() {
    String length = committed ? null : container.getHeader("Content-Length");
    return length == null ? declared : Objects.requireNonNullElse(Longs.tryParse(length), -1L);
  }

  @Override
  public synchronized void flush() throws IOException {
    if (isOpen()) {
      send(false);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    if (isOpen()) {
      send(true);
    }
  }

  private boolean isOpen() {
    return !closed && errorPage == null;
  }

  /** If the application has a page for this error, drops what is written until that is taken. */
  synchronized boolean awaitErrorPage(
      int status, @Nullable String message, @Nullable Throwable cause) {
    errorPage = errorPages.find(status, message, cause);
    return awaitsErrorPage();
  }

  synchronized boolean awaitsErrorPage() {
    return errorPage != null;
  }

  /** Gives the page to show now, if there is one. An error in that page gets none. */
  synchronized @Nullable ErrorPage takeErrorPage() {
    ErrorPage page = closed ? null : errorPage;
    if (page != null) {
      errorPages = ErrorPage.Finder.NONE;
      container.setContentLengthLong(-1);
    }
    errorPage = null;
    return page;
  }

  /** Like {@link #close}, where nobody is left to hear of a denial. */
  void finish() throws IOException {
    try {
      close();
    } catch (FlowException told) {
      // The caller has it.
    }
  }

  private void send(boolean last) throws IOException {
    int size = held.size();
    int done = 0;
    // Only a whole body goes in one piece of any length.
    for (;
        size - done > Frame.MAX_PAYLOAD && (committed || !last || size < declared());
        done += Frame.MAX_PAYLOAD) {
      send(held.array(), done, Frame.MAX_PAYLOAD, false);
    }
    send(held.array(), done, size - done, last);
  }

  private void send(byte[] bytes, int offset, int length, boolean last) throws IOException {
    Zone from = touch();
    try {
      if (caller.plain() && last) {
        Interruption.handOver(caller.exit(), from, label, () -> pass(bytes, offset, length, true));
      } else if (caller.plain()) {
        Interruption.handOverPiece(
            caller.exit(), from, label, () -> pass(bytes, offset, length, false));
      } else {
        caller.send(from, label).orThrow();
        pass(bytes, offset, length, last);
      }
    } catch (FlowException e) {
      stop(e);
      throw e;
    }
  }

  private void pass(byte[] bytes, int offset, int length, boolean last) throws IOException {
    boolean first = !committed;
    try {
      deliver(bytes, offset, length, last);
    } catch (IllegalStateException headersTooLarge) {
      // Tomcat's own 500 would have no label, and an enforcer would take it for a block.
      if (first && TomcatConnections.resetIfUnsent(container)) {
        committed = false;
        declared = -1;
        abandon();
        deliver(bytes, 0, 0, true);
      }
      throw headersTooLarge;
    }
  }

  private void deliver(byte[] bytes, int offset, int length, boolean last) throws IOException {
    passed += length;
    boolean cut = last && passed < declared() && !headers.bodiless(container.getStatus());
    boolean complete = last && !cut;
    if (!committed) {
      commit(complete, length);
    }
    closed = last;
    ServletOutputStream out = container.getOutputStream();
    if (framed) {
      out.write(Frame.data(label, ByteBuffer.wrap(bytes, offset, length)));
      if (complete) {
        out.write(Frame.end(label));
      }
    } else if (length > 0) {
      // The container closes the stream at the declared length, and then rejects even no bytes.
      out.write(bytes, offset, length);
    }
    held.reset();
    if (complete) {
      out.close();
    } else {
      out.flush();
    }
    if (cut) {
      cut();
    }
  }

  /** Ends a response that has begun so that its reader fails: frames then lack their last one. */
  private void cut() {
    closed = true;
    broken = !framed;
  }

  private void commit(boolean whole, int length) {
    declared = declared();
    committed = true;
    for (String copied : MeshHeaders.ALL) {
      if (container.containsHeader(copied)) {
        container.setHeader(copied, null);
      }
    }
    boolean hasBody = !headers.bodiless(container.getStatus());
    framed = hasBody && !whole && !caller.plain();
    if (framed) {
      container.setContentLengthLong(-1);
      container.setHeader(MeshHeaders.FRAMES, MeshHeaders.FRAMES_VERSION);
    } else if (hasBody && whole) {
      container.setContentLengthLong(length);
    }
    if (caller.plain()) {
      container.setHeader(MeshHeaders.SERVER, "1");
    } else {
      container.setHeader(MeshHeaders.LABEL, headers.seal(Direction.RESPONSE, label, framed));
    }
  }

  /** Ends the response with a block or refusal, in place of all that has not gone yet. */
  synchronized void stop(FlowException denied) throws IOException {
    outcome = denied;
    closed = true;
    try {
      tell(denied);
    } finally {
      suspension.stop();
    }
  }

  private void tell(FlowException denied) throws IOException {
    if (!committed) {
      committed = true;
      container.reset();
      container.setStatus(MeshHeaders.statusOf(denied));
      container.setHeader(MeshHeaders.headerOf(denied), Link.token(denied));
      container.setContentLengthLong(0);
      container.getOutputStream().close();
    } else if (framed) {
      container.getOutputStream().write(Frame.stop(denied));
      container.getOutputStream().close();
    } else {
      cut();
    }
  }

  /** Ends the response of a servlet that threw. Even a bare 500 tells something, so is checked. */
  synchronized void fail(Throwable failure) throws IOException {
    if (closed) {
      return;
    }
    FlowException passedOn = FlowException.behind(failure);
    if (passedOn != null) {
      stop(passedOn);
    } else if (committed) {
      cut();
    } else {
      // The headers stay, as the container would leave them. The label covers them.
      abandoned = true;
      held.reset();
      container.setContentLengthLong(-1);
      int status = errorPages.statusOf(failure);
      container.setStatus(status);
      if (!awaitErrorPage(status, failure.getMessage(), failure)) {
        finish();
      }
    }
  }

  /** Turns the response into a bare 500, or cuts it if some of it has gone. */
  synchronized void abandon() {
    abandoned = true;
    if (!committed) {
      container.reset();
      container.setStatus(HttpServletResponse.SC_INTERNAL_SERVER_ERROR);
      held.reset();
    } else if (!closed) {
      cut();
    }
  }

  /** Drops the body so far. */
  synchronized void discard() {
    Preconditions.checkState(!committed, "the response is committed");
    held.reset();
  }

  /** Whether the only way left to tell the caller of a failure is to close the connection. */
  boolean broken() {
    return broken;
  }

  synchronized boolean abandoned() {
    return abandoned;
  }

  synchronized boolean committed() {
    return committed;
  }

  Suspension suspension() {
    return suspension;
  }

  /** The request's body, if it is in frames. All dispatches of the request share it. */
  @Nullable Unframed framedRequest() {
    return framedRequest;
  }

  void expectFrames(HttpServletRequest request) {
    framedRequest = new Unframed(request, this);
  }

  HttpServletResponse container() {
    return container;
  }

  Link caller() {
    return caller;
  }

  /** Of the request's attributes that were set with more than its own label, as in a sub-zone. */
  Map<String, Label> attributeLabels() {
    return attributeLabels;
  }

  Zone zone() {
    return zone;
  }

  @Override
  public boolean isReady() {
    return true;
  }

  @Override
  public void setWriteListener(WriteListener listener) {
    throw GuardedRequest.unsupported("non-blocking output");
  }

  private static final class Held extends ByteArrayOutputStream {
    byte[] array() {
      return buf;
    }
  }
}
