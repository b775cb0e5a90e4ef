package dev.pmesh.kafka.internal.label;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableList;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import dev.pmesh.policy.Consent;
import dev.pmesh.policy.Members;
import dev.pmesh.policy.Subjects;
import java.util.List;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.Headers;
import org.jspecify.annotations.Nullable;

/**
 * Finds a record's member where the policy's {@code subjects} say. One who is missing, named twice
 * or in another encoding is unknown.
 */
public record RecordSubject(Consent consent, String by) {
  /** The header of a dead letter that stands for a record, and has a key of its own. */
  public static final String OMITTED = "pmesh.omitted";

  /** Whether only its label can say whose a record is. */
  boolean isLeftToTheLabel(Headers headers) {
    return !by.equals(Consent.NONE) && headers.lastHeader(OMITTED) != null;
  }

  Subjects of(byte @Nullable [] key, Headers headers) {
    return switch (by) {
      case Consent.NONE -> Subjects.NOBODY;
      case "key" -> ofText(key);
      case "key:long" ->
          key != null && key.length == Long.BYTES
              ? of(Longs.fromByteArray(key), key)
              : Subjects.UNKNOWN;
      case "key:int" ->
          key != null && key.length == Integer.BYTES
              ? of(Ints.fromByteArray(key), key)
              : Subjects.UNKNOWN;
      default -> ofText(header(headers));
    };
  }

  /** An erasure goes by the id as it is written, also one that is not sure. */
  boolean isErased(byte @Nullable [] key, Headers headers) {
    return switch (by) {
      case Consent.NONE -> false;
      case "key" -> isErased(key);
      case "key:long" ->
          key != null
              && key.length == Long.BYTES
              && consent.isErased(Long.toString(Longs.fromByteArray(key)));
      case "key:int" ->
          key != null
              && key.length == Integer.BYTES
              && consent.isErased(Integer.toString(Ints.fromByteArray(key)));
      default -> isErased(header(headers));
    };
  }

  private boolean isErased(byte @Nullable [] id) {
    return id != null && consent.isErased(new String(id, UTF_8));
  }

  private byte @Nullable [] header(Headers headers) {
    List<Header> found = ImmutableList.copyOf(headers.headers(Consent.header(by)));
    return found.size() == 1 ? found.get(0).value() : null;
  }

  /** A number in text can have a binary one's length, and is then of both members. */
  private Subjects of(long id, byte[] key) {
    Subjects binary = consent.of(Members.key(id));
    for (byte each : key) {
      if (each < '0' || each > '9') {
        return binary;
      }
    }
    return binary.join(ofText(key));
  }

  private Subjects ofText(byte @Nullable [] bytes) {
    return bytes == null ? Subjects.UNKNOWN : consent.of(new String(bytes, UTF_8));
  }
}
