package dev.pmesh.sql.trace;

import dev.pmesh.sql.Sql;
import dev.pmesh.sql.syntax.Span;
import dev.pmesh.sql.syntax.Template;
import dev.pmesh.sql.syntax.Tokens;
import java.util.Collections;

/**
 * Has the server confirm how many columns a function in FROM gives, so that a star leaves none out.
 * The fields of a composite are not known here.
 *
 * @param name the function's name, which its arguments follow
 */
record WidthCheck(Template template, Span name, Input input) {
  /**
   * The name {@code past_unnest} is given to the column after the known ones, and to the one after
   * all. It is ambiguous unless they are the same. The planner drops the condition.
   */
  private static final String CHECK =
      " CROSS JOIN LATERAL (SELECT WHERE true OR EXISTS (SELECT pmesh_row.past_unnest"
          + " FROM (SELECT %s.*, 1 AS past_unnest) pmesh_row (%spast_unnest))) pmesh_width_%d)";

  void add() {
    Tokens tokens = template.tokens();
    int from = tokens.is(name.from() - 1, "lateral") ? name.from() - 1 : name.from();
    int end = tokens.skip(tokens.skip(tokens.partner(name.to()) + 1, "with", "ordinality"), "as");
    if (tokens.get(end).isName() && tokens.name(end).equals(input.alias())) {
      end++;
    }
    if (tokens.is(end, "(")) {
      end = tokens.partner(end) + 1;
    }
    String known = String.join("", Collections.nCopies(input.fields().size(), "known, "));
    template.surround(
        new Span(from, end), "(", CHECK.formatted(Sql.quote(input.alias()), known, from));
  }
}
