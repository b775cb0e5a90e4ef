package dev.pmesh.protocol.internal.lease;

import com.google.protobuf.ByteString;
import dev.pmesh.protocol.wire.SignedNotice;

/** Tells what a control node has said from what a service says that it has. */
public interface Notary {
  /** Signs as this process. */
  SignedNotice sign(ByteString notice);

  /** Whether a control node has signed it. */
  boolean isGenuine(SignedNotice signed);
}
