package dev.pmesh.protocol.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.util.Comparator;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * Names one audit record, and says nothing about what the record holds.
 *
 * @param incarnation the random name of the writing process
 * @param sequence the record's number within that process
 */
public record AuditId(long incarnation, long sequence) implements Comparable<AuditId> {
  private static final Comparator<AuditId> ORDER =
      Comparator.comparingLong(AuditId::incarnation).thenComparingLong(AuditId::sequence);

  /**
   * Reads the form that {@link #toString} writes.
   *
   * @throws IllegalArgumentException if the text is not an audit id
   */
  public static AuditId parse(String text) {
    if (text.length() < 18 || text.charAt(16) != '-') {
      throw malformed(text, null);
    }
    try {
      return new AuditId(
          HexFormat.fromHexDigitsToLong(text, 0, 16),
          HexFormat.fromHexDigitsToLong(text, 17, text.length()));
    } catch (IllegalArgumentException e) {
      throw malformed(text, e);
    }
  }

  /**
   * The incarnation of a process that holds a service's certificate and chose a random secret.
   * Wardens work it out too, so one service cannot use up ids that belong to another.
   */
  public static long incarnationOf(String service, long secret) {
    return Hashing.sha256().newHasher().putLong(secret).putString(service, UTF_8).hash().asLong();
  }

  private static IllegalArgumentException malformed(String text, @Nullable Throwable cause) {
    return new IllegalArgumentException(
        "'" + text + "' is not an audit id, which looks like 5f0c2a9be417d3c8-1a", cause);
  }

  @Override
  public int compareTo(AuditId other) {
    return ORDER.compare(this, other);
  }

  @Override
  public String toString() {
    return HexFormat.of().toHexDigits(incarnation) + "-" + Long.toHexString(sequence);
  }
}
