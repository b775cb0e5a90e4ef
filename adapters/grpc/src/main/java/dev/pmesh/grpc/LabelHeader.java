package dev.pmesh.grpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pmesh.enforcer.Seal;
import dev.pmesh.enforcer.adapter.Link;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.LabelFormatException;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * The label of what is not a message: a stream's opening metadata, and a status with its trailers.
 * It is sealed to the method, the place and the two services, so one that a proxy copies from
 * another hop reads as damaged.
 */
enum LabelHeader {
  REQUEST,
  RESPONSE,
  TRAILERS;

  static final Metadata.Key<byte[]> KEY =
      Metadata.Key.of("pmesh-label-bin", Metadata.BINARY_BYTE_MARSHALLER);

  /** On a call to a peer with no enforcer, in case that is a proxy for a service with one. */
  static final Metadata.Key<String> CLIENT =
      Metadata.Key.of("pmesh-client", Metadata.ASCII_STRING_MARSHALLER);

  /** On a reply to a peer with no enforcer, in case that is a proxy which dropped the above. */
  static final Metadata.Key<String> SERVER =
      Metadata.Key.of("pmesh-server", Metadata.ASCII_STRING_MARSHALLER);

  /**
   * Whether one message follows this metadata, for a proxy that does not know the method's type.
   * Only a stream's metadata needs a label of its own.
   */
  static boolean opensSingle(MethodDescriptor<?, ?> method, Link from, Metadata metadata) {
    return method.getType() == MethodDescriptor.MethodType.UNKNOWN
        && !from.plain()
        && !metadata.containsKey(KEY);
  }

  void put(Metadata metadata, Label label, Link to, String method) {
    metadata.put(KEY, Seal.seal(label, place(to.boundary().service(), to.name(), method)));
  }

  /**
   * Removes the label from the metadata and gives it, or null if there is none.
   *
   * @throws LabelFormatException if it is damaged or there are several
   */
  @Nullable Label take(Metadata metadata, Link from, String method) {
    Iterable<byte[]> values = metadata.removeAll(KEY);
    if (values == null) {
      return null;
    }
    Iterator<byte[]> seals = values.iterator();
    byte[] seal = seals.next();
    if (seals.hasNext()) {
      throw new LabelFormatException("there are several label headers");
    }
    return Seal.open(seal, place(from.name(), from.boundary().service(), method));
  }

  private byte[] place(String from, String to, String method) {
    return (name() + '\n' + from + '\n' + to + '\n' + method).getBytes(UTF_8);
  }
}
