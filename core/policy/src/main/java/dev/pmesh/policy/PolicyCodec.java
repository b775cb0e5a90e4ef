package dev.pmesh.policy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Function;
import java.util.zip.CRC32C;

/**
 * A policy as bytes. There is one format: a whole policy is its delta from the empty one. It holds
 * the format's version, both fingerprints, the policy's version, the sections and a CRC-32C.
 */
final class PolicyCodec {
  private static final int FORMAT = 1;
  private static final int HEADER_BYTES = 1 + 2 * Long.BYTES;

  /** Unused sections after these are left out, so a new kind of section changes no fingerprint. */
  private static final int ALWAYS_WRITTEN = 7;

  private PolicyCodec() {}

  static long fingerprint(long version, Rules rules) {
    return Members.digest(body(Rules.NONE, version, rules));
  }

  static byte[] delta(Policy old, Policy now) {
    byte[] body = body(old.rules(), now.version(), now.rules());
    ByteBuffer out = ByteBuffer.allocate(HEADER_BYTES + body.length + Integer.BYTES);
    out.put((byte) FORMAT).putLong(old.fingerprint()).putLong(now.fingerprint()).put(body);
    byte[] bytes = new byte[out.capacity()];
    out.get(0, bytes);
    ByteBuffer.wrap(bytes).putInt(out.position(), checksum(bytes));
    return bytes;
  }

  static Policy apply(Policy base, byte[] delta) {
    if (delta.length < HEADER_BYTES + Integer.BYTES
        || ByteBuffer.wrap(delta).getInt(delta.length - Integer.BYTES) != checksum(delta)) {
      throw new PolicyException(0, "the encoded policy is damaged: its checksum does not match");
    }
    ByteBuffer header = ByteBuffer.wrap(delta);
    if (header.get() != FORMAT) {
      throw new PolicyException(0, "the encoded policy has the unknown format " + delta[0]);
    }
    if (header.getLong() != base.fingerprint()) {
      throw new PolicyException(0, "the delta was not made from this " + base);
    }
    long fingerprint = header.getLong();
    var in = new DataInputStream(new ByteArrayInputStream(delta, HEADER_BYTES, header.remaining()));
    try {
      return new Policy(in.readLong(), readRules(base.rules(), in), fingerprint, base);
    } catch (IOException | IndexOutOfBoundsException | IllegalArgumentException e) {
      throw new PolicyException(0, "the encoded policy is malformed: " + e);
    }
  }

  private static Rules readRules(Rules old, DataInputStream in) throws IOException {
    return new Rules(
        SectionCodec.read(old.purposes(), RuleFields::purpose, in),
        SectionCodec.read(old.categories(), RuleFields::category, in),
        SectionCodec.read(old.combinations(), RuleFields::combination, in),
        SectionCodec.read(old.destinations(), RuleFields::place, in),
        SectionCodec.read(old.sources(), RuleFields::source, in),
        SectionCodec.read(old.declassifiers(), RuleFields::release, in),
        SectionCodec.read(old.never(), RuleFields::never, in),
        later(old.pureFunctions(), fields -> new Rule.Pure(), in),
        later(old.optOuts(), fields -> new Rule.OptOut(), in),
        later(old.heapExempt(), fields -> new Rule.Exempt(), in),
        later(old.outdated(), RuleFields::outdated, in),
        later(old.consent(), RuleFields::consent, in),
        later(old.subjects(), RuleFields::subject, in));
  }

  /** Reads a section that may be left out, in which case only the checksum remains. */
  private static <R extends Rule> Section<R> later(
      Section<R> old, Function<RuleFields, R> toRule, DataInputStream in) throws IOException {
    return in.available() > Integer.BYTES ? SectionCodec.read(old, toRule, in) : old;
  }

  private static byte[] body(Rules old, long version, Rules now) {
    var bytes = new ByteArrayOutputStream();
    try (var out = new DataOutputStream(bytes)) {
      out.writeLong(version);
      List<Section<?>> before = old.all();
      List<Section<?>> after = now.all();
      int count = after.size();
      while (count > ALWAYS_WRITTEN
          && before.get(count - 1).size() + after.get(count - 1).size() == 0) {
        count--;
      }
      for (int i = 0; i < count; i++) {
        SectionCodec.write(before.get(i), after.get(i), out);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  /** Of everything but the last four bytes, where it is stored. */
  private static int checksum(byte[] bytes) {
    var crc = new CRC32C();
    crc.update(bytes, 0, bytes.length - Integer.BYTES);
    return (int) crc.getValue();
  }
}
