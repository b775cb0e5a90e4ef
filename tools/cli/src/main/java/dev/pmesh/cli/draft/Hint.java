package dev.pmesh.cli.draft;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;

/** What makes a column look as if it held a category: words in its name, or the form of values. */
record Hint(String category, Pattern words, Pattern values) {
  private static final String NONE = "(?!)";

  static final List<Hint> ALL =
      List.of(
          of(
              "contact",
              "e ?mail|(tele|cell)?phone|mobile",
              "[^@\\s]+@[^@\\s]+\\.\\w+|\\+\\d[\\d ()-]{7,18}"),
          of("name", "(first|last|full|given|family|middle|sur) ?name", NONE),
          of("birth", "birth(day|date)?|dob|age", NONE),
          of(
              "location",
              "(?<!mail )address|street|city|zip(code)?|post(al)? ?code|lat(itude)?|lon(gitude)?|lng|gps|location|ip",
              "(\\d{1,3}\\.){3}\\d{1,3}(/32)?|\\(?-?\\d{1,3}\\.\\d{3,}, ?-?\\d{1,3}\\.\\d{3,}\\)?"),
          of(
              "religion",
              "religion|religious|faith|belief",
              "christian|catholic|protestant|muslim|jewish|hindu|buddhist|sikh|atheist|agnostic"),
          of(
              "sexuality",
              "sex(ual(ity)?)?|gender|orientation",
              "(fe)?male|non-?binary|gay|lesbian|straight|(bi|hetero|homo|a|pan)sexual"),
          of("ethnicity", "ethnic(ity)?|race|nationality", NONE),
          of("politics", "politic(s|al)", NONE),
          of("health", "health|medical|medication|diagnos[ei]s|disability|hiv|pregnan(t|cy)", NONE),
          of(
              "payment",
              "iban|card ?number|credit ?card|cvv|salary|income",
              "[a-z]{2}\\d{2}[a-z]{0,4}\\d{10,26}|[3-6]\\d{3}([ -]?\\d{4}){3}"),
          of("identity", "ssn|passport|national id|tax id", "\\d{3}-\\d{2}-\\d{4}"),
          of(
              "credentials",
              "password|passwd|secret|token|api ?key",
              "\\$(2[aby]|argon2\\w*)\\$.+"));

  private static Hint of(String category, String words, String values) {
    return new Hint(
        category,
        Pattern.compile("\\b(" + words + ")s?\\b"),
        Pattern.compile(values, Pattern.CASE_INSENSITIVE));
  }

  /** Why a column seems to hold this category, if it does. The reason quotes no value. */
  Optional<String> reason(String column, List<String> samples) {
    String spaced = column.replaceAll("(?<=\\p{Ll})(?=\\p{Lu})|\\P{L}+", " ");
    if (words.matcher(spaced.toLowerCase(Locale.ROOT)).find()) {
      return Optional.of("its name");
    }
    long fitting = samples.stream().map(String::strip).filter(values.asMatchPredicate()).count();
    return fitting * 5 > samples.size()
        ? Optional.of(fitting + " of " + samples.size() + " values")
        : Optional.empty();
  }
}
