package dev.pmesh.policy;

import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Writes a section as its difference from an older one: runs of entries to copy, and new entries.
 * Lines travel as gaps, so a line added to the file changes one entry and not all those below it.
 */
final class SectionCodec {
  private static final int END = 0;
  private static final int COPY = 1;
  private static final int ENTRY = 2;
  private static final int UNCHANGED = 3;

  private SectionCodec() {}

  static void write(Section<?> old, Section<?> now, DataOutputStream out) throws IOException {
    out.writeInt(now.firstLine());
    if (now.isShared(old)
        || (old.size() == now.size() && runLength(old, 0, now, 0) == now.size())) {
      out.writeByte(UNCHANGED);
    } else if (old.size() > 0) {
      writeSteps(old, now, out);
    } else {
      // Every version's fingerprint takes in each section in full, changed or not.
      byte[] whole = now.encoded().get();
      if (whole == null) {
        var bytes = new ByteArrayOutputStream();
        writeSteps(old, now, new DataOutputStream(bytes));
        whole = bytes.toByteArray();
        now.encoded().set(whole);
      }
      out.write(whole);
    }
  }

  private static void writeSteps(Section<?> old, Section<?> now, DataOutputStream out)
      throws IOException {
    Map<Rule, Integer> written = new HashMap<>();
    for (int at = 0; at < now.size(); ) {
      int from = old.position(now.names().get(at));
      int run = from < 0 ? 0 : runLength(old, from, now, at);
      if (run > 0) {
        out.writeByte(COPY);
        out.writeInt(from);
        out.writeInt(run);
      } else {
        out.writeByte(ENTRY);
        out.writeUTF(now.names().get(at));
        out.writeInt(now.gap(at));
        Rule rule = now.rules().get(at);
        Integer earlier = written.putIfAbsent(rule, written.size());
        out.writeInt(earlier == null ? -1 : earlier);
        if (earlier == null) {
          writeRule(rule, out);
        }
      }
      at += Math.max(run, 1);
    }
    out.writeByte(END);
  }

  static <R extends Rule> Section<R> read(
      Section<R> old, Function<RuleFields, R> toRule, DataInputStream in) throws IOException {
    int line = in.readInt();
    var section = new Revision<>(old, line);
    List<R> seen = new ArrayList<>();
    for (int step = in.readByte(); step != END; step = in.readByte()) {
      switch (step) {
        case UNCHANGED -> {
          return old.startingAt(line);
        }
        case COPY -> section.copy(in.readInt(), in.readInt());
        case ENTRY -> {
          // A table is named as a destination and as a source.
          String name = in.readUTF().intern();
          int gap = in.readInt();
          int earlier = in.readInt();
          if (earlier < 0) {
            seen.add(toRule.apply(readRule(in)));
          }
          section.put(name, seen.get(earlier < 0 ? seen.size() - 1 : earlier), gap);
        }
        default -> throw new IOException("unknown step " + step);
      }
    }
    return section.build();
  }

  private static int runLength(Section<?> old, int from, Section<?> now, int at) {
    int run = 0;
    while (from + run < old.size()
        && at + run < now.size()
        && old.gap(from + run) == now.gap(at + run)
        && old.names().get(from + run).equals(now.names().get(at + run))
        && old.rules().get(from + run).equals(now.rules().get(at + run))) {
      run++;
    }
    return run;
  }

  private static void writeRule(Rule rule, DataOutputStream out) throws IOException {
    Map<String, List<String>> fields = RuleFields.of(rule);
    out.writeByte(fields.size());
    for (var field : fields.entrySet()) {
      out.writeUTF(field.getKey());
      out.writeInt(field.getValue().size());
      for (String word : field.getValue()) {
        out.writeUTF(word);
      }
    }
  }

  private static RuleFields readRule(DataInputStream in) throws IOException {
    Map<String, List<String>> fields = new HashMap<>();
    for (int keys = in.readByte(); keys > 0; keys--) {
      String key = in.readUTF();
      List<String> words = new ArrayList<>();
      for (int count = in.readInt(); count > 0; count--) {
        // The same few purposes and owners stand in thousands of rules.
        words.add(in.readUTF().intern());
      }
      fields.put(key, List.copyOf(words));
    }
    return new RuleFields(fields);
  }
}
