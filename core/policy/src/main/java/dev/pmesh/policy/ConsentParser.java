package dev.pmesh.policy;

import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the value of an entry in {@code consent}: a default, alone or with a greatest age. */
final class ConsentParser {
  static final String OPT_IN = "opt_in";
  static final String OPT_OUT = "opt_out";

  private static final long USUAL_AGE_SECONDS = TimeUnit.DAYS.toSeconds(30);
  private static final Pattern AGE = Pattern.compile("([1-9][0-9]{0,8})([smhd])");
  private static final Map<String, TimeUnit> UNITS =
      Map.of("m", TimeUnit.MINUTES, "h", TimeUnit.HOURS, "d", TimeUnit.DAYS);

  private ConsentParser() {}

  static Rule.Consent parse(Yaml value) {
    if (value.isWord()) {
      return new Rule.Consent(isOptIn(value), USUAL_AGE_SECONDS);
    }
    Yaml.Fields fields = value.fields("default", "max_age");
    return new Rule.Consent(
        isOptIn(fields.required("default")),
        fields.optional("max_age").map(ConsentParser::seconds).orElse(USUAL_AGE_SECONDS));
  }

  private static boolean isOptIn(Yaml item) {
    List<String> known = List.of(OPT_IN, OPT_OUT);
    if (!known.contains(item.word())) {
      throw item.error(Names.unknown("default", item.word(), known));
    }
    return item.word().equals(OPT_IN);
  }

  private static long seconds(Yaml item) {
    Matcher age = AGE.matcher(item.word());
    if (!age.matches()) {
      throw item.error("'max_age' must be a time such as 90s, 15m, 12h or 30d");
    }
    return UNITS
        .getOrDefault(age.group(2), TimeUnit.SECONDS)
        .toSeconds(Long.parseLong(age.group(1)));
  }
}
