package dev.pmesh.policy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class PolicyCompilerTest {
  private static final int TABLES = 600;
  private static final int EDITS = Integer.getInteger("edits", 400);

  private static final List<String> INSERTS =
      List.of(
          "",
          "# note",
          "  # a\u2028b\u0085c",
          "# \ud83d\ude00",
          "\r",
          "#\r# more",
          "---",
          "\"",
          "'",
          "{",
          "}",
          "[",
          "],",
          "sources:",
          "declassifiers:",
          "  extra: [a]",
          "  extra: [a],",
          "  t300: [a]",
          "  t300: [a],",
          "  shared: &same [a]",
          "  again: *same",
          "  long: |-",
          "    purposes: [p]",
          "    compacted: true",
          "  ? asked");

  enum Style {
    ONE_LINE("%s:", "  t%d: {kind: table, purposes: [p]}", "  t%d: [a, b]", ""),
    BLOCK(
        "%s:",
        "  t%d:\n    kind: topic\n    purposes:\n    - p",
        "  t%d:\n    categories: [a,\n      b]",
        ""),
    FLOW(
        "%s: {",
        "  \"t%d\" : {\n    kind: table, carrier: true\n  },", "  \"t%d\" : [ \"b\" ],", "  }");

    private final String text;

    Style(String open, String destination, String source, String close) {
      var all =
          new StringBuilder(
              "purposes:\n- p\n- q\ncategories:\n  a: {owner: o, allow: [q]}\n  b: {owner: o}\n");
      all.append(section("", "  c%d: {owner: o, allow: [p, q]}", ""));
      all.append(section(open.formatted("destinations"), destination, close));
      text = all.append(section(open.formatted("sources"), source, close)).toString();
    }

    private static String section(String open, String entry, String close) {
      var lines = new StringBuilder(open + "\n");
      for (int i = 0; i < TABLES; i++) {
        lines.append(entry.formatted(i)).append('\n');
      }
      return lines + close + "\n";
    }
  }

  @ParameterizedTest
  @EnumSource
  void aChangedRuleLeavesMostOfTheTextUnparsed(Style style) {
    for (String lineBreak : List.of("\n", "\r\n")) {
      String text = style.text.replace("\n", lineBreak);
      var compiler = new PolicyCompiler();
      Policy first = compiler.next(Policy.EMPTY, text);
      String tighter = "# tighter" + lineBreak + text.replace("allow: [q]", "allow: []");
      assertThat(compiler.next(first, tighter).encode()).isEqualTo(first.next(tighter).encode());
      assertThat(compiler.parsedLength()).isLessThan(text.length() / 4);
    }
  }

  @Test
  void aPurposeThatOnlyUnchangedCategoriesUseCannotBeDropped() {
    String text =
        Style.ONE_LINE
            .text
            .replace("- q\n", "- q\n- r\n")
            .replace("c100: {owner: o, allow: [p", "c100: {owner: o, allow: [r");
    var compiler = new PolicyCompiler();
    Policy first = compiler.next(Policy.EMPTY, text);
    assertThat(outcome(() -> compiler.next(first, text.replace("- r\n", ""))))
        .startsWith("error")
        .contains("'r'");
  }

  @ParameterizedTest
  @EnumSource
  void anyEditGivesWhatAWholeParseGives(Style style) {
    var random = new SplittableRandom(1);
    var compiler = new PolicyCompiler();
    String valid = style.text;
    int shortened = 0;
    for (int i = 0; i < EDITS; i++) {
      String text = edited(i % 20 == 0 ? style.text : valid, random);
      String whole = outcome(() -> Policy.EMPTY.next(text));
      assertThat(outcome(() -> compiler.next(Policy.EMPTY, text))).isEqualTo(whole);
      valid = whole.startsWith("policy") ? text : valid;
      shortened += compiler.parsedLength() < text.length() ? 1 : 0;
    }
    assertThat(shortened).isGreaterThan(EDITS / 10);
  }

  private static String edited(String text, SplittableRandom random) {
    List<String> lines = new ArrayList<>(List.of(text.split("\n", -1)));
    for (int edits = random.nextInt(1, 3); edits > 0; edits--) {
      int at = place(lines, random);
      String line = lines.get(at);
      switch (random.nextInt(8)) {
        case 0 -> lines.remove(at);
        case 1 -> lines.set(at, " " + line);
        case 2 -> lines.set(at, line.replaceFirst(" ", ""));
        case 3 -> lines.set(at, line.replaceFirst("t", "u"));
        case 4 -> Collections.swap(lines, at, place(lines, random));
        default -> lines.add(at, INSERTS.get(random.nextInt(INSERTS.size())));
      }
    }
    return String.join("\n", lines);
  }

  /** Mostly near the top, a section's start or a stretch's ends, where the context changes. */
  private static int place(List<String> lines, SplittableRandom random) {
    String near =
        List.of(
                "purposes",
                "  b:",
                "sources",
                "t0",
                "t255",
                "t256",
                "t511",
                "t599",
                "c253",
                "c599",
                "destinations",
                "t" + random.nextInt(TABLES))
            .get(random.nextInt(12));
    List<Integer> found = new ArrayList<>(List.of(0));
    for (int i = 0; i < lines.size(); i++) {
      if (lines.get(i).contains(near) && !lines.get(i).contains("  purposes")) {
        found.add(i);
      }
    }
    return Math.floorMod(
        found.get(random.nextInt(found.size())) + random.nextInt(-2, 4), lines.size());
  }

  /** The fingerprint takes in every rule and its line. */
  private static String outcome(Supplier<Policy> compile) {
    try {
      return "policy " + HexFormat.of().toHexDigits(compile.get().fingerprint());
    } catch (PolicyException e) {
      return "error " + e.getMessage();
    }
  }
}
