package dev.pmesh.enforcer.exits;

import dev.pmesh.enforcer.Trial;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.internal.carry.Running;
import dev.pmesh.policy.Policy;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tells a process on trial what a zone with data logs and writes. It stops none of that. */
public final class TrialExits {
  private TrialExits() {}

  public static void logged() {
    Trial trial = watching();
    if (trial != null && !Logs.isInLogger()) {
      trial.left(Logs.sink(Zone.current()));
    }
  }

  /** A socket has several names, of which the first that is listed counts. */
  public static void wrote(List<String> names) {
    Trial trial = watching();
    if (trial != null && !Logs.isInLogger()) {
      Policy policy = trial.policy();
      trial.left(
          names.stream()
              .filter(name -> Exits.entry(policy, name).isPresent())
              .findFirst()
              .orElse(names.get(0)));
    }
  }

  /** An unlisted file's name may be data, so its folder stands for it. */
  public static void wroteFile(@Nullable String path) {
    Trial trial = path == null ? null : watching();
    if (trial != null && !Logs.isInLogger()) {
      String file = "file:" + Path.of(path).toAbsolutePath().normalize();
      trial.left(
          Exits.entry(trial.policy(), file).isPresent()
              ? file
              : Exits.observed(Zone.current().gate(), file).orElse(file));
    }
  }

  private static @Nullable Trial watching() {
    Trial trial = Running.trial();
    return trial != null
            && Pass.current() == null
            && Zone.find().filter(zone -> !Exits.isPublic(zone.label())).isPresent()
        ? trial
        : null;
  }
}
