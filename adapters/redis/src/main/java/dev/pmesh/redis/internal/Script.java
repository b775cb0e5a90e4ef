package dev.pmesh.redis.internal;

import com.google.common.hash.Hashing;
import com.google.common.io.Resources;
import dev.pmesh.redis.internal.Command.Way;
import dev.pmesh.redis.internal.Key.Use;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Writes the calls of {@code guard.lua}, and reads its answers. */
@SuppressWarnings("ByteBufferBackingArray") // Each head is allocated here.
public final class Script {
  /** Stops at the first call whose keys have labels that it has not judged. */
  static final byte[] PIPELINE = {'p'};

  /** Runs all the calls or none. */
  static final byte[] ATOMIC = {'a'};

  /** Runs none. */
  static final byte[] LOOK = {'l'};

  private static final int MODE = 3;
  private static final byte PASSED_OVER = '-';
  private static final byte[] TEXT = load();
  private static final byte[] EVAL = Reply.of("EVAL");
  private static final byte[] EVALSHA = Reply.of("EVALSHA");
  private static final byte[] NO_KEYS = Reply.of("0");

  @SuppressWarnings("deprecation") // Redis names scripts so.
  private static final byte[] NAME = Reply.of(Hashing.sha1().hashBytes(TEXT).toString());

  private Script() {}

  private static byte[] load() {
    try {
      return Resources.toByteArray(Resources.getResource(Script.class, "guard.lua"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @SuppressWarnings("ReferenceEquality") // The modes are constants.
  static byte[][] command(byte[] mode, List<KeyCall> calls) {
    List<byte[]> all = new ArrayList<>(List.of(EVALSHA, NAME, NO_KEYS, mode));
    for (KeyCall call : calls) {
      all.add(head(call, mode != PIPELINE));
      Collections.addAll(all, call.arguments);
    }
    return all.toArray(byte[][]::new);
  }

  /** The same for a server that does not know the script. */
  static byte[][] withText(byte[][] command) {
    byte[][] whole = command.clone();
    whole[0] = EVAL;
    whole[1] = TEXT;
    return whole;
  }

  /**
   * Has the script pass over the calls whose callers have given up, in a transaction all or none.
   */
  @SuppressWarnings("ReferenceEquality") // The modes are constants.
  static byte[][] stillWanted(byte[][] command, List<KeyCall> calls) {
    boolean givenUp = false;
    int at = MODE + 1;
    for (KeyCall call : calls) {
      if (command[MODE] == PIPELINE || at == MODE + 1) {
        givenUp = call.givenUp.getAsBoolean();
      }
      if (givenUp) {
        command[at][0] = PASSED_OVER;
      }
      at += 1 + call.arguments.length;
    }
    return command;
  }

  private static byte[] head(KeyCall call, boolean atomic) {
    int size = 9;
    for (Key key : call.keys) {
      size += 9 + key.state.length + key.seal.length;
    }
    ByteBuffer head = head(size, call.way, call.keys.size(), call.arguments.length);
    for (Key key : call.keys) {
      put(head, check(call, key, atomic), key.index, call.judged(key), key.seal);
    }
    return head.array(); // The script does not mind a byte to spare.
  }

  private static ByteBuffer head(int size, Way way, int keys, int arguments) {
    return ByteBuffer.allocate(size).put(way.code).putInt(keys).putInt(arguments);
  }

  private static void put(ByteBuffer head, char check, int index, byte[] judged, byte[] seal) {
    head.put((byte) check).putInt(index);
    head.putShort((short) judged.length).put(judged).putShort((short) seal.length).put(seal);
  }

  /**
   * 'o' takes a key unseen, and 'r' in any state. 'c' takes it if it is as it was judged, and 'w'
   * also if it has the seal that it is to get. 'n' takes it once its transaction has replaced it.
   */
  private static char check(KeyCall call, Key key, boolean atomic) {
    if (key.use == Use.REPLACED) {
      return atomic && call.way == Way.DELETE ? 'c' : 'o';
    } else if (key.renewed && key.use == Use.CHANGED) {
      return 'n';
    } else if (key.renewed || (key.use == Use.READ && call.way != Way.MOVE && !atomic)) {
      return 'r';
    }
    return key.use == Use.CHANGED && call.keys.size() == 1 ? 'w' : 'c';
  }

  /** How many of the calls have run. */
  static int done(List<?> answer) {
    return ((Long) answer.get(0)).intValue();
  }

  /** Gives a call's keys their states. Returns its reply, which counts only if it has run. */
  static Object take(List<?> answer, int index, KeyCall call) {
    List<?> entry = (List<?>) answer.get(index + 1);
    for (int i = 0; i < call.keys.size(); i++) {
      call.keys.get(i).state = (byte[]) entry.get(i + 1);
    }
    call.scripted = true;
    return entry.get(0);
  }

  /** For an operator: the arguments of an EVAL whose second element has a nil and then states. */
  public static byte[][] look(List<byte[]> keys) {
    ByteBuffer head = head(9 + 9 * keys.size(), Way.READ, keys.size(), keys.size());
    for (int i = 0; i < keys.size(); i++) {
      put(head, 'r', i, Key.NOTHING, Key.NOTHING);
    }
    List<byte[]> all = new ArrayList<>(List.of(TEXT, NO_KEYS, LOOK, head.array()));
    all.addAll(keys);
    return all.toArray(byte[][]::new);
  }

  /**
   * For an operator: the arguments of an EVAL that deletes keys in turn while they have these
   * states. Its first element is how many it has deleted.
   */
  public static byte[][] delete(List<byte[]> keys, List<byte[]> states) {
    List<byte[]> all = new ArrayList<>(List.of(TEXT, NO_KEYS, PIPELINE));
    for (int i = 0; i < keys.size(); i++) {
      ByteBuffer head = head(18 + states.get(i).length, Way.DELETE, 1, 2);
      put(head, 'c', 1, states.get(i), Key.NOTHING);
      Collections.addAll(all, head.array(), Reply.of("DEL"), keys.get(i));
    }
    return all.toArray(byte[][]::new);
  }
}
