package dev.pmesh.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.ClassPath;
import java.io.IOException;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.lang.reflect.Member;
import java.lang.reflect.Modifier;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Makes every change to what service and adapter authors can call show in {@code docs/api.txt}. */
class ApiListingTest {
  private static final Pattern API =
      Pattern.compile(
          "dev\\.pmesh\\.(policy|enforcer(\\.(adapter|spi|exits|link))?|exits|grpc|http(\\.clients)?|kafka(\\.admin)?|jdbc|query"
              + "|redis|s3|traffic|protocol\\.(tls|admin))");

  @Test
  void theListingHasEveryPublicMemberOutsideInternalPackages() throws IOException {
    List<String> found =
        ClassPath.from(getClass().getClassLoader()).getAllClasses().stream()
            .filter(info -> API.matcher(info.getPackageName()).matches())
            .sorted(Comparator.comparing(ClassPath.ClassInfo::getName))
            .filter(ClassPath.ClassInfo::isTopLevel)
            .map(ClassPath.ClassInfo::load)
            .flatMap(ApiListingTest::describe)
            .toList();
    Path written = Files.write(Path.of("target", "api.txt").toAbsolutePath(), found);

    assertThat(written)
        .as("if the change is meant, copy %s to docs/, and add it to the changelog", written)
        .hasSameTextualContentAs(Path.of(System.getProperty("pmesh.root"), "docs", "api.txt"));
  }

  private static Stream<String> describe(Class<?> type) {
    if (!visible(type.getModifiers())) {
      return Stream.of();
    }
    Stream<String> members =
        Stream.<Member[]>of(
                type.getDeclaredFields(), type.getDeclaredConstructors(), type.getDeclaredMethods())
            .flatMap(Arrays::stream)
            .filter(member -> visible(member.getModifiers()) && !member.isSynthetic())
            .map(member -> "  " + signature(member).replace(type.getName() + ".", ""))
            .map(line -> line.replaceAll("\\b([a-z]\\w*\\.)+(?=[A-Z])|public |synchronized ", ""))
            .sorted();
    Stream<String> nested =
        Arrays.stream(type.getDeclaredClasses())
            .sorted(Comparator.comparing(Class::getName))
            .flatMap(ApiListingTest::describe);
    return Stream.of(Stream.of(type.getName()), members, nested).flatMap(lines -> lines);
  }

  private static String signature(Member member) {
    return member instanceof Field field
        ? field.toGenericString()
        : ((Executable) member).toGenericString();
  }

  private static boolean visible(int modifiers) {
    return Modifier.isPublic(modifiers) || Modifier.isProtected(modifiers);
  }
}
