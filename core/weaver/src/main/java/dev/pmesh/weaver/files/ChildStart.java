package dev.pmesh.weaver.files;

import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.enforcer.exits.Pass;
import dev.pmesh.weaver.runtime.Internals;
import java.io.File;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One start of a child. Each output that this process would not read gets a {@link Relay}. */
final class ChildStart {
  private static final List<FileOutputStream> LOG =
      List.of(new FileOutputStream(FileDescriptor.out), new FileOutputStream(FileDescriptor.err));

  /** The child of a pipeline whose next is yet to start. */
  private static final ThreadLocal<@Nullable Feeder> FEEDER = new ThreadLocal<>();

  private record Feeder(Process child, LocalExit exit, Relay relay) {}

  private final Redirect @Nullable [] redirects;
  private final List<Relay> relays = new ArrayList<>();
  private final Map<Relay, Relay.Target> targets = new LinkedHashMap<>();
  private final List<LocalExit.Output> files = new ArrayList<>();
  private @Nullable Relay toNext;

  /** Lets the JDK open the relays' pipes, which it takes for files. */
  private final Pass pass;

  /** No redirects stand for three pipes. */
  ChildStart(Redirect @Nullable [] asked, boolean errorsJoinOutput) throws IOException {
    redirects = asked == null ? null : asked.clone();
    if (redirects != null && FEEDER.get() != null) {
      redirects[0] = Redirect.PIPE;
    }
    if (redirects != null && Exits.anyOpen() && Pass.current() == null) {
      try {
        for (int output = 1; output <= (errorsJoinOutput ? 1 : 2); output++) {
          redirects[output] = relayed(redirects[output], LOG.get(output - 1));
        }
      } catch (IOException e) {
        abandon();
        throw e;
      }
    }
    pass = Pass.withoutData();
  }

  Redirect @Nullable [] redirects() {
    return redirects;
  }

  private Redirect relayed(Redirect asked, FileOutputStream log) throws IOException {
    // The link between two children of a pipeline has the type of a pipe, and another class.
    if (asked.getClass().isInstance(Redirect.PIPE)
        || Redirect.DISCARD.file().equals(asked.file())) {
      return asked;
    }
    Relay relay = new Relay();
    relays.add(relay);
    File file = asked.file();
    if (file != null) {
      var stream = new FileOutputStream(file, asked.type() == Redirect.Type.APPEND);
      targets.put(relay, new Relay.Target(stream, stream, null));
      files.add(new LocalExit.Output(file.getPath(), stream.getFD()));
    } else if (asked.type() == Redirect.Type.INHERIT) {
      targets.put(relay, new Relay.Target(log, () -> {}, null));
    } else {
      toNext = relay;
    }
    return relay.inlet();
  }

  /** Takes and gives null if the child did not start. */
  @Nullable Process end(ProcessBuilder builder, @Nullable Process child) throws IOException {
    pass.close();
    if (child == null) {
      abandon();
      return null;
    }
    LocalExit exit = LocalExit.process(builder);
    exit.started(child, files);
    if (Internals.bottom(child.getOutputStream()) instanceof FileOutputStream input) {
      exit.isBehind(input.getFD());
    }
    try (Scope apart = Custody.NONE.resume(Custody.Tenure.CALLBACK)) {
      Feeder feeder = FEEDER.get();
      if (feeder != null) {
        feeder.exit.leadsTo(exit);
        var input = child.getOutputStream();
        feeder.relay.begin(feeder.child, feeder.exit, new Relay.Target(input, input, child));
      }
      FEEDER.set(toNext == null ? null : new Feeder(child, exit, toNext));
      targets.forEach((relay, target) -> relay.begin(child, exit, target));
      return targets.isEmpty()
          ? child
          : new RelayedChild(child, targets.keySet().stream().map(Relay::whole).toList());
    }
  }

  /** A pipeline that failed halfway has left a child with no next. */
  static void endPipeline() {
    Feeder left = FEEDER.get();
    FEEDER.remove();
    if (left != null) {
      left.relay.close();
    }
  }

  private void abandon() {
    relays.forEach(Relay::close);
    targets.values().forEach(target -> Exits.shut(target.end()));
  }
}
