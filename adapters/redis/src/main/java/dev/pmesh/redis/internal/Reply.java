package dev.pmesh.redis.internal;

import static java.nio.charset.StandardCharsets.US_ASCII;

import org.jspecify.annotations.Nullable;

/**
 * Replies are as in RESP2: a {@code byte[]}, a {@code Long}, a {@code List} of replies, or one of
 * these. A string's value is a {@code ByteBuffer} over what was stored, which spares a copy.
 */
final class Reply {
  enum Nil {
    STRING,
    ARRAY
  }

  /**
   * The server's error.
   *
   * @param thrown what the client has made of it already
   */
  record Failure(String text, @Nullable RuntimeException thrown) {
    Failure(String text) {
      this(text, null);
    }
  }

  private Reply() {}

  static byte[] of(String word) {
    return word.getBytes(US_ASCII);
  }

  static String text(Object bytes) {
    return new String((byte[]) bytes, US_ASCII);
  }

  static boolean fails(Object reply, String code) {
    return reply instanceof Failure failure && failure.text.startsWith(code);
  }

  /** Whether it is the server's error, or the exception of a command that got no reply. */
  static boolean isTrouble(Object reply) {
    return reply instanceof Failure || reply instanceof Throwable;
  }
}
