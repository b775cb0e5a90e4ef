package dev.pmesh.sql.schema;

import dev.pmesh.sql.syntax.PublicPath;
import dev.pmesh.sql.syntax.Span;
import dev.pmesh.sql.syntax.Template;
import dev.pmesh.sql.syntax.Token;
import dev.pmesh.sql.syntax.Tokens;
import dev.pmesh.sql.syntax.Vocabulary;
import java.util.List;
import java.util.Set;

/** Has relations and types that a query names in text be found in {@code public} too. */
final class ObjectNames {
  private static final String RELATION = "regclass";
  private static final Set<String> MAKES_TEXT =
      Vocabulary.words("|| concat format quote_ident text varchar table_name tablename relname");

  private final Template template;
  private final Tokens tokens;

  private ObjectNames(Template template) {
    this.template = template;
    this.tokens = template.tokens();
  }

  static void resolve(Template template) {
    ObjectNames names = new ObjectNames(template);
    // From the left, so that an operand is wrapped before what contains it.
    for (int at = 0; at < names.tokens.size(); at++) {
      if (names.tokens.is(at, RELATION) || names.tokens.is(at, "regtype")) {
        names.cast(at);
      } else if (names.tokens.is(at, ")")) {
        names.call(names.tokens.partner(at));
      }
    }
  }

  private void call(int open) {
    List<Span> arguments = tokens.split(tokens.inside(open));
    if (arguments.isEmpty()) {
      return;
    }
    switch (tokens.get(open - 1).text()) {
      case "to_regclass", "pg_get_serial_sequence" ->
          PublicPath.qualify(template, arguments.get(0), RELATION);
      case "to_regtype" -> PublicPath.qualify(template, arguments.get(0), "regtype");
      case "pg_get_viewdef" -> lookUp(arguments.get(0), RELATION);
      case "has_table_privilege" -> lookUp(arguments.get(arguments.size() / 3), RELATION);
      case "has_column_privilege" -> lookUp(arguments.get(arguments.size() / 4), RELATION);
      default -> {}
    }
  }

  private void cast(int at) {
    String kind = tokens.name(at);
    int sign = tokens.is(at - 1, ".") ? at - 3 : at - 1;
    if (tokens.is(sign, "as") && tokens.is(at + 1, ")")) {
      int open = tokens.partner(at + 1);
      if (tokens.is(open - 1, "cast")) {
        lookUp(new Span(open + 1, sign), kind);
      }
    } else if (tokens.is(sign, "::") && !tokens.is(at + 1, "[")) {
      Span operand = new Span(start(sign), sign);
      lookUp(operand, kind);
      int text = tokens.skip(at + 2, "pg_catalog", ".");
      if (tokens.is(at + 1, "::") && tokens.is(text, "text")) {
        // It would be printed with its schema, which is not on the path.
        String name = tokens.get(sign - 1).isName() ? tokens.get(sign - 1).sql() : "text";
        template.surround(
            new Span(operand.from(), text + 1),
            "(SELECT regexp_replace(",
            ", '^public[.]', '') AS " + name + ")");
      }
    }
  }

  /** An id is left as it is, and with it the name of its result column. */
  private void lookUp(Span operand, String kind) {
    boolean text = false;
    for (int at = operand.from(); at < operand.to(); at++) {
      Token token = tokens.get(at);
      text |= token.isText() || token.type() == Token.Type.PARAMETER;
      text |= MAKES_TEXT.contains(token.text());
      if (token.is(RELATION) || token.is("regtype") || token.is("oid")) {
        return;
      }
    }
    if (text) {
      PublicPath.lookUp(template, operand, kind);
    }
  }

  /** The first token of the operand that ends before a cast. */
  private int start(int end) {
    int at = tokens.partner(Math.max(0, end - 1));
    while (at > 0) {
      Token before = tokens.get(at - 1);
      boolean bracket = tokens.is(at, "(") || tokens.is(at, "[");
      if (at > 1 && (before.is(".") || before.is("::"))) {
        at = Math.min(at - 2, tokens.partner(at - 2));
      } else if (bracket && isCallable(before)) {
        at--;
      } else {
        break;
      }
    }
    return at;
  }

  private static boolean isCallable(Token word) {
    return word.is("cast") || (word.isName() && !Vocabulary.isReserved(word) && !word.is("by"));
  }
}
