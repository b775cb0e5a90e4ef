package dev.pmesh.sql.syntax;

import dev.pmesh.sql.Limits;
import dev.pmesh.sql.UntraceableException;
import dev.pmesh.sql.syntax.Leaf.Role;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** An outline as it is being written: the text so far, and the place reached in the tokens. */
final class Sketch {
  /** Where a token stands, which decides what a word means. */
  enum Place {
    QUERY,
    WITH,
    SELECT_LIST,
    GROUP_BY,
    WINDOW_LIST,
    ORDER_BY,
    LIMIT,
    ARGUMENTS,
    POSITION_ARGUMENTS,
    WINDOW,
    FRAME,
    CASE,
    CAST,
    BRACKETS
  }

  /** One level of nesting. */
  static final class Level {
    final String closer;
    Place place;
    private int operators;
    private int arms;

    Level(Place place, String closer) {
      this.place = place;
      this.closer = closer;
    }
  }

  final Outline outline;
  final Tokens tokens;
  final int end;
  int at;
  boolean afterOperand;

  private final Deque<Level> levels = new ArrayDeque<>(List.of(new Level(Place.QUERY, "")));
  private final StringBuilder text = new StringBuilder();
  private final List<Integer> tokenOfLine = new ArrayList<>();
  private int selectListEnd = -1;

  Sketch(Outline outline, Span span) {
    this.outline = outline;
    this.tokens = outline.template().tokens();
    this.at = span.from();
    this.end = span.to();
  }

  Place place() {
    return levels.element().place;
  }

  void enter(Place place) {
    if (levels.size() == 1 && (place() == Place.SELECT_LIST || place == Place.SELECT_LIST)) {
      selectListEnd = place == Place.SELECT_LIST ? end : at;
    }
    levels.element().place = place;
    levels.element().operators = 0;
  }

  void open(Place place, String closer) {
    if (levels.size() > Limits.NESTING) {
      throw UntraceableException.tooLarge("nesting", Limits.NESTING);
    }
    levels.push(new Level(place, closer));
  }

  Level close() {
    if (levels.size() == 1) {
      throw tokens.errorAt(at);
    }
    return levels.pop();
  }

  /** Writes outline text for the tokens up to {@code next}, which {@code operand} says end one. */
  void write(String outlined, int next, boolean operand) {
    if (next > end) {
      throw tokens.errorAt(end);
    }
    Level level = levels.element();
    level.operators =
        outlined.equals(",") ? 0 : level.operators + (afterOperand || !operand ? 1 : 0);
    level.arms += outlined.equals("UNION") || outlined.equals("EXCEPT") ? 1 : 0;
    if (Math.max(level.operators, level.arms) > Limits.OPERATORS) {
      // Calcite takes quadratic time to group a chain of operators.
      throw UntraceableException.tooLarge("operators in one expression", Limits.OPERATORS);
    }
    text.append(outlined).append('\n');
    tokenOfLine.add(at);
    at = next;
    afterOperand = operand;
  }

  /** A new leaf for the tokens from here up to {@code to}. */
  String leaf(Role role, int to, String... parts) {
    return outline.add(new Leaf(role, new Span(at, to), List.of(parts)));
  }

  /** Reads a type, and notes it if it has to be vouched for later. */
  TypeName type(int from) {
    TypeName type = TypeName.read(tokens, from);
    if (!type.builtIn()) {
      outline.customTypes().add(type);
      if (tokens.dotted(from).size() == 1) {
        // The server looks for unqualified names among the built-in ones only.
        outline.template().replace(new Span(from, from + 1), type.qualified());
      }
    }
    return type;
  }

  void quote(int index) {
    outline.template().quote(index);
  }

  String text() {
    return text.toString();
  }

  int selectListEnd() {
    return selectListEnd;
  }

  int tokenOfLine(int line) {
    return line >= 1 && line < tokenOfLine.size() ? tokenOfLine.get(line - 1) : end;
  }
}
