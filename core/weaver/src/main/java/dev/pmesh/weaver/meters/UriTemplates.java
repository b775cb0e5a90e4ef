package dev.pmesh.weaver.meters;

import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.takesArgument;

import com.google.auto.service.AutoService;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.exits.Literals;
import dev.pmesh.policy.Label;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import net.bytebuddy.asm.Advice;

/**
 * Tells whether the address in a client's tag is a literal, or a template such as {@code
 * /members/{id}} with no data put into it. See journal/bugs/data-in-a-uri-template.md.
 */
@AutoService(Weaving.class)
public final class UriTemplates implements Weaving {
  private static final Pattern VARIABLE = Pattern.compile("\\{[\\w.-]+(:[^}]*)?}");
  private static final Pattern BEFORE_PATH = Pattern.compile("^(\\w+://[^/?]*)?/?");
  private static final int MOST_KEPT = 8192;

  /** Whether each path that work with data has lately given to a client was put together. */
  private static final Cache<String, Boolean> GIVEN =
      CacheBuilder.newBuilder().maximumSize(MOST_KEPT).build();

  @Override
  public void declare(Weaver weaver) {
    for (String client :
        List.of("reactive.function.client.DefaultWebClient", "client.DefaultRestClient")) {
      weaver.adviseIfPresent(
          "org.springframework.web." + client + "$DefaultRequestBodyUriSpec",
          named("uri").and(takesArgument(0, String.class)),
          Give.class);
    }
  }

  static boolean isFixed(String address) {
    if (!VARIABLE.matcher(address).find()) {
      return Boolean.FALSE.equals(GIVEN.getIfPresent(pathOf(address)));
    }
    return !isPutTogether(pathOf(address))
        && GIVEN.asMap().entrySet().stream()
            .noneMatch(given -> given.getValue() && address.endsWith(given.getKey()));
  }

  private static String pathOf(String address) {
    return BEFORE_PATH.matcher(address).replaceFirst("");
  }

  /**
   * Whether the callers have typed only a piece of it. One of which they have typed nothing is from
   * an annotation or a setting.
   */
  private static boolean isPutTogether(String path) {
    Matcher variable = VARIABLE.matcher(path);
    List<String> typed = variable.find() ? Literals.ofCallersWith(variable.group()) : List.of();
    return !typed.isEmpty() && typed.stream().noneMatch(literal -> literal.contains(path));
  }

  /** The caller is no longer on the stack when a WebClient's timer is made. */
  static final class Give {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.Argument(0) String template) {
      if (template == null || Label.PUBLIC.covers(Custody.held())) {
        return;
      }
      String path = pathOf(template);
      if (GIVEN.getIfPresent(path) != null) {
        return;
      }
      if (VARIABLE.matcher(path).find()) {
        GIVEN.put(path, isPutTogether(path));
      } else if (Literals.areOfCallers(List.of(template))) {
        GIVEN.put(path, false);
      }
    }
  }
}
