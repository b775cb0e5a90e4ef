package dev.pmesh.weaver.files;

import com.google.common.collect.MapMaker;
import dev.pmesh.policy.Label;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;

/** A child's output as this process reads it, with the label of all that the child was given. */
final class ChildPipe extends FilterInputStream {
  private static final Map<Process, AtomicReference<Label>> GIVEN =
      new MapMaker().weakKeys().makeMap();

  private final AtomicReference<Label> given;

  private ChildPipe(InputStream pipe, AtomicReference<Label> given) {
    super(pipe);
    this.given = given;
  }

  static AtomicReference<Label> givenTo(Process child) {
    return GIVEN.computeIfAbsent(child, first -> new AtomicReference<>(Label.PUBLIC));
  }

  static InputStream of(Process child, InputStream pipe) {
    return GIVEN.containsKey(child) ? new ChildPipe(pipe, givenTo(child)) : pipe;
  }

  @Override
  public int read() throws IOException {
    int next = in.read();
    Contents.gain(given.get());
    return next;
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    int count = in.read(into, offset, length);
    Contents.gain(given.get());
    return count;
  }
}
