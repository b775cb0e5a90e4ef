package dev.pmesh.weaver.files;

import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.enforcer.exits.Pass;
import dev.pmesh.weaver.runtime.Internals;
import java.io.Closeable;
import java.io.File;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One start of a child. Each output that this process would not read gets a {@link Relay}. */
final class ChildStart {
  private static final List<FileOutputStream> LOG =
      List.of(new FileOutputStream(FileDescriptor.out), new FileOutputStream(FileDescriptor.err));

  /** The child of a pipeline whose next is yet to start. */
  private static final ThreadLocal<@Nullable Feeder> FEEDER = new ThreadLocal<>();

  private record Feeder(Relay.Source source, Relay relay) {}

  private final Redirect @Nullable [] redirects;
  private final List<Relay> relays = new ArrayList<>();
  private final Map<Relay, Relay.Target> targets = new LinkedHashMap<>();
  private final List<LocalExit.Output> files = new ArrayList<>();
  private @Nullable Relay toNext;
  private @Nullable ChildInput input;

  /** The file that {@link #input} is fed from. */
  private @Nullable FileInputStream fed;

  private @Nullable HeldInput held;

  /** Where the first of the {@link #targets} leads. */
  private @Nullable FileDescriptor firstTarget;

  /** Lets the JDK open the relays' pipes, which it takes for files. */
  private final Pass pass;

  /**
   * No redirects stand for three pipes. Files are opened in the JDK's order, and only if it would.
   */
  ChildStart(Redirect @Nullable [] asked, ProcessBuilder builder) throws IOException {
    redirects = asked == null ? null : asked.clone();
    if (redirects != null && isValid(builder.command())) {
      boolean guarded = Exits.anyOpen() && Pass.current() == null;
      int outputs = builder.redirectErrorStream() ? 1 : 2;
      try {
        if (guarded) {
          openInput(redirects[0].file());
        }
        if (fed != null || FEEDER.get() != null) {
          try (Pass own = Pass.withoutData()) {
            input = new ChildInput();
            redirects[0] = input.outlet();
          }
        }
        for (int output = 1; guarded && output <= outputs; output++) {
          redirects[output] = relayed(redirects[output], LOG.get(output - 1));
        }
      } catch (IOException e) {
        abandon();
        throw e;
      }
    }
    pass = Pass.withoutData();
  }

  private static boolean isValid(List<String> command) {
    return !command.isEmpty()
        && command.stream().allMatch(word -> word != null && word.indexOf(0) < 0);
  }

  /** The child may have the file itself if the policy lets no labelled data into it. */
  private void openInput(@Nullable File file) throws IOException {
    // A named pipe must be opened only once.
    if (file == null || (file.canRead() && !file.isFile() && !file.isDirectory())) {
      return;
    }
    FileInputStream stream = new FileInputStream(file);
    if (Places.labelOf(file.getPath()) != null) {
      fed = stream;
    } else {
      held = new HeldInput(stream);
    }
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
    File file = asked.file();
    Relay.Target target = null;
    if (file != null || asked.type() == Redirect.Type.INHERIT) {
      var stream =
          file == null ? log : new FileOutputStream(file, asked.type() == Redirect.Type.APPEND);
      target = new Relay.Target(stream, file == null ? () -> {} : stream, null);
      if (file != null) {
        files.add(new LocalExit.Output(file.getPath(), stream.getFD()));
      }
      if (firstTarget != null && areOneFile(firstTarget, stream.getFD())) {
        return shareRelay(target);
      }
      firstTarget = stream.getFD();
    }
    Relay relay = new Relay();
    relays.add(relay);
    if (target == null) {
      toNext = relay;
    } else {
      targets.put(relay, target);
    }
    return relay.inlet();
  }

  /** One pipe keeps the output and the errors in their order. */
  private Redirect shareRelay(Relay.Target second) {
    Exits.shut(second.end());
    return relays.get(0).inlet();
  }

  private static boolean areOneFile(FileDescriptor one, FileDescriptor other) {
    try {
      return Files.isSameFile(Path.of(Contents.pathTo(one)), Path.of(Contents.pathTo(other)));
    } catch (IOException unknown) {
      return false;
    }
  }

  /** Takes and gives null if the child did not start. */
  @Nullable Process end(ProcessBuilder builder, @Nullable Process child) throws IOException {
    pass.close();
    if (child == null) {
      abandon();
      return null;
    }
    LocalExit exit = LocalExit.process(builder);
    File named = input == null ? builder.redirectInput().file() : null;
    exit.started(child, files, held == null && named != null ? new HeldInput(named) : held);
    if (Internals.bottom(child.getOutputStream()) instanceof FileOutputStream own) {
      exit.isBehind(own.getFD());
    }
    try (Scope apart = Custody.NONE.resume(Custody.Tenure.CALLBACK)) {
      if (held != null) {
        held.readBy(exit);
        var unused = new Relay.Source(child, exit).ended().thenRun(held::release);
      }
      Feeder feeder = FEEDER.get();
      FEEDER.remove();
      if (input != null && fed != null) {
        input.feed(fed, child, exit);
      } else if (input != null && feeder != null) {
        feeder.source.exit().leadsTo(exit);
        feeder.relay.begin(feeder.source, input.leadTo(child, exit));
      }
      if (relays.isEmpty()) {
        return child;
      }
      Relay.Source source = new Relay.Source(child, exit);
      if (toNext != null) {
        FEEDER.set(new Feeder(source, toNext));
      }
      targets.forEach((relay, target) -> relay.begin(source, target));
      return targets.isEmpty()
          ? child
          : new RelayedChild(source, targets.keySet().stream().map(Relay::whole).toList());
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
    Stream.<Closeable>of(input, fed).filter(Objects::nonNull).forEach(Exits::shut);
    if (held != null) {
      held.release();
    }
    relays.forEach(Relay::close);
    targets.values().forEach(target -> Exits.shut(target.end()));
  }
}
