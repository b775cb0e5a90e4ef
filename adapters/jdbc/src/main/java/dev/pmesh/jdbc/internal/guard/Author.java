package dev.pmesh.jdbc.internal.guard;

import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.policy.Label;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The zone that gave a statement its text or ran it, and its label at that time. A statement can be
 * handed to another zone, which then takes on that label.
 */
record Author(Zone zone, Label label) {
  private static final Pattern LITERAL = Pattern.compile("(?i)['$]|\\b(\\d|true\\b|false\\b)");

  /** Null in no zone. */
  static @Nullable Author now() {
    Zone zone = Zone.find().orElse(null);
    return zone == null ? null : new Author(zone, zone.label());
  }

  /** Call before a count or a row becomes visible. It needs a zone. */
  void passResult(Gate gate) {
    Zone reader = gate.zone();
    if (reader != zone) {
      reader.join(label, "another zone's statement");
    }
  }

  /** The same for what an author may have given, which needs no zone if that was public. */
  static void pass(@Nullable Author author, Gate gate) {
    if (author != null && !author.label.equals(Label.PUBLIC)) {
      author.passResult(gate);
    }
  }

  /**
   * Whether running this text elsewhere passes on some of the author's data. One with no literal is
   * the program's own, and a cache of statements may serve it to every request.
   */
  boolean mayHaveToldIn(String sql) {
    return Zone.find().orElse(null) != zone && !label.equals(Label.PUBLIC) && hasLiteral(sql);
  }

  static boolean hasLiteral(String sql) {
    return LITERAL.matcher(sql).find();
  }
}
