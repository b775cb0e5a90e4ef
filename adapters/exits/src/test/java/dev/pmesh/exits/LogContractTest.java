package dev.pmesh.exits;

import static java.nio.charset.StandardCharsets.UTF_8;

import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.PatternLayoutEncoder;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.util.LogbackMDCAdapter;
import ch.qos.logback.core.OutputStreamAppender;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.testkit.contract.TransferContract;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** A logger throws nothing, so a refusal is read from the line written in the event's place. */
@EnabledOnOs({OS.LINUX, OS.MAC})
class LogContractTest extends TransferContract {
  @TempDir Path dir;
  private final LoggerContext context = new LoggerContext();
  private final Map<String, Pipe> pipes = new HashMap<>();
  private final ByteArrayOutputStream copy = new ByteArrayOutputStream();

  @Override
  protected boolean answers() {
    return false;
  }

  @Override
  protected void start() throws Exception {
    context.setMDCAdapter(new LogbackMDCAdapter());
    GuardedAppender.bind(sender);
    for (String name : RECEIVERS) {
      pipes.put(name, new Pipe(dir.resolve(name), record -> arrived(name, record)));
      GuardedAppender guarded = new GuardedAppender();
      guarded.setContext(context);
      guarded.setSink(name);
      guarded.addAppender(
          writingTo(
              Channels.newOutputStream(
                  FileChannel.open(dir.resolve(name), StandardOpenOption.WRITE))));
      guarded.addAppender(writingTo(copy));
      guarded.start();
      context.getLogger(name).addAppender(guarded);
    }
  }

  private OutputStreamAppender<ILoggingEvent> writingTo(OutputStream out) {
    PatternLayoutEncoder encoder = new PatternLayoutEncoder();
    encoder.setContext(context);
    encoder.setPattern("%msg" + Pipe.END);
    encoder.start();
    OutputStreamAppender<ILoggingEvent> appender = new OutputStreamAppender<>();
    appender.setContext(context);
    appender.setEncoder(encoder);
    appender.setOutputStream(out);
    appender.start();
    return appender;
  }

  @Override
  protected void stop() throws IOException {
    context.stop();
    for (Pipe pipe : pipes.values()) {
      pipe.close();
    }
  }

  @Override
  protected void transfer(String to, String payload) {
    copy.reset();
    context.getLogger(to).info("{}", payload);
    String line = copy.toString(UTF_8);
    if (line.contains("no zone") || line.contains("refused")) {
      throw new RefusedException(RefusedException.Reason.PEER, line);
    }
  }

  @Override
  protected void transferSlowly(String to, String payload, Step meanwhile) {
    pipes
        .get(to)
        .stallDuring(
            Zone.current().wrap(() -> transfer(to, Pipe.PADDING + payload)),
            meanwhile::runUnchecked);
  }
}
