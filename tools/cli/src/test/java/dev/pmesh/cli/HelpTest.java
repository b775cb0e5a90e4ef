package dev.pmesh.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.graph.Traverser;
import com.google.common.reflect.ClassPath;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class HelpTest {
  @Test
  void everyCommandIsInTheTreeAndHasHelpWithExitCodes() throws IOException {
    List<Class<?>> listed = new ArrayList<>();
    for (CommandLine command :
        Traverser.<CommandLine>forTree(c -> c.getSubcommands().values())
            .breadthFirst(Main.commandLine())) {
      String name = command.getCommandSpec().qualifiedName();
      assertThat(
              Pmesh.expect(0, (name + " --help").substring("pmesh ".length()).split(" ", -1)).out())
          .contains("Usage: " + name, "Exit codes:");
      listed.add(command.getCommand().getClass());
    }
    assertThat(
            ClassPath.from(Main.class.getClassLoader())
                .getTopLevelClassesRecursive(Main.class.getPackageName())
                .stream()
                .map(ClassPath.ClassInfo::load)
                .filter(type -> type.isAnnotationPresent(CommandLine.Command.class)))
        .hasSizeGreaterThan(30)
        .allMatch(listed::contains);
  }
}
