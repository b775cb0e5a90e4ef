package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.ClassPath;
import dev.pmesh.jdbc.internal.guard.Guard;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What each package of the guard calls, as its classes' constants show. */
class GuardLayersTest {
  private static final String GUARD = Guard.class.getPackageName();
  private static final String SQL =
      "java/sql/(Connection|\\w*Statement|ResultSet)\\.\\w+|jdbc/internal/store/(Access|Queries|Database)\\.\\w+";
  private static final String VERDICTS = "enforcer/Gate\\.(check|send|reject|begin|try)\\w*";
  private static final String RUNNING = "jdbc/internal/guard/[A-Z][\\w$]*\\.\\w+";

  @Test
  void thePlannerAsksNeitherTheDatabaseNorTheEnforcer() throws IOException {
    assertThat(calls(".plan", SQL + "|enforcer/Gate\\.\\w+|guard/check/\\w+|" + RUNNING)).isEmpty();
    assertThat(calls("", SQL)).isNotEmpty();
  }

  @Test
  void onlyTheChecksAskForVerdictsAndTheySendNoSql() throws IOException {
    assertThat(calls("", VERDICTS)).isEmpty();
    assertThat(calls(".check", VERDICTS)).isNotEmpty();
    assertThat(calls(".check", SQL + "|" + RUNNING)).isEmpty();
  }

  private static Set<String> calls(String suffix, String pattern) throws IOException {
    List<String> classes =
        ClassPath.from(Guard.class.getClassLoader()).getAllClasses().stream()
            .filter(type -> type.getPackageName().equals(GUARD + suffix))
            .map(type -> type.url().toString())
            .toList();
    StringWriter constants = new StringWriter();
    PrintWriter out = new PrintWriter(constants);
    String[] arguments = Stream.concat(Stream.of("-v"), classes.stream()).toArray(String[]::new);
    assertThat(ToolProvider.findFirst("javap").orElseThrow().run(out, out, arguments)).isZero();
    return new TreeSet<>(
        Pattern.compile(pattern)
            .matcher(constants.toString())
            .results()
            .map(MatchResult::group)
            .toList());
  }
}
