package dev.pmesh.enforcer.internal.audit;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.audit.FlowCount;
import java.io.File;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Keeps data out of the audit's names of unlisted exits. Code may have made an address, a path or a
 * command of a member's data, so only what the process was set up with is spelt out. See
 * journal/bugs/observed-audit-holds-data.md.
 */
public final class ExitNames {
  private static final Splitter WORDS =
      Splitter.on(CharMatcher.anyOf("/\\:;,=@?&()[]{}\"'*").or(CharMatcher.whitespace()))
          .omitEmptyStrings();
  private static final List<String> PROGRAMS =
      Splitter.on(File.pathSeparator).splitToList(System.getenv().getOrDefault("PATH", ""));
  private static final Set<String> SETTINGS = ConcurrentHashMap.newKeySet();

  static {
    admit("localhost 127.0.0.1 resolver descriptor unlisted");
    System.getenv().values().forEach(ExitNames::admit);
    System.getProperties().values().forEach(value -> admit(value.toString()));
  }

  private ExitNames() {}

  /** Takes the words of a setting, which must be from before the process had any members' data. */
  public static void admit(String setting) {
    WORDS.split(setting.toLowerCase(Locale.ROOT)).forEach(SETTINGS::add);
  }

  public static AuditEvent veil(AuditEvent event, Policy policy) {
    return new AuditEvent(
        event.kind(),
        event.label(),
        veil(event.source(), policy),
        veil(event.destination(), policy),
        event.rule(),
        event.policyVersion(),
        event.reference(),
        event.trail().stream()
            .map(entry -> new AuditEvent.Entry(veil(entry.origin(), policy), entry.label()))
            .toList(),
        event.count(),
        event.meaning());
  }

  public static FlowCount veil(FlowCount flow, Policy policy) {
    return new FlowCount(
        veil(flow.source(), policy),
        flow.through(),
        veil(flow.destination(), policy),
        flow.label(),
        flow.outcome(),
        flow.count(),
        flow.meaning());
  }

  private static String veil(String name, Policy policy) {
    String scheme = name.substring(0, name.indexOf(':') + 1);
    if (!List.of("net:", "process:", "file:").contains(scheme)
        || policy.destination(name).known()
        || policy.source(name).isPresent()) {
      return name;
    }
    String rest = name.substring(scheme.length());
    if (scheme.equals("net:")) {
      String host = rest.replaceFirst(":[0-9]{1,5}$", "");
      return isSetting(host) ? name : scheme + FlowCount.UNLISTED + rest.substring(host.length());
    }
    if (scheme.equals("process:")) {
      return isSetting(rest) || isInstalled(rest) ? name : scheme + FlowCount.UNLISTED;
    }
    String folder = rest;
    while (!isSetting(folder)) {
      folder = folder.substring(0, folder.lastIndexOf('/', folder.length() - 2) + 1);
    }
    return folder.equals(rest) ? name : scheme + folder + FlowCount.UNLISTED;
  }

  private static boolean isSetting(String text) {
    return SETTINGS.containsAll(WORDS.splitToList(text.toLowerCase(Locale.ROOT)));
  }

  private static boolean isInstalled(String command) {
    return !command.contains("/")
        && PROGRAMS.stream().anyMatch(folder -> new File(folder, command).canExecute());
  }
}
