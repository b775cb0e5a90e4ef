package dev.pmesh.weaver.files;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.MapMaker;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.policy.Label;
import dev.pmesh.weaver.sockets.Replies;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** A child's output as this process reads it, with the label of all that the child may have. */
final class ChildPipe extends FilterInputStream {
  private static final String ORIGIN = "the output of a child process";
  private static final Map<Process, Holdings> CHILDREN = new MapMaker().weakKeys().makeMap();

  /**
   * What this child was given, and what any run of its command was.
   *
   * @param input a file that it reads by itself, whose place the policy may come to list
   */
  record Holdings(AtomicReference<Label> given, @Nullable HeldInput input, Replies ofCommand) {
    void add(Label more) {
      if (!requireNonNull(given.get()).covers(more)) {
        given.accumulateAndGet(more, Label::join);
      }
    }

    Label label() throws IOException {
      if (input != null) {
        add(input.label());
      }
      return requireNonNull(given.get());
    }
  }

  private final Holdings child;

  private ChildPipe(InputStream pipe, Holdings child) {
    super(pipe);
    this.child = child;
  }

  static Holdings givenTo(Process child, @Nullable HeldInput input, Replies ofCommand) {
    return CHILDREN.computeIfAbsent(
        child, first -> new Holdings(new AtomicReference<>(Label.PUBLIC), input, ofCommand));
  }

  static InputStream of(Process child, InputStream pipe) {
    Holdings known = CHILDREN.get(child);
    return known == null ? pipe : new ChildPipe(pipe, known);
  }

  /** This thread has learnt a child's exit status. */
  static void statusRead(Process child) {
    Holdings known = CHILDREN.get(child);
    if (known != null && Exits.zone() != null) {
      try {
        Contents.gain(known.label(), ORIGIN);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      known.ofCommand.toThisThread();
    }
  }

  @Override
  public int read() throws IOException {
    return gained(in.read());
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    return gained(in.read(into, offset, length));
  }

  private int gained(int result) throws IOException {
    Contents.gain(child.label(), ORIGIN);
    try {
      child.ofCommand.toThisThread();
    } catch (FlowException denied) {
      throw new IOException("cannot read the child's output: " + denied.getMessage(), denied);
    }
    return result;
  }
}
