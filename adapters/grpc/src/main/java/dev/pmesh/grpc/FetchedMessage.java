package dev.pmesh.grpc;

import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.adapter.Boundary;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import io.grpc.CallOptions;
import io.grpc.stub.InternalClientCalls;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The label of a message that waits in a blocking stub, and the policy that let it in. */
final class FetchedMessage implements Supplier<@Nullable Label> {
  private final Boundary boundary;
  private final Supplier<@Nullable Label> envelope;
  private final @Nullable Policy checkedUnder;
  private @Nullable Label label;

  /** Make it before the message's check. */
  FetchedMessage(Boundary boundary, Supplier<@Nullable Label> envelope) {
    this.boundary = boundary;
    this.envelope = envelope;
    this.checkedUnder = held(boundary);
  }

  static boolean isKeptBy(CallOptions stub) {
    return stub.getOption(InternalClientCalls.getStubTypeOption()) != null
        && InternalClientCalls.getStubType(stub) == InternalClientCalls.StubType.BLOCKING;
  }

  @Override
  public @Nullable Label get() {
    if (label == null) {
      label = envelope.get();
    }
    return label;
  }

  boolean needsAnotherCheck() {
    Policy now = held(boundary);
    return now == null || checkedUnder == null || now.edition() != checkedUnder.edition();
  }

  private static @Nullable Policy held(Boundary boundary) {
    try {
      return boundary.policy();
    } catch (RefusedException noLease) {
      return null;
    }
  }
}
