package dev.pmesh.redis.internal;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads one collection with its note and its size in a transaction of the server's, which costs the
 * server a sixth of what the script does. EXEC ends a watch, so none may be under way.
 */
final class CollectionRead {
  static final byte[][] MULTI = {Reply.of("MULTI")};
  static final byte[][] EXEC = {Reply.of("EXEC")};

  private static final byte[] GET = Reply.of("GET");

  /** A type of collection, whose commands start with its letter. */
  enum Type {
    HASH('h', "HLEN"),
    LIST('l', "LLEN"),
    SET('s', "SCARD"),
    SORTED_SET('z', "ZCARD");

    private final char letter;
    private final String size;

    Type(char letter, String size) {
      this.letter = letter;
      this.size = size;
    }

    /** Null for a command that takes a key of any type. */
    static @Nullable Type of(String command) {
      return switch (command.charAt(0)) {
        case 'H' -> HASH;
        case 'L' -> LIST;
        case 'S' -> SET;
        case 'Z', 'G' -> SORTED_SET;
        default -> null;
      };
    }
  }

  private final KeyCall call;
  private final Type type;
  private final Consumer<Object> refused;

  /** The first error before EXEC, which would only say that there was one. */
  private @Nullable Object trouble;

  private CollectionRead(KeyCall call, Type type, Consumer<Object> refused) {
    this.refused = refused;
    this.call = call;
    this.type = type;
  }

  /** Finishes the call, unless the server has refused to queue a command. */
  static void send(Dispatcher.Wire wire, KeyCall call, Type type, Consumer<Object> refused) {
    CollectionRead read = new CollectionRead(call, type, refused);
    byte[] key = call.arguments[1];
    wire.send(MULTI, read::queued);
    wire.send(new byte[][] {GET, Stored.noteOf(key)}, read::queued);
    wire.send(new byte[][] {Reply.of(type.size), key}, read::queued);
    wire.send(call.arguments, read::queued);
    wire.send(EXEC, read::executed);
  }

  private void queued(Object reply) {
    if (trouble == null && Reply.isTrouble(reply)) {
      trouble = reply;
    }
  }

  private void executed(Object reply) {
    if (trouble != null) {
      refused.accept(trouble);
    } else if (!(reply instanceof List<?> three)) {
      call.finish(reply);
    } else if (three.get(1) instanceof Long size) {
      call.keys.get(0).state = Stored.stateOf(three.get(0), type.letter, size);
      call.scripted = true;
      call.finish(three.get(2));
    } else {
      call.finish(Reply.isTrouble(three.get(2)) ? three.get(2) : three.get(1));
    }
  }
}
