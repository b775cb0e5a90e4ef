package dev.pmesh.enforcer.exits;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.MapMaker;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;

/** A child's output as this process reads it, with the label of all that the child was given. */
final class ChildPipe extends FilterInputStream {
  private static final Map<Process, AtomicReference<Intake>> GIVEN =
      new MapMaker().weakKeys().makeMap();

  private final AtomicReference<Intake> given;

  private ChildPipe(InputStream pipe, AtomicReference<Intake> given) {
    super(pipe);
    this.given = given;
  }

  static AtomicReference<Intake> givenTo(Process child) {
    return GIVEN.computeIfAbsent(child, first -> new AtomicReference<>(Intake.NONE));
  }

  static InputStream of(Process child, InputStream pipe) {
    return GIVEN.containsKey(child) ? new ChildPipe(pipe, givenTo(child)) : pipe;
  }

  @Override
  public int read() throws IOException {
    int next = in.read();
    requireNonNull(given.get()).gain();
    return next;
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    int count = in.read(into, offset, length);
    requireNonNull(given.get()).gain();
    return count;
  }
}
