package dev.pmesh.exits;

import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.Appender;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.FileAppender;
import ch.qos.logback.core.UnsynchronizedAppenderBase;
import ch.qos.logback.core.spi.AppenderAttachable;
import ch.qos.logback.core.spi.AppenderAttachableImpl;
import com.google.common.collect.Iterators;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.adapter.Boundary;
import dev.pmesh.enforcer.adapter.Exit;
import dev.pmesh.enforcer.exits.HandOver;
import dev.pmesh.enforcer.exits.LogbackEvents;
import dev.pmesh.enforcer.exits.Pass;
import java.io.IOException;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * A Logback appender that makes the appenders behind it a sink of the policy.
 *
 * <p>An event whose zone may flow to the sink passes whole. Any other is replaced by a notice with
 * the request's id and the block's.
 */
public final class GuardedAppender extends UnsynchronizedAppenderBase<ILoggingEvent>
    implements AppenderAttachable<ILoggingEvent> {
  /** Static, since Logback makes its appenders itself, and again whenever it is reconfigured. */
  private static volatile @Nullable Boundary bound;

  private final AppenderAttachableImpl<ILoggingEvent> appenders = new AppenderAttachableImpl<>();
  private String sink = "";
  private volatile @Nullable Log known;

  private record Log(Boundary boundary, Exit exit) {}

  /** Gives every guarded appender its enforcer. Until then, all events are cut down. */
  public static void bind(Enforcer enforcer) {
    bound = enforcer.boundary();
  }

  /** The destination in the policy. */
  public void setSink(String sink) {
    this.sink = sink;
  }

  @Override
  public void start() {
    if (sink.isEmpty()) {
      addError("the appender " + getName() + " needs a <sink>");
    } else {
      super.start();
    }
  }

  @Override
  public void stop() {
    super.stop();
    appenders.detachAndStopAllAppenders();
  }

  @Override
  protected void append(ILoggingEvent event) {
    Log log = log();
    // Any thread may log, so this one is not left in a zone.
    Zone zone =
        Zone.find()
            .orElseGet(
                () -> log == null ? null : log.boundary.observedZone("an event for " + sink));
    if (zone == null || log == null) {
      withhold(event, zone == null ? "no zone" : "request " + zone.id() + ", no enforcer");
      return;
    }
    Zone from = LogbackEvents.sender(event, zone);
    try {
      if (Iterators.all(appenders.iteratorForAppenders(), GuardedAppender::endsInAFileStream)) {
        HandOver handOver = log.exit.beginResting(from, from.label(), HandOver::close).orThrow();
        try (handOver;
            Pass pass = Pass.of(handOver)) {
          appenders.appendLoopOnAppenders(event);
        }
      } else {
        Interruption.handOver(
            log.exit, from, from.label(), () -> appenders.appendLoopOnAppenders(event));
      }
    } catch (FlowException | IOException e) {
      withhold(event, "request " + zone.id() + ", " + e.getMessage());
    }
  }

  /** The agent sets the timer for each write to such a stream, so the wait for it needs none. */
  private static boolean endsInAFileStream(Appender<ILoggingEvent> appender) {
    return appender instanceof ConsoleAppender || appender instanceof FileAppender;
  }

  private @Nullable Log log() {
    Log last = known;
    Boundary boundary = bound;
    if (boundary != null && (last == null || !last.boundary.equals(boundary))) {
      last = new Log(boundary, boundary.exit(sink));
      known = last;
    }
    return last;
  }

  private void withhold(ILoggingEvent event, String why) {
    LogbackEvents.withhold(event, why, appenders::appendLoopOnAppenders);
  }

  /** Takes only appenders that have written an event when they return. */
  @Override
  public void addAppender(Appender<ILoggingEvent> appender) {
    if (LogbackEvents.isDirect(appender)) {
      appenders.addAppender(appender);
    } else {
      addError(
          "the appender "
              + appender.getName()
              + " could write an event after a tightening; use a file or console appender"
              + " with immediateFlush");
    }
  }

  @Override
  public Iterator<Appender<ILoggingEvent>> iteratorForAppenders() {
    return appenders.iteratorForAppenders();
  }

  @Override
  public @Nullable Appender<ILoggingEvent> getAppender(String name) {
    return appenders.getAppender(name);
  }

  @Override
  public boolean isAttached(Appender<ILoggingEvent> appender) {
    return appenders.isAttached(appender);
  }

  @Override
  public void detachAndStopAllAppenders() {
    appenders.detachAndStopAllAppenders();
  }

  @Override
  public boolean detachAppender(Appender<ILoggingEvent> appender) {
    return appenders.detachAppender(appender);
  }

  @Override
  public boolean detachAppender(String name) {
    return appenders.detachAppender(name);
  }
}
