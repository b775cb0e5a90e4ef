package dev.pmesh.policy;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pmesh.policy.Trail.Touched;
import java.nio.BufferUnderflowException;
import java.util.Map;
import java.util.Objects;

/** The bytes of {@link Choices}, whole or as a change. docs/layouts.md describes them. */
final class ChoicesCodec {
  static final int FORMAT = 1;

  /** Once a padded id has refused, which a reader of the first format would overlook. */
  static final int FORMAT_WITH_PADDING = 2;

  /** It has leaves as they lie in memory, and single keys. */
  static final int FORMAT_WITH_KEYS = 3;

  private ChoicesCodec() {}

  static ByteSink write(Map<String, MemberSet> sets, Map<String, Touched> touched, int format) {
    ByteSink out = new ByteSink();
    out.putByte(format);
    out.putInt(touched.size());
    touched.forEach(
        (name, some) -> {
          byte[] text = name.getBytes(UTF_8);
          out.putInt(text.length);
          out.put(text);
          MemberSet set = sets.getOrDefault(name, MemberSet.EMPTY);
          if (format == FORMAT_WITH_KEYS) {
            set.writeLeaves(some.places(), true, out);
            writeKeys(set.among(some.keys(), true), out);
            writeKeys(set.among(some.keys(), false), out);
          } else {
            set.writeLeaves(some.asLeaves().places(), false, out);
          }
        });
    return out;
  }

  private static void writeKeys(long[] ascending, ByteSink out) {
    out.putNumber(ascending.length);
    for (int i = 0; i < ascending.length; i++) {
      out.putNumber(ascending[i] - (i == 0 ? 0 : ascending[i - 1]));
    }
  }

  /** Changes the sets, and notes what it touched. */
  static void read(ByteSource in, Map<String, MemberSet> sets, Map<String, Touched> touched) {
    int format = in.get();
    if (format < FORMAT || format > FORMAT_WITH_KEYS) {
      throw new PolicyException(0, "the members' choices have an unknown format");
    }
    boolean keyed = format == FORMAT_WITH_KEYS;
    try {
      for (int left = in.getInt(); left > 0; left--) {
        byte[] text = new byte[Objects.checkIndex(in.getInt(), in.remaining())];
        in.get(text, 0);
        String name = new String(text, UTF_8);
        MemberSet before = sets.getOrDefault(name, MemberSet.EMPTY);
        MemberSet leaves = before.readLeaves(keyed, in);
        long[] added = keyed ? readKeys(in) : MemberSet.NO_KEYS;
        long[] removed = keyed ? readKeys(in) : MemberSet.NO_KEYS;
        sets.put(name, leaves.with(leaves.among(added, false), leaves.among(removed, true)));
        touched.put(name, Touched.of(added, removed, leaves.touchedSince(before)));
      }
    } catch (BufferUnderflowException | IndexOutOfBoundsException e) {
      throw new PolicyException(0, "the members' choices are malformed: " + e);
    }
  }

  private static long[] readKeys(ByteSource in) {
    long[] keys = new long[(int) Objects.checkIndex(in.getNumber(), in.remaining() + 1L)];
    for (int i = 0; i < keys.length; i++) {
      keys[i] = in.getNumber() + (i == 0 ? 0 : keys[i - 1]);
    }
    return keys;
  }
}
